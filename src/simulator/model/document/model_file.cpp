#include "simulator/model/document/model_file.hpp"

#include <fmt/format.h>

#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/whole_model.hpp"
#include "simulator/model/by_source.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/edge_store.hpp"
#include "simulator/model/sections/listed_draws.hpp"
#include "simulator/model/sections/named_draws.hpp"
#include "simulator/model/sections/old_places.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/sections/twins.hpp"
#include "simulator/model/sections/vain_streams.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/model/values/values.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

constexpr double longest_step_ms = 1000;

double read_step(const Field& field) {
  const double step_ms = in_microseconds(field.number()) / 1000;
  if (step_ms <= 0 || step_ms > longest_step_ms || std::abs(field.number() - step_ms) > 1e-12 * step_ms) {
    field.must_be(fmt::format("a whole number of microseconds, from 0.001 to {}", longest_step_ms));
  }
  return step_ms;
}

Quirks read_quirks(const toml::table& root) {
  const auto simulation = Table(root, "the model").find("simulation");
  if (!simulation) return {};
  const auto from_script = simulation->table().find("from_script");
  Quirks quirks = from_script && from_script->flag() ? script_quirks : Quirks();
  std::vector<Named<Quirk>> known;
  for (const QuirkText& each : quirk_texts) known.emplace_back(each.name, each.quirk);
  if (const auto names = simulation->table().find("quirks")) {
    for (const Field& name : names->elements()) quirks.add(name.choice("quirk", known));
  }
  return quirks;
}

void read_simulation(const Table& document, Model& model) {
  if (!document.find("simulation")) document.refuse("a model needs [simulation], with its duration_ms");
  const Table table = document.get("simulation").table();
  table.allow_only(
      {"seed", "draws", "step_ms", "duration_ms", "longest_tau_plus", "wiring", "from_script", "quirks"});
  if (const auto seed = table.find("seed")) model.seed = seed->whole_number(0, INT64_MAX);
  model.draws_by_name = asks_for_draws_by_name(document);
  if (const auto step = table.find("step_ms")) model.step_ms = read_step(*step);
  model.last_step = read_time(table.get("duration_ms"), model.step_ms);
  if (const auto longest = table.find("longest_tau_plus")) {
    model.longest_tau_plus = longest->number_or(infinity);
    if (model.longest_tau_plus < 0) longest->must_be("at least 0");
  }
}

/// It saves nearly all memory of static synapses, and suits large models. It is off by default, since a seed
/// must keep its network. See journal/drawn-synapses.md.
bool asks_for_wiring_by_source(const Table& document) {
  constexpr Named<bool> ways[] = {{"by-target", false}, {"by-source", true}};
  const auto wiring = document.get("simulation").table().find("wiring");
  return wiring && wiring->choice("wiring", ways);
}

/// Each node and each key has a block of the heap, and a number ends up in the model too.
double heap_bytes(const toml::node& node) {
  constexpr double beside_a_node = 4 * sizeof(void*), beside_a_key = 6 * sizeof(void*);
  double bytes = beside_a_node + node.visit([](const auto& each) -> double { return sizeof(each); });
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& each : *array) bytes += heap_bytes(each);
  } else if (const toml::table* table = node.as_table()) {
    for (const auto& [key, each] : *table) bytes += sizeof(key) + beside_a_key + heap_bytes(each);
  }
  return bytes;
}

ModelDraft read_neurons(const Table& document) {
  ModelDraft draft;
  read_simulation(document, draft.model);
  read_synapse_types(document, draft);
  read_populations(document, draft);
  return draft;
}

Model read_outline(const toml::table& root) {
  const Table document(root, "the model", read_quirks(root));
  ModelDraft draft = read_neurons(document);
  read_recorders(document, draft);
  return std::move(draft.model);
}

}  // namespace

Model read_model(const toml::table& root, const Path& file, const ModelOverrides& overrides,
                 std::span<const Projection> surveyed) {
  const Table document(root, "the model", read_quirks(root).with(overrides.quirks));
  document.allow_only({"simulation", "synapse_type", "synapse_values", "population", "projection", "stimulus",
                       "recorder", copy_mark_key, first_twin_key, passed_streams_key, placed_streams_key,
                       listed_draws_key});
  ModelDraft draft;
  draft.folder = file.parent_path();
  draft.model.quirks = document.quirks();
  draft.model.read_edge_text = overrides.read_edge_text;
  read_simulation(document, draft.model);
  require_seed_of_listed_draws(document, draft.model.seed);
  const bool by_source = asks_for_wiring_by_source(document);
  read_synapse_types(document, draft);
  read_populations(document, draft);
  read_volume_transmitters(document, draft);
  read_synapse_values(document, draft);
  read_recorders(document, draft);
  read_stimuli(document, draft);
  read_projections(document, surveyed, draft);
  match_twins(document, draft.model);
  if (!document.quirks().has(Quirk::redrawn_populations)) find_old_places(document, draft.model);
  note_overruled_streams(document, draft.model);
  if (by_source) wire_by_source(draft.model);
  for (const Projection& each : draft.model.projections) {
    if (each.by_source && each.removed)
      throw InputError(each.origin + ": a projection that is drawn by source takes no without");
  }
  draft.model.file = file;
  draft.model.parsed_bytes = heap_bytes(root);
  draft.model.digest = model_digest(draft.model);
  return std::move(draft.model);
}

std::optional<Model> read_twins(const toml::table& root, Quirks quirks) {
  const Table document(root, "the model", read_quirks(root).with(quirks).with({Quirk::shared_streams}));
  if (document.quirks().has(Quirk::undelayed_twins)) return {};
  ModelDraft draft = read_neurons(document);
  read_stimuli(document, draft);
  match_twins(document, draft.model);
  return std::move(draft.model);
}

Model load_model(const Path& file, const ModelOverrides& overrides, std::span<const Projection> surveyed) {
  return read_model(load_document(file, overrides), file, overrides, surveyed);
}

Model load_populations(const Path& file) { return read_outline(load_document(file, {})); }

Model parse_populations(std::string_view text, const Path& file) {
  return read_outline(parse_document(text, file, {}));
}

Model parse_model(std::string_view text, const Path& file, const ModelOverrides& overrides) {
  return read_model(parse_document(text, file, overrides), file, overrides);
}

std::vector<std::string> copy_model(const Path& file, const ModelOverrides& overrides, const Path& folder) {
  toml::table document = load_document(file, overrides);
  std::vector<std::string> names;
  try {
    create_directories(folder);
    names = store_edge_files(document, file.parent_path(), folder, overrides.read_edge_text);
  } catch (const std::filesystem::filesystem_error& error) {
    throw DiskError(error.what());
  }
  mark_copy(document);
  write_document(document, folder / names.emplace_back("model.toml"));
  return names;
}

}  // namespace spikemux::sim
