#include "simulator/model/set_weights.hpp"

#include <fmt/format.h>

#include "simulator/model/given_weights.hpp"
#include "simulator/model/limits.hpp"
#include "simulator/model/members.hpp"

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

std::vector<double> set_weights_of(const Projection& projection) {
  std::vector<double> all;
  for (const SetWeights& set : projection.gain.set)
    all.insert(all.end(), set.weights.begin(), set.weights.end());
  return all;
}

void note_set_weights(const Model& model, Projection& projection) {
  if (projection.gain.set.empty()) return;
  const auto refuse = [&](const std::string& why) {
    throw InputError(fmt::format("{}: the gain cannot set these weights, since {}", projection.origin, why));
  };
  if (learns(model.synapse_types[projection.type])) refuse("they learn");
  if (projection.by_source) refuse("they are drawn by source");
  const std::vector<std::size_t> populations = target_populations(model, projection);
  GivenWeightCounter counter(model, projection);
  for (const SetWeights& set : projection.gain.set) {
    const auto position_of = [&](std::uint32_t id) {
      const std::optional<SourceId> neuron = neuron_with_id(model, id);
      if (!neuron) refuse(describe_ids_near(id, model));
      return find_population(model.populations, neuron.value_or(0));
    };
    for (const SetWeights::Ids ids : set.sources) position_of(ids.last);
    for (std::size_t row = 0; row < set.targets.size(); ++row) {
      const std::size_t last = position_of(set.targets[row].last);
      for (std::size_t at = position_of(set.targets[row].first); at <= last; ++at) {
        if (std::ranges::binary_search(populations, at))
          counter.add(at, set.weights[set.are_columns ? row : 0]);
      }
    }
  }
}

}  // namespace spikemux::sim
