#include "simulator/changes/rewiring.hpp"

#include <fmt/format.h>

#include "simulator/changes/edit_text.hpp"
#include "simulator/dynamics/learning/slow_traces.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/sections/listed_pairs.hpp"
#include "simulator/model/sections/sections.hpp"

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

}  // namespace

// Additions and removals stand among the projections, beyond those that the edit's order names. So earlier
// releases refuse such a log, even where they only read it.
Rewiring::Rewiring(toml::table& edit) {
  if (toml::array* projections = edit["projection"].as_array()) {
    for (auto each = projections->begin(); each != projections->end();) {
      toml::table* section = each->as_table();
      if (section == nullptr || !(section->contains("rule") || section->contains("of"))) {
        ++each;
        continue;
      }
      array_in(keys_, section->contains("of") ? "removal" : "projection").push_back(std::move(*section));
      each = projections->erase(each);
    }
    if (projections->empty()) edit.erase("projection");
  }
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
    throw InputError("a change cannot add or remove connections of a model that is wired by source");
  ModelDraft draft;
  Model& model = draft.model = old;
  add_types(keys, model);
  for (const SynapseTypeSpec& each : model.synapse_types) draft.synapse_types.add(each.name);
  for (const Population& each : model.populations) draft.populations.add(each.name);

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
  for (const char* kind : {"synapse_type", "projection"}) {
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
