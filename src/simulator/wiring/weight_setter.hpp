// Gives one projection's connections the weights that its gain sets.
#pragma once

#include <unordered_map>

#include "simulator/numerics/columns.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

/// It must see all of a target's connections, in their order, and only once.
class WeightSetter {
 public:
  /// The batches' targets are positions in `targets`. Keeps all three by reference.
  WeightSetter(const Model& model, const Projection& projection, std::span<const SourceId> targets)
      : model_(model), projection_(projection), targets_(targets) {}

  /// The result is valid until the next call.
  ConnectionBatch apply(ConnectionBatch batch);

 private:
  /// A script's loop may have made thousands of entries, of which few reach any one target.
  std::span<const SetWeights* const> sets_onto(std::uint32_t target_id);
  const double* find(const SetWeights& set, std::uint32_t source_id, std::uint32_t target_id);

  const Model& model_;
  const Projection& projection_;
  std::span<const SourceId> targets_;
  Column<float> weights_;  // A batch is read in whole vectors.
  std::vector<double> doubles_;
  std::uint32_t last_target_id_ = 0;                      // Ids count from 1.
  std::vector<const SetWeights*> sets_;                   // that reach it
  std::unordered_map<const double*, std::size_t> turns_;  // by a pair's first weight
};

}  // namespace spikemux::sim
