#include "simulator/engine/share.hpp"

namespace spikemux::sim {

Share::Share(const Placement& placement, Rank rank, Thread threads, Worker workers)
    : placement_(placement), rank_(rank), threads_(threads), first_position_(workers + 1) {
  const std::uint64_t count = placement.count_on(rank);
  neurons_.reserve(count);
  for (Worker worker = 0; worker < workers; ++worker) {
    for (std::uint64_t round = 0; round < count; round += threads) {
      for (Thread thread = worker; thread < threads && round + thread < count; thread += workers) {
        neurons_.push_back(placement.source_at(rank, round + thread));
      }
    }
    first_position_[worker + 1] = static_cast<std::uint32_t>(neurons_.size());
  }
}

std::vector<SourceId> Share::of_thread(Thread thread) const {
  std::vector<SourceId> neurons;
  for (std::uint64_t local = thread; local < neurons_.size(); local += threads_) {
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
