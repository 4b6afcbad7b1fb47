#include "simulator/model/edges/edge_title.hpp"

#include <algorithm>
#include <map>
#include <span>

#include "simulator/model/edges/cells.hpp"
#include "simulator/synapses/list.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view units[] = {"ms",    "msec", "s",  "sec", "us", "\u00b5s", "\u03bcs",
                                      "steps", "pa",   "na", "ua",  "mv", "uv",      "ns"};
/// As plain names. They number, describe or measure a connection, and no simulator builds one by them. The
/// last two lines are NEST's and SONATA's.
// clang-format off
constexpr std::string_view harmless_titles[] = {
    "id", "index", "label", "note", "notes", "comment", "comments", "remark", "remarks", "distance",
    "port", "sizeof", "synapseid", "synapsemodelid", "targetthread",
    "edgeid", "edgetypeid", "edgegroupid", "edgegroupindex"};
// clang-format on

bool is_one_of(std::string_view text, std::span<const std::string_view> list) {
  return std::ranges::find(list, text) != list.end();
}

/// By their plain_name(). U and u share one, so the very spelling is a key too.
const std::map<std::string, std::string_view>& known_names() {
  static const auto known = [] {
    std::map<std::string, std::string_view> names = {{"synapsemodel", "synapse_model"},
                                                     {"synapsetype", "synapse_model"},
                                                     {"modeltemplate", "synapse_model"},
                                                     {"receptor", "receptor_type"},
                                                     {"receptortype", "receptor_type"},
                                                     {"rport", "receptor_type"},
                                                     {"nsyns", "nsyns"}};
    const auto add = [&](std::string_view name, auto... /*its value*/) {
      names.emplace(plain_name(name), name);
      names[std::string(name)] = name;
    };
    std::ranges::for_each(edge_columns, add);
    for (const SynapseModel& model : synapse_models()) for_each_parameter(model, add);
    return names;
  }();
  return known;
}

}  // namespace

bool EdgeTitle::is_further() const { return !is_one_of(name, edge_columns); }

bool EdgeTitle::is_harmless() const {
  // pandas calls a column without a title Unnamed: 0.
  return without_blanks(text).empty() || text.starts_with("Unnamed: ") ||
         is_one_of(plain_name(text), harmless_titles);
}

bool is_unit(std::string_view word) { return is_one_of(plain_name(word), units); }

std::string_view known_name(std::string_view text) {
  for (const std::string& key : {std::string(without_blanks(text)), plain_name(text)}) {
    if (const auto found = known_names().find(key); found != known_names().end()) return found->second;
  }
  return {};
}

EdgeTitle title_from(const std::string& text) {
  if (const std::string_view name = known_name(text); !name.empty()) return {text, name};
  if (const std::size_t opening = text.find_first_of("([/"); opening != std::string::npos) {
    if (const std::string_view name = known_name(text.substr(0, opening)); !name.empty())
      return {text, name, plain_name(text.substr(opening))};
  }
  const std::string plain = plain_name(text);
  for (const std::string_view unit : units) {
    if (!plain.ends_with(unit) || plain.size() < unit.size() + 2) continue;
    if (const auto name = known_name(plain.substr(0, plain.size() - unit.size())); !name.empty())
      return {text, name, std::string(unit)};
  }
  return {text};
}

}  // namespace spikemux::sim
