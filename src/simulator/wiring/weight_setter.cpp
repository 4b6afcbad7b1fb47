#include "simulator/wiring/weight_setter.hpp"

#include <algorithm>

namespace spikemux::sim {
namespace {

using Ids = SetWeights::Ids;

bool has(const std::vector<Ids>& all, std::uint32_t id) {
  const auto found = std::ranges::lower_bound(all, id, {}, &Ids::last);
  return found != all.end() && found->first <= id;
}

}  // namespace

ConnectionBatch WeightSetter::apply(ConnectionBatch batch) {
  const std::size_t size = batch.weights.size();
  std::ranges::copy(batch.weights, weights_.begin());
  doubles_.assign(batch.doubles.begin(), batch.doubles.end());
  if (has_doubles(projection_)) doubles_.resize(size);
  for (std::size_t i = 0; i < size; ++i) {
    const SourceId target = targets_[batch.targets[i]];
    const Population& population = population_of(model_, target);
    const std::uint32_t source_id = id_of(model_, batch.sources[i]);
    for (const SetWeights* set : sets_onto(population.id_of(target))) {
      const double* weight = find(*set, source_id, population.id_of(target));
      if (weight == nullptr) continue;
      weights_[i] = static_cast<float>(*weight);
      if (!doubles_.empty())
        doubles_[i] =
            stays_double(model_, projection_.type, population, *weight) ? listed_double(*weight) : 0;
    }
  }
  batch.weights = {weights_.data(), size};
  batch.doubles = doubles_;
  return batch;
}

std::span<const SetWeights* const> WeightSetter::sets_onto(std::uint32_t target_id) {
  if (std::exchange(last_target_id_, target_id) == target_id) return sets_;
  sets_.clear();
  for (const SetWeights& set : projection_.gain.set) {
    if (set.are_columns || has(set.targets, target_id)) sets_.push_back(&set);
  }
  return sets_;
}

const double* WeightSetter::find(const SetWeights& set, std::uint32_t source_id, std::uint32_t target_id) {
  if (!set.are_columns) return has(set.sources, source_id) ? set.weights.data() : nullptr;
  const auto beside = [&](std::uint32_t id) {
    return set.sources.begin() +
           (std::ranges::lower_bound(set.targets, id, {}, &Ids::first) - set.targets.begin());
  };
  const auto end = beside(target_id + 1);
  const auto first = std::ranges::lower_bound(beside(target_id), end, source_id, {}, &Ids::first);
  const std::size_t rows = std::ranges::upper_bound(first, end, source_id, {}, &Ids::first) - first;
  if (rows == 0) return nullptr;
  const double* weights = &set.weights[first - set.sources.begin()];
  const std::size_t turn = turns_[weights]++;
  if (turn >= rows && model_.quirks.has(Quirk::missed_multapses)) return nullptr;
  return weights + std::min(turn, rows - 1);
}

}  // namespace spikemux::sim
