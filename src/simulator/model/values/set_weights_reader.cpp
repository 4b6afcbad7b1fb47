#include "simulator/model/values/set_weights_reader.hpp"

#include <fmt/format.h>

#include "simulator/model/given_weights.hpp"
#include "simulator/model/limits.hpp"

namespace spikemux::sim {
namespace {

SetWeights::Ids read_range(const Field& field) {
  if (!field.node().is_table()) {
    const auto id = static_cast<std::uint32_t>(field.whole_number(1, max_sources));
    return {id, id};
  }
  const Table range = field.table();
  range.allow_only({"first", "last"});
  const auto first = static_cast<std::uint32_t>(range.get("first").whole_number(1, max_sources));
  return {first, static_cast<std::uint32_t>(range.get("last").whole_number(first, max_sources))};
}

std::vector<SetWeights::Ids> read_ids(const Field& field, bool is_column) {
  std::vector<SetWeights::Ids> all;
  for (const Field& entry : field.node().is_array() ? field.elements() : std::vector{field}) {
    const SetWeights::Ids ids = read_range(entry);
    if (is_column && ids.first != ids.last) entry.must_be("one id, since weight is an array");
    if (!is_column && !all.empty() && ids.first <= all.back().last)
      entry.refuse(fmt::format("the ids of {} must ascend", field.key()));
    all.push_back(ids);
  }
  return all;
}

SetWeights read_entry(const Table& table) {
  table.allow_only({"source", "target", "weight"});
  const Field weight = table.get("weight");
  const bool are_columns = weight.node().is_array();
  SetWeights set{are_columns,
                 read_ids(table.get("source"), are_columns),
                 read_ids(table.get("target"), are_columns),
                 {}};
  for (const Field& each : are_columns ? weight.elements() : std::vector{weight}) {
    if (!is_valid_weight(each.number())) each.refuse(describe_bad_weight(each.number()));
    set.weights.push_back(first_weight(each.number()));
  }
  if (!are_columns) return set;
  if (set.sources.size() != set.weights.size() || set.targets.size() != set.weights.size())
    table.refuse("source, target and weight must have as many entries");
  const auto key = [&](std::size_t row) { return std::pair(set.targets[row].first, set.sources[row].first); };
  for (std::size_t row = 1; row < set.weights.size(); ++row) {
    if (key(row) < key(row - 1))
      table.refuse("these connections must be sorted by target, and then by source");
  }
  return set;
}

}  // namespace

std::vector<SetWeights> read_set_weights(const Field& field) {
  std::vector<SetWeights> all;
  for (const Field& entry : field.elements()) all.push_back(read_entry(entry.table()));
  return all;
}

}  // namespace spikemux::sim
