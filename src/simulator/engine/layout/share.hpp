// The neurons of one process, and how they are dealt to its threads and workers.
#pragma once

#include <span>
#include <vector>

#include "spikemux/placement.hpp"

namespace spikemux::sim {

/// A neuron has an *index* among its worker's, which ascend, and a *position* in the process: the worker's
/// number and then the index's bits. Where work is shared, its worker only builds it and updates it first.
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
  std::uint32_t first_position(Worker worker) const { return worker << index_bits_; }
  Worker worker_at(std::uint32_t position) const { return position >> index_bits_; }
  /// The most neurons that any worker has.
  std::uint32_t largest() const { return sizes_[0]; }
  /// The same for a process of so many neurons.
  static std::uint32_t largest(std::uint32_t neurons, Thread threads, Worker workers) {
    return neurons / threads * ((threads + workers - 1) / workers) +
           (neurons % threads + workers - 1) / workers;
  }

  std::vector<SourceId> of_thread(Thread thread) const;
  /// The index of the thread's n-th neuron is n * threads_of(worker) + thread / workers().
  Thread threads_of(Worker worker) const { return (threads_ + workers() - 1 - worker) / workers(); }
  std::uint32_t position_of(SourceId neuron) const;

 private:
  Placement placement_;
  Rank rank_;
  Thread threads_;
  unsigned index_bits_;
  std::vector<SourceId> neurons_;
  std::vector<std::uint32_t> sizes_;  // by worker
};

}  // namespace spikemux::sim
