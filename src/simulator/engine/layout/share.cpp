#include "simulator/engine/layout/share.hpp"

#include <algorithm>
#include <bit>

namespace spikemux::sim {
namespace {

std::uint32_t blocks_of(std::uint32_t neurons, std::uint32_t block_size) {
  return block_size > 1 ? (neurons + block_size - 1) / block_size : 0;
}

}  // namespace

Share::Share(const Placement& placement, Rank rank, Thread threads, Worker workers)
    : placement_(placement),
      rank_(rank),
      threads_(threads),
      blocks_(blocks_of(size(), placement.block_size())),
      block_bits_(std::bit_width(placement.block_size() - 1)),
      index_bits_(
          std::bit_width(std::max(largest(size(), placement.block_size(), threads, workers), 1U) - 1)),
      sizes_(workers) {
  if (blocks_ > 0) {
    for (std::uint32_t local = 0; local < size(); ++local) {
      const SourceId neuron = placement.source_at(rank, local);
      const std::uint32_t position = position_of(neuron);
      if (position >= neurons_.size()) neurons_.resize(position + 1, neuron);
      neurons_[position] = neuron;
      sizes_[worker_at(position)] = position + 1 - first_position(worker_at(position));
    }
    return;
  }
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

std::uint32_t Share::largest(std::uint32_t neurons, std::uint32_t block_size, Thread threads,
                             Worker workers) {
  if (const std::uint32_t blocks = blocks_of(neurons, block_size); blocks > 0) {
    const std::uint32_t earlier = (blocks - 1) / workers;
    return earlier * std::bit_ceil(block_size) +
           std::min(block_size, neurons - earlier * workers * block_size);
  }
  return neurons / threads * ((threads + workers - 1) / workers) +
         (neurons % threads + workers - 1) / workers;
}

std::span<const SourceId> Share::of_block(std::uint32_t block) const {
  const std::uint32_t block_size = placement_.block_size();
  return neurons().subspan(position_of_block(block), std::min(block_size, size() - block * block_size));
}

Worker Share::home_of(std::uint32_t block, double part) const {
  const std::uint32_t left_over = blocks_ % workers();
  if (block < blocks_ - left_over) return block % workers();
  return std::min(workers() - 1, static_cast<Worker>((block % workers() + part) * workers() / left_over));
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
  if (const std::uint32_t block_size = placement_.block_size(); block_size > 1)
    return position_of_block(local / block_size) + local % block_size;
  const Thread thread = local % threads_;
  const Worker worker = thread % workers();
  return first_position(worker) + local / threads_ * threads_of(worker) + thread / workers();
}

}  // namespace spikemux::sim
