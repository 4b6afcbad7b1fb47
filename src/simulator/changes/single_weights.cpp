#include "simulator/changes/single_weights.hpp"

#include "simulator/model/values/set_weights_reader.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {

SingleWeights::SingleWeights(const Table& edit, std::size_t projections) {
  for (const Table& section : edit.tables("weights")) {
    section.allow_only({"of", "set"});
    const std::size_t at = section.get("of").whole_number(0, projections);
    if (at == projections) section.get("of").must_be("the position of a projection");
    for (SetWeights& entry : read_set_weights(section.get("set"))) entries_[at].push_back(std::move(entry));
  }
}

std::vector<std::size_t> SingleWeights::projections() const {
  std::vector<std::size_t> positions;
  for (const auto& each : entries_) positions.push_back(each.first);
  return positions;
}

SetWeights SingleWeights::merged_with(const std::vector<SetWeights>& set, std::size_t projection) const {
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<double>> by_pair;
  for (const auto* entries : {&set, &entries_.at(projection)}) {
    for (const SetWeights& entry : *entries) {
      if (!entry.are_columns) throw InputError("single weights go only with a set whose weights are arrays");
      const std::vector<double>* last = nullptr;
      for (std::size_t row = 0; row < entry.weights.size(); ++row) {
        std::vector<double>& own = by_pair[{entry.targets[row].first, entry.sources[row].first}];
        if (std::exchange(last, &own) != &own) own.clear();
        own.push_back(entry.weights[row]);
      }
    }
  }
  SetWeights merged{true, {}, {}, {}};
  for (const auto& [pair, weights] : by_pair) {
    merged.targets.insert(merged.targets.end(), weights.size(), {pair.first, pair.first});
    merged.sources.insert(merged.sources.end(), weights.size(), {pair.second, pair.second});
    merged.weights.insert(merged.weights.end(), weights.begin(), weights.end());
  }
  return merged;
}

toml::array as_set(const SetWeights& merged) {
  toml::array sources, targets, weights;
  for (std::size_t row = 0; row < merged.weights.size(); ++row) {
    sources.push_back(merged.sources[row].first);
    targets.push_back(merged.targets[row].first);
    weights.push_back(merged.weights[row]);
  }
  return toml::array{toml::table{{"source", sources}, {"target", targets}, {"weight", weights}}};
}

}  // namespace spikemux::sim
