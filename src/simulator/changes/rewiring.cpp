#include "simulator/changes/rewiring.hpp"

#include <fmt/format.h>

#include "simulator/changes/edit_text.hpp"
#include "simulator/dynamics/learning/slow_traces.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/sections/listed_pairs.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/neurons/parrot_neuron.hpp"

namespace spikemux::sim {
namespace {

/// Only these see nothing of the target's spikes before their source's first, but for its traces.
bool can_be_added(const SynapseTypeSpec& type) {
  if (!learns(type)) return true;
  const std::optional<RuleState> state = declared_state(type);
  return initial_trace(type).first == 0 && as_defined(type.model) == nullptr && !modulator_of(type) &&
         (!state || state->target == Counting::all);
}

void add_types(const Table& keys, Model& model) {
  ModelDraft given;
  given.model.step_ms = model.step_ms;
  read_synapse_types(keys, given);
  for (const SynapseTypeSpec& type : std::span(given.model.synapse_types).subspan(1)) {
    if (!can_be_added(type) || !type.schedule.empty() || model.synapse_types.size() == max_synapse_types ||
        std::ranges::count(model.synapse_types, type.name, &SynapseTypeSpec::name) > 0)
      throw InputError(fmt::format("{} cannot add the synapse type {}", edit_name, in_quotes(type.name)));
    model.synapse_types.push_back(type);
  }
}

void check_additions(const Model& old, const Model& model) {
  const bool has_learned = std::ranges::any_of(
      old.projections, [&](const Projection& each) { return learns(old.synapse_types[each.type]); });
  for (const Projection& each : std::span(model.projections).subspan(old.projections.size())) {
    const SynapseTypeSpec& type = model.synapse_types[each.type];
    // All synapses of one type and source share a trace, and that of a new one starts anew.
    if (has_trace(type) && each.type < old.synapse_types.size())
      throw InputError(each.origin + ": new synapses with a trace need a new synapse type");
    if (has_learned && reads_slow_trace(type) && !has_slow_traces(old)) {
      throw InputError(fmt::format(
          "{}: the first {} cannot be added beside other learning synapses, whose targets have not kept its "
          "second trace",
          each.origin, name_of(type.model)));
    }
  }
}

toml::array& array_in(toml::table& table, std::string_view key) {
  return *table.emplace<toml::array>(key).first->second.as_array();
}

/// Those of a kind that have the key `mark`.
void move_sections(toml::table& from, std::string_view kind, std::string_view mark, toml::table& to,
                   std::string_view new_kind) {
  toml::array* sections = from[kind].as_array();
  if (sections == nullptr) return;
  for (auto each = sections->begin(); each != sections->end();) {
    if (each->is_table() && each->as_table()->contains(mark)) {
      array_in(to, new_kind).push_back(std::move(*each));
      each = sections->erase(each);
    } else {
      ++each;
    }
  }
  if (sections->empty()) from.erase(kind);
}

}  // namespace

// Additions and removals stand among the other sections, beyond those that the edit's order names. So earlier
// releases refuse such a log, even where they only read it.
Rewiring::Rewiring(toml::table& edit) {
  move_sections(edit, "population", "added", keys_, "population");
  move_sections(edit, "projection", "rule", keys_, "projection");
  move_sections(edit, "projection", "of", keys_, "removal");
  for (toml::table* population : sections_of(keys_, "population")) population->erase("added");
  if (keys_.empty()) return;
  for (const auto& [from, to] :
       {std::pair("added_synapse_type", "synapse_type"), {"connected_after", "connected_after"}}) {
    if (toml::node* node = edit.get(from)) keys_.insert(to, std::move(*node));
    edit.erase(from);
  }
}

Model Rewiring::applied_to(const Model& old) const {
  const Table keys(keys_, edit_name, old.quirks);
  if (std::ranges::any_of(old.projections, &Projection::by_source))
    throw InputError("a change cannot add neurons or connections to a model that is wired by source");
  ModelDraft draft;
  Model& model = draft.model = old;
  add_types(keys, model);
  for (const SynapseTypeSpec& each : model.synapse_types) draft.synapse_types.add(each.name);
  for (const Population& each : old.populations) draft.populations.add(each.name);
  if (adds_neurons()) read_populations(keys, draft);
  for (const Population& each : std::span(model.populations).subspan(old.populations.size())) {
    if (each.model->name == VolumeTransmitter::name)
      throw InputError(fmt::format("{}: a running model cannot get a {}", each.origin, each.model->name));
  }

  for (const Table& removal : keys.tables("removal")) {
    removal.allow_only({"of", "without"});
    const std::size_t at = removal.get("of").whole_number(0, old.projections.size());
    if (at == old.projections.size()) removal.get("of").must_be("the position of a projection");
    read_removed_pairs(removal.get("without"), draft, model.projections[at]);
  }
  if (const std::vector<Table> added = keys.tables("projection"); !added.empty()) {
    model.dormant_until = static_cast<Step>(keys.get("connected_after").whole_number(0, max_step - 1));
    add_projections(added, draft);
    check_additions(old, model);
    for (Projection& each : std::span(model.projections).subspan(old.projections.size()))
      each.is_dormant = true;
  }
  ++model.rewirings;
  return std::move(model);
}

void Rewiring::apply(toml::table& document) {
  const std::vector<toml::table*> projections = sections_of(document, "projection");
  for (const Table& removal : Table(keys_, edit_name).tables("removal")) {
    toml::table& projection = *projections.at(removal.get("of").whole_number(0, projections.size()));
    for (const Field& entry : removal.get("without").elements())
      array_in(projection, "without").push_back(entry.node());
  }
  for (const char* kind : {"synapse_type", "population", "projection"}) {
    for (toml::table* section : sections_of(keys_, kind))
      array_in(document, kind).push_back(std::move(*section));
  }
}

void wake_projections(Model& model) {
  for (Projection& each : model.projections) each.is_dormant = false;
  model.dormant_until = max_step;
  ++model.rewirings;
}

}  // namespace spikemux::sim
