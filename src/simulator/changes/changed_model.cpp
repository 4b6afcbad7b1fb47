#include "simulator/changes/changed_model.hpp"

#include <deque>
#include <set>
#include <sstream>

#include "simulator/changes/change_log.hpp"
#include "simulator/changes/edit_text.hpp"
#include "simulator/changes/rewiring.hpp"
#include "simulator/changes/single_weights.hpp"
#include "simulator/changes/variants.hpp"
#include "simulator/changes/weight_edit.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/sections/listed_draws.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/values/packed.hpp"
#include "simulator/model/values/values.hpp"

namespace spikemux::sim {
namespace {

std::string text_of(const toml::table& document) {
  std::ostringstream text;
  text << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return std::move(text).str();
}

bool records_more(toml::table& edit, toml::table& document) {
  const auto old = sections_of(document, "population");
  const auto is_alike = [&](std::size_t at, toml::table* given) {
    return are_equal(old[at]->get("record"), given->get("record"));
  };
  return !std::ranges::equal(SectionOrder({edit, edit_name}, "population", old.size()).replaced(),
                             sections_of(edit, "population"), is_alike);
}

void apply_values(const Table& values, toml::table& document) {
  for (toml::table* population : sections_of(document, "population")) {
    if ((*population)["name"].value<std::string>() != values.get("population").text()) continue;
    toml::table& params = *population->emplace<toml::table>("params").first->second.as_table();
    const std::string& name = values.get("name").text();
    if (const auto others = values.find("others")) {
      toml::array equal;
      equal.resize((*population)["size"].value_or(0U), others->node().value_or(0.0));
      params.insert_or_assign(name, std::move(equal));
    }
    toml::array* all = params[name].as_array();
    if (all == nullptr) values.get("name").must_be("a parameter that is an array");
    const std::vector<Field> given = values.get("values").elements();
    std::size_t nth = 0;
    for (const Field& neuron : values.get("neurons").elements()) {
      const auto place = static_cast<std::ptrdiff_t>(neuron.whole_number(0, all->size() - 1));
      all->replace(all->cbegin() + place, given.at(nth++).node());
    }
  }
}

/// Ends stimuli, and returns the variants.
std::deque<toml::table> apply_short_forms(const Table& edit, const std::vector<toml::table*>& stimuli) {
  std::deque<toml::table> variants;
  for_each_variant(edit, stimuli.size(), [&](std::size_t old, const toml::table& keys) {
    variants.push_back(variant_of(*stimuli[old], keys));
  });
  for_each_ending(edit, stimuli.size(), [&](std::size_t at, const Table& ending) {
    stimuli[at]->insert_or_assign("stop", ending.get("stop").node());
  });
  return variants;
}

void apply(toml::table& edit, toml::table& document) {
  const Table table(edit, edit_name);
  std::deque<toml::table> variants = apply_short_forms(table, sections_of(document, "stimulus"));
  for (const char* kind : {"synapse_type", "synapse_values", "population", "stimulus", "recorder"}) {
    auto old = sections_of(document, kind);
    if (kind == std::string_view("stimulus")) {
      for (toml::table& variant : variants) old.push_back(&variant);
    }
    const SectionOrder order(table, kind, old.size());
    if (!order.changes()) continue;
    toml::array merged;
    for (toml::table* section : order.merge(old, sections_of(edit, kind)))
      merged.push_back(std::move(*section));
    document.erase(kind);
    if (!merged.empty()) document.insert(kind, std::move(merged));
  }
  for (const Table& values : table.tables("values")) apply_values(values, document);
  for (toml::table* draws : sections_of(edit, listed_draws_key))
    document.insert_or_assign(listed_draws_key, std::move(*draws));
}

/// A changed generator's new stimulus comes last, and takes the name from the one that has ended.
void leave_names_to_latest_stimuli(toml::table& document) {
  std::set<std::string> taken;
  const std::vector<toml::table*> stimuli = sections_of(document, "stimulus");
  for (auto at = std::ssize(stimuli); at-- > 0;) {
    if (!taken.insert((*stimuli[at])["name"].value_or("")).second) stimuli[at]->erase("name");
  }
}

std::vector<SynapseTypeSpec> synapse_types_in(const toml::table& document, double step_ms) {
  ModelDraft draft;
  draft.model.step_ms = step_ms;
  read_synapse_types({document, "the model"}, draft);
  return std::move(draft.model.synapse_types);
}

void apply_gains(toml::table& edit, std::span<const SynapseTypeSpec> types, toml::table& document,
                 ChangedModel& changed) {
  const auto gains = sections_of(edit, "projection");
  if (gains.empty()) return;
  const auto projections = sections_of(document, "projection");
  auto gain = gains.begin();
  for (const std::size_t at : SectionOrder({edit, edit_name}, "projection", projections.size()).replaced()) {
    const toml::table& given = **gain++;
    const auto type = std::ranges::find(types, (*projections[at])["synapse_type"].value_or(std::string()),
                                        &SynapseTypeSpec::name);
    if (type != types.end() && learns(*type)) {
      changed.idle_gains[at] = read_gain(Table(given, edit_name).get("gain"));
    } else {
      projections[at]->insert_or_assign("gain", toml::table{{"script", given["gain"]}});
    }
  }
}

void apply_single_weights(const Table& edit, toml::table& document) {
  const auto projections = sections_of(document, "projection");
  const SingleWeights singles(edit, projections.size());
  for (const std::size_t at : singles.projections()) {
    const auto before = (*projections[at])["gain"]["script"];
    toml::table gain =
        before.is_table() ? *before.as_table() : toml::table{{"from", 1.0}, {"to", before.value_or(1.0)}};
    gain.insert_or_assign("set", as_set(singles.merged_with(read_gain(Field(gain, "gain")).set, at)));
    projections[at]->insert_or_assign("gain", toml::table{{"script", gain}});
  }
}

/// Calls note(type, magnitude) for the Wmax of single synapses.
template <class Note>
void note_own_bounds(toml::table& document, std::span<const SynapseTypeSpec> types, Note note) {
  for (const Table& section : Table(document, edit_name).tables("synapse_values")) {
    const auto bound = section.get("params").table().find("Wmax");
    if (!bound) continue;
    const auto type = std::ranges::find(types, section.get("synapse_type").text(), &SynapseTypeSpec::name);
    for (const double each : read_long_array(*bound)) note(type - types.begin(), std::abs(each));
  }
}

}  // namespace

ChangedModel changed_model(const std::filesystem::path& copy, Step step) {
  const std::filesystem::path file = copy / "model.toml";
  toml::table document = load_document(file, {});
  ChangedModel changed;
  const auto note_range = [&](std::size_t type, double range) {
    double& largest = changed.learned_ranges[static_cast<SynapseType>(type)];
    largest = std::max(largest, range);
  };
  const double step_ms = document["simulation"]["step_ms"].value_or(Model().step_ms);
  std::vector<SynapseTypeSpec> types = synapse_types_in(document, step_ms);
  note_own_bounds(document, types, note_range);
  LogReader log(best_log_in(copy));
  const auto note_recording = [&] {
    if (changed.past.empty() || changed.past.back().until < log.place().last_step)
      changed.past.push_back(recording_of(parse_populations(text_of(document), file), log.place().last_step));
  };
  for (auto entry = log.next(); entry && log.place().goal.passed < step; entry = log.next()) {
    if (entry->kind == EntryKind::weights) {
      const LargestSetWeight largest(entry->body);
      note_range(largest.type, range_of_set_weight(largest.magnitude));
    }
    if (entry->kind != EntryKind::edit) continue;
    toml::table edit = parse_edit(entry->body);
    if (Rewiring rewiring(edit); !rewiring.is_empty()) {
      if (rewiring.adds_neurons()) note_recording();
      rewiring.apply(document);
      ++changed.rewirings;
      types = synapse_types_in(document, step_ms);
    }
    if (records_more(edit, document)) note_recording();
    const bool changes_types = edit.contains("synapse_type");
    note_own_bounds(edit, types, note_range);
    apply(edit, document);
    apply_gains(edit, types, document, changed);
    apply_single_weights({edit, edit_name}, document);
    if (!changes_types) continue;
    for (std::size_t type = 0; type < types.size(); ++type) note_range(type, learned_range(types[type]));
    types = synapse_types_in(document, step_ms);
  }
  for (Recording& each : changed.past) each.recorded.resize(sections_of(document, "population").size());
  leave_names_to_latest_stimuli(document);
  // A copy of the first text lacks the changes.
  if (document.contains(copy_mark_key)) mark_copy(document);
  changed.text = text_of(document);
  return changed;
}

}  // namespace spikemux::sim
