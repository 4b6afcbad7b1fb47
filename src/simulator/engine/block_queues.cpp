#include "simulator/engine/block_queues.hpp"

#include <utility>

namespace spikemux::sim {

// The extra chunks also make the pool large enough to be mapped, and so aligned to pages.
BlockQueues::BlockQueues(std::uint32_t blocks, std::size_t capacity_bytes)
    : tails_(blocks), spare_chunks_(capacity_bytes / chunk_bytes + most_at_once) {
  chunks_ = LargeArray<Delivery>(spare_chunks_ * chunk_size + write_ahead);
}

Delivery* BlockQueues::extend(std::uint32_t block) {
  if (free_ == no_chunk) {
    free_ = static_cast<std::uint32_t>(next_.size());
    next_.push_back(no_chunk);
  }
  const std::uint32_t chunk = free_;
  free_ = std::exchange(next_[chunk], last_chunk(block));
  --spare_chunks_;
  return &chunks_[chunk * chunk_size];
}

void BlockQueues::clear(std::uint32_t block) {
  for (std::uint32_t chunk = last_chunk(block); chunk != no_chunk; ++spare_chunks_) {
    chunk = std::exchange(next_[chunk], std::exchange(free_, chunk));
  }
  tails_[block] = nullptr;
}

}  // namespace spikemux::sim
