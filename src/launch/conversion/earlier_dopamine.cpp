#include "launch/conversion/earlier_dopamine.hpp"

#include <algorithm>

#include "simulator/changes/change_log.hpp"
#include "simulator/changes/edit_text.hpp"
#include "simulator/model/document/document.hpp"

namespace spikemux::conversion {
namespace {

/// That release had no individual values.
bool changes_a_type(const sim::LogEntry& entry, std::size_t sections) {
  if (entry.kind == sim::EntryKind::advance) return false;
  if (entry.kind == sim::EntryKind::weights) return true;
  const toml::table edit = sim::parse_document(
      {reinterpret_cast<const char*>(entry.body.data()), entry.body.size()}, sim::edit_name, {});
  return !sim::SectionOrder({edit, sim::edit_name}, "synapse_type", sections).replaced().empty();
}

}  // namespace

/// A script writes no `copy_of`.
bool has_a_modulator(const StoredText& text) {
  const toml::array* types = text.document["synapse_type"].as_array();
  return types != nullptr && std::any_of(types->begin(), types->end(), [](const toml::node& type) {
           return static_cast<bool>(type.at_path("volume_transmitter"));
         });
}

bool settled_a_modulator(const StoredText& text) try {
  if (!has_a_modulator(text)) return false;
  const std::size_t sections = text.document["synapse_type"].as_array()->size();
  sim::LogReader log(sim::best_log_in(text.copy));
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    if (log.place().last_step > 0 && changes_a_type(*entry, sections)) return true;
  }
  return false;
} catch (const InputError&) {  // Whoever goes on with the run meets that refusal too. Readers must not.
  return false;
}

}  // namespace spikemux::conversion
