// The neurons of one process, and how they are dealt to its threads and workers.
#pragma once

#include <span>
#include <vector>

#include "spikemux/placement.hpp"

namespace spikemux::sim {

/// A neuron has an *index* among its worker's, which ascend, and a *position* in the process: the worker's
/// number and then the index's bits. Where work is shared, its worker only builds it and updates it first.
///
/// If the placement has blocks, whole blocks are dealt to the workers in turn, and threads play no part. Each
/// block then begins at an index that is a multiple of a power of two, so some indices have no neuron.
class Share {
 public:
  Share(const Placement& placement, Rank rank, Thread threads, Worker workers);

  Thread threads() const { return threads_; }
  Worker workers() const { return static_cast<Worker>(sizes_.size()); }
  std::uint32_t size() const { return placement_.count_on(rank_); }

  /// By position. One without a neuron repeats another.
  std::span<const SourceId> neurons() const { return neurons_; }
  std::span<const SourceId> of_worker(Worker worker) const {
    return neurons().subspan(std::min<std::size_t>(first_position(worker), neurons_.size()), sizes_[worker]);
  }
  /// For an index within of_worker().
  bool has_neuron(std::uint32_t index) const { return index % (1U << block_bits_) < placement_.block_size(); }
  std::uint32_t first_position(Worker worker) const { return worker << index_bits_; }
  Worker worker_at(std::uint32_t position) const { return position >> index_bits_; }
  /// The most indices that any worker has.
  std::uint32_t largest() const { return sizes_[0]; }
  /// The same for a process of so many neurons.
  static std::uint32_t largest(std::uint32_t neurons, std::uint32_t block_size, Thread threads,
                               Worker workers);

  /// 0 unless the placement has blocks.
  std::uint32_t blocks() const { return blocks_; }
  std::uint32_t position_of_block(std::uint32_t block) const {
    return first_position(block % workers()) + (block / workers() << block_bits_);
  }
  std::span<const SourceId> of_block(std::uint32_t block) const;
  /// Who comes first for the work that lies at `part` (from 0 to below 1) of a block's. Those of a last round
  /// that is not full are spread over all workers.
  Worker home_of(std::uint32_t block, double part) const;

  std::vector<SourceId> of_thread(Thread thread) const;
  /// The index of the thread's n-th neuron is n * threads_of(worker) + thread / workers().
  Thread threads_of(Worker worker) const { return (threads_ + workers() - 1 - worker) / workers(); }
  std::uint32_t position_of(SourceId neuron) const;

 private:
  Placement placement_;
  Rank rank_;
  Thread threads_;
  std::uint32_t blocks_;
  unsigned block_bits_;
  unsigned index_bits_;
  std::vector<SourceId> neurons_;
  std::vector<std::uint32_t> sizes_;  // by worker
};

}  // namespace spikemux::sim
