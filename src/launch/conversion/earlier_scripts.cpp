#include "launch/conversion/earlier_scripts.hpp"

#include <algorithm>
#include <set>

#include "simulator/changes/change_log.hpp"
#include "simulator/changes/edit_text.hpp"
#include "simulator/model/document/document.hpp"

namespace spikemux::conversion {
namespace {

/// Returns whether one of them was there already.
bool add_multimeters(const toml::table& document, std::set<std::string>& names) {
  const toml::array* recorders = document["recorder"].as_array();
  return recorders != nullptr &&
         std::any_of(recorders->begin(), recorders->end(), [&](const toml::node& each) {
           return each.at_path("model") == "multimeter" &&
                  !names.insert(each.at_path("name").value_or(std::string())).second;
         });
}

}  // namespace

bool lacks_nests_visits(const StoredText& text, const launch::Manifest& /*manifest*/) {
  const toml::array* types = text.document["synapse_type"].as_array();
  return text.document.at_path("simulation.from_script").value_or(false) && types != nullptr &&
         std::any_of(types->begin(), types->end(), [](const toml::node& type) {
           return type.at_path("model") == "stdp_dopamine_synapse" && !type.at_path("visits");
         });
}

bool changed_a_multimeter(const StoredText& text, const launch::Manifest& manifest) try {
  if (!manifest.has_changes()) return false;
  std::set<std::string> names;
  add_multimeters(text.document, names);
  sim::LogReader log(sim::best_log_in(text.copy));
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    const std::string_view body(reinterpret_cast<const char*>(entry->body.data()), entry->body.size());
    if (entry->kind != sim::EntryKind::edit || body.find("[[recorder]]") == std::string_view::npos) continue;
    if (add_multimeters(sim::parse_document(body, sim::edit_name, {}), names)) return true;
  }
  return false;
} catch (const InputError&) {  // Whoever goes on with the run meets that refusal too. Readers must not.
  return false;
}

}  // namespace spikemux::conversion
