// The lists of learned weights of one block after another.
#pragma once

#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/engine/state/record_stream.hpp"

namespace spikemux::sim {

/// One worker's.
class BlockLists {
 public:
  /// Whether the network has small enough blocks, and those hold all learning synapses.
  static bool suit(Network& network, Slices slices);

  BlockLists(Network& network, Worker worker, Slices slices)
      : network_(network), worker_(worker), slices_(slices), next_block_(worker) {}

  /// Moves on to the worker's next block. False after the last.
  bool next();
  void for_each_list(const WeightList& visit);

  /// Calls pair(in_store, in_list) for every weight of the block.
  template <class Pair>
  void for_each_weight(Pair pair) {
    cursors_ = starts_;
    stream_records([&](const auto& take) { list_runs(take); },
                   [&, cursors = cursors_.data()](const LearningRecords piece) {
                     pair_with_lists(
                         piece, piece.size, std::identity(),
                         [=](std::uint32_t nth) -> double*& { return cursors[nth]; }, pair);
                   });
  }

 private:
  void list_runs(const std::function<void(LearningRecords)>& take);
  std::vector<std::uint32_t> lengths();

  Network& network_;
  Worker worker_;
  Slices slices_;
  std::uint32_t next_block_;
  std::uint32_t block_ = 0;
  LargeArray<double> weights_;
  std::vector<double*> starts_;  // by neuron, and one more
  std::vector<double*> cursors_;
};

}  // namespace spikemux::sim
