#include "launch/conversion/earlier_model.hpp"

#include <fmt/format.h>

#include <sstream>

#include "launch/conversion/earlier_edges.hpp"
#include "launch/conversion/stored_quirks.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/edges/edge_file.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/model/sections/defaults.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/stimuli/noise_generator.hpp"

namespace spikemux::conversion {
namespace {

/// The digest says of each projection whether any of its weights stays a double.
Digest digest_in(Release edition, sim::Model model) {
  for (sim::Projection& each : model.projections) {
    if (edition == Release::v0_2 ||
        (edition == Release::v0_4 && smallest_double_up_to_0_4(model, each) == sim::infinity))
      each.given.clear();
  }
  return sim::model_digest(model);
}

/// A drawn weight is a float32. Writing that float32 itself could change the input grid.
void round_given_weights(const sim::Model& model, toml::table& document) {
  const std::vector<toml::table*> sections = sim::sections_of(document, "projection");
  for (std::size_t at = 0; at < sections.size(); ++at) {
    const sim::Projection& projection = model.projections[at];
    if (smallest_double_up_to_0_4(model, projection) == sim::infinity) continue;
    sections[at]->insert_or_assign(
        "weight", toml::table{{"distribution", "normal"}, {"mean", projection.weight.mean}, {"std", 0.0}});
  }
}

}  // namespace

sim::Model model_of(const toml::table& document, const Path& file, Release edition,
                    sim::ModelOverrides overrides) {
  std::ostringstream text;
  text << document;
  overrides.quirks = quirks_up_to_0_7_1;
  overrides.read_edge_text = edge_reader_of(edition);
  return sim::parse_model(text.str(), file, overrides);
}

bool spell_defaults_out(toml::table& document, Release edition) {
  if (edition >= Release::v0_5) return false;
  constexpr double delay_ms = 1;
  constexpr Step period = 10;
  const double step_us =
      sim::in_microseconds(document["simulation"]["step_ms"].value_or(sim::Model().step_ms));
  const double step_ms = step_us / 1000;
  bool has_any = false;
  for (toml::table* projection : sim::sections_of(document, "projection")) {
    if (!projection->contains("file") && sim::default_delay_ms(step_ms) != delay_ms)
      has_any |= projection->insert("delay", delay_ms).second;
  }
  for (toml::table* stimulus : sim::sections_of(document, "stimulus")) {
    if ((*stimulus)["model"] == sim::NoiseGenerator::name && sim::default_period(step_ms) != period)
      has_any |= stimulus->insert(sim::NoiseGenerator::dt.name, period * step_us / 1000).second;
  }
  return has_any;
}

EarlierModel::EarlierModel(const Path& copy, const launch::Manifest& manifest, Release edition)
    : edition(edition), document(sim::load_document(copy / launch::model_name, {})) {
  const Path file = copy / launch::model_name;
  has_todays_defaults = !spell_defaults_out(document, edition);
  if (manifest.has_file(sim::origin_name)) {
    toml::table origin = sim::load_document(copy / sim::origin_name, {});
    has_todays_defaults &= !spell_defaults_out(origin, edition);
  }
  const bool may_be_of_0_2 = edition == Release::v0_4 && !manifest.origin;
  bool fits = false;
  try {
    model = model_of(document, file, edition);
    fits = digest_in(edition, model) == manifest.model;
  } catch (const InputError&) {
    if (!may_be_of_0_2) throw;
  }
  if (!fits && may_be_of_0_2) {
    this->edition = Release::v0_2;
    model = model_of(document, file, Release::v0_2);
    fits = digest_in(Release::v0_2, model) == manifest.model;
    round_given_weights(model, document);
    model = model_of(document, file, Release::v0_2);
  }
  if (!fits) throw InputError(fmt::format("{} is not the model that this run started with", file.string()));
  if (manifest.origin) model.origin = sim::load_origin_model(copy, model, manifest.origin->step);
}

std::vector<sim::Model> EarlierModel::with_all_gains() const {
  std::vector<sim::Model> all = {model};
  if (!model.origin) return all;
  for (const auto& [until, gains] : model.origin->gains_until)
    all.push_back(sim::with_gains_of(until, model).value());
  return all;
}

double smallest_double_up_to_0_4(const sim::Model& model, const sim::Projection& projection) {
  double smallest = sim::infinity;
  const auto note = [&](double weight) {
    if (weight != static_cast<float>(weight)) smallest = std::min(smallest, std::abs(weight));
  };
  if (!sim::has_doubles(projection)) return smallest;
  if (projection.rule != sim::Rule::from_file) {
    note(projection.weight.mean);
    return smallest;
  }
  sim::read_edges(model, projection, [&](std::span<const sim::Edge> edges) {
    for (const sim::Edge& edge : edges) note(edge.weight);
  });
  return smallest;
}

}  // namespace spikemux::conversion
