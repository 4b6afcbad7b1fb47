// The lists of learned weights of one block after another, which stay in their worker's cache.
#pragma once

#include "simulator/engine/state/learned_weights.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// One worker's.
class BlockLists {
 public:
  /// Whether the network has blocks, and small enough ones.
  static bool suit(const Network& network, Slices slices);

  BlockLists(Network& network, Worker worker, Slices slices)
      : network_(network), worker_(worker), slices_(slices), next_block_(worker) {}

  /// Moves on to the worker's next block. False after the last.
  bool next();
  void for_each_list(const WeightList& visit);

  /// Calls pair(in_store, in_list) for every weight of the block.
  template <class Pair>
  void for_each_weight(Pair pair) {
    cursors_ = starts_;
    const std::uint32_t* target = targets_.data();
    for (std::size_t nth = 0; nth < runs_.size(); ++nth) {
      prefetch(&runs_[std::min(nth + 2, runs_.size() - 1)].weights[0]);
      const auto [weights, count] = runs_[nth];
      for (std::uint32_t i = 0; i < count; ++i) pair(weights[i], *cursors_[*target++]++);
    }
  }

 private:
  struct Run {
    LearnedWeights weights;
    std::uint32_t count;
  };

  void add_runs(SynapseType type, const RowIndex& index);

  Network& network_;
  Worker worker_;
  Slices slices_;
  std::uint32_t next_block_;
  std::uint32_t block_ = 0;
  DeliveryBatch batch_;
  std::vector<Run> runs_;
  std::vector<std::uint32_t> targets_;  // of the runs' synapses, within the block
  std::vector<double> weights_;
  std::vector<double*> starts_;  // by neuron, and one more
  std::vector<double*> cursors_;
};

}  // namespace spikemux::sim
