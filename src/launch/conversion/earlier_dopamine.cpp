#include "launch/conversion/earlier_dopamine.hpp"

#include <algorithm>
#include <set>

#include "simulator/changes/change_log.hpp"
#include "simulator/changes/edit_text.hpp"
#include "simulator/changes/weight_edit.hpp"
#include "simulator/model/document/document.hpp"

namespace spikemux::conversion {
namespace {

/// By position among the sections. A script writes no `copy_of`.
std::set<std::size_t> modulated_types(const StoredText& text) {
  const toml::array* types = text.document["synapse_type"].as_array();
  std::set<std::size_t> found;
  for (std::size_t at = 0; types != nullptr && at < types->size(); ++at) {
    if ((*types)[at].at_path("volume_transmitter")) found.insert(at);
  }
  return found;
}

/// Likewise. That release had no individual values.
std::vector<std::size_t> types_changed_by(const sim::LogEntry& entry, std::size_t sections) {
  if (entry.kind == sim::EntryKind::weights)  // Type 0 is built in, and has no section.
    return {std::size_t{sim::LargestSetWeight(entry.body).type} - 1};
  const toml::table edit = sim::parse_document(
      {reinterpret_cast<const char*>(entry.body.data()), entry.body.size()}, sim::edit_name, {});
  return sim::SectionOrder({edit, sim::edit_name}, "synapse_type", sections).replaced();
}

}  // namespace

bool has_a_modulator(const StoredText& text) { return !modulated_types(text).empty(); }

bool settled_an_unchanged_type(const StoredText& text) try {
  const std::set<std::size_t> modulated = modulated_types(text);
  if (modulated.empty()) return false;
  const std::size_t sections = text.document["synapse_type"].as_array()->size();
  std::set<std::size_t> changed;
  const auto left_one_alone = [&] { return !changed.empty() && !std::ranges::includes(changed, modulated); };
  sim::LogReader log(sim::best_log_in(text.copy));
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    if (entry->kind == sim::EntryKind::advance) {
      if (left_one_alone()) return true;
      changed.clear();
    } else if (log.place().last_step > 0) {
      for (const std::size_t at : types_changed_by(*entry, sections)) changed.insert(at);
    }
  }
  return left_one_alone();
} catch (const InputError&) {  // Whoever goes on with the run meets that refusal too. Readers must not.
  return false;
}

}  // namespace spikemux::conversion
