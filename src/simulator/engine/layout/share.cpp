#include "simulator/engine/layout/share.hpp"

#include <algorithm>
#include <bit>

namespace spikemux::sim {

Share::Share(const Placement& placement, Rank rank, Thread threads, Worker workers)
    : placement_(placement),
      rank_(rank),
      threads_(threads),
      index_bits_(std::bit_width(std::max(largest(size(), threads, workers), 1U) - 1)),
      sizes_(workers) {
  const std::uint64_t count = size();
  for (Worker worker = 0; worker < std::min<std::uint64_t>({workers, threads, count}); ++worker) {
    neurons_.resize(first_position(worker), placement.source_at(rank, 0));
    for (std::uint64_t round = 0; round < count; round += threads) {
      for (Thread thread = worker; thread < threads && round + thread < count; thread += workers) {
        neurons_.push_back(placement.source_at(rank, round + thread));
      }
    }
    sizes_[worker] = static_cast<std::uint32_t>(neurons_.size() - first_position(worker));
  }
}

std::vector<SourceId> Share::of_thread(Thread thread) const {
  std::vector<SourceId> neurons;
  for (std::uint64_t local = thread, count = size(); local < count; local += threads_) {
    neurons.push_back(placement_.source_at(rank_, local));
  }
  return neurons;
}

std::uint32_t Share::position_of(SourceId neuron) const {
  const std::uint32_t local = placement_.index_of(neuron);
  const Thread thread = local % threads_;
  const Worker worker = thread % workers();
  return first_position(worker) + local / threads_ * threads_of(worker) + thread / workers();
}

}  // namespace spikemux::sim
