#include "simulator/changes/edit_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "simulator/model/document/document.hpp"
#include "simulator/model/values/packed.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

void unpack_arrays(toml::table* keys) {
  if (keys == nullptr) return;
  for (auto&& [key, node] : *keys) {
    if (!is_packed(node)) continue;
    const std::vector<double> numbers = read_long_array({node, key.str()});
    toml::array array;
    array.reserve(numbers.size());
    for (const double each : numbers) array.push_back(each);
    keys->insert_or_assign(key, std::move(array));
  }
}

}  // namespace

toml::table parse_edit(ByteView text) {
  toml::table edit = parse_document({reinterpret_cast<const char*>(text.data()), text.size()}, edit_name, {});
  if (toml::array* populations = edit["population"].as_array()) {
    for (toml::node& each : *populations) unpack_arrays(each.at_path("params").as_table());
  }
  return edit;
}

SectionOrder::SectionOrder(const Table& edit, std::string_view kind, std::size_t sections)
    : kind_(kind), sections_(sections) {
  const std::optional<Field> order = edit.get("order").table().find(kind);
  changes_ = order.has_value();
  std::vector<char> is_taken(order ? sections : 0);
  std::size_t new_sections = 0;
  for (const Field& entry : order ? order->elements() : std::vector<Field>()) {
    const std::vector<Field> ends = entry.node().is_array() ? entry.elements() : std::vector<Field>();
    if (entry.node().is_array() && ends.size() != 2) entry.must_be("a first and a last position");
    if (ends.empty() && entry.number() == -1) {
      runs_.push_back({});
      ++new_sections;
      continue;
    }
    const std::size_t first = (ends.empty() ? entry : ends[0]).whole_number(0, sections);
    const std::size_t last = ends.empty() ? first : ends[1].whole_number(first, sections);
    if (last == sections || std::memchr(&is_taken[first], 1, last + 1 - first) != nullptr)
      entry.must_be("-1, or the position of a further section");
    std::fill_n(&is_taken[first], last + 1 - first, 1);
    runs_.push_back({first, last + 1 - first});
  }
  if (!order && sections > 0) runs_.push_back({0, sections});
  if (new_sections != edit.tables(kind).size())
    edit.refuse(fmt::format("the order must have a -1 for each new {}", kind));
}

std::vector<std::size_t> SectionOrder::replaced() const {
  std::vector<std::size_t> positions;
  bool keeps_places = true;
  std::size_t at = 0;
  for (const Run& run : runs_) {
    if (run.size == 0) positions.push_back(at);
    keeps_places = keeps_places && (run.size == 0 || run.first == at);
    at += std::max<std::size_t>(run.size, 1);
  }
  if (!keeps_places || at != sections_)
    throw InputError(fmt::format("a change cannot add, remove or move a {}", kind_));
  return positions;
}

}  // namespace spikemux::sim
