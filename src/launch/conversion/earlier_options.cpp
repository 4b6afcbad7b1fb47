#include "launch/conversion/earlier_options.hpp"

#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/edges/cells.hpp"
#include "simulator/model/values/values.hpp"

namespace spikemux::conversion {

std::vector<std::string> with_whole_gains(std::span<const std::string> assignments) {
  std::vector<std::string> all;
  for (const std::string_view assignment : assignments) {
    const std::string key(sim::without_blanks(assignment.substr(0, assignment.find('='))));
    if (key.starts_with("projection.") && key.ends_with(".gain"))
      all.push_back(key + "={ from = 1, to = 1, set = [] }");
    all.emplace_back(assignment);
  }
  return all;
}

bool lost_part_of_a_gain(const toml::table& origin, const toml::table& branch) {
  const auto before = sim::Table(origin, "the model").tables("projection");
  const auto now = sim::Table(branch, "the model").tables("projection");
  for (std::size_t at = 0; at < std::min(before.size(), now.size()); ++at) {
    const auto old_field = before[at].find("gain"), field = now[at].find("gain");
    if (!old_field || !field) continue;
    const sim::Gain old = read_gain(*old_field), own = read_gain(*field);
    const auto states = [&](std::string_view key) { return field->node().at_path(key).node() != nullptr; };
    const bool lost_set = !old.set.empty() && !states("set");
    const bool lost_factor = states("set") && !states("to") && own.set != old.set;
    if (own.factor() != old.factor() && (lost_set || lost_factor)) return true;
  }
  return false;
}

bool may_be_a_repeat(const sim::Change& change, const Path& file, const sim::ModelOverrides& overrides) {
  const sim::Inheritance& origin = overrides.inheritance.value();
  if (file == origin.model || change.is_named_by_restart) return false;
  if (!origin.given) return true;
  const sim::Restart& restart = change.restart.value();
  const auto value_in = [&](const toml::table& document) {  // which lacks the built-in type
    const std::size_t at = restart.position - (restart.kind == "synapse_type" ? 1 : 0);
    return document[restart.kind][at]["params"][restart.parameter].node();
  };
  return !sim::are_equal(value_in(sim::load_document(*origin.given, {})),
                         value_in(sim::load_document(origin.model, {})));
}

}  // namespace spikemux::conversion
