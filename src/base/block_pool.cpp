#include "spikemux/block_pool.hpp"

#include <algorithm>

namespace spikemux {

std::byte* BlockPool::take() {
  const std::lock_guard lock(mutex_);
  if (!given_.empty()) {
    std::byte* block = given_.back();
    given_.pop_back();
    return block;
  }
  if (unused_.size() < block_bytes_) {
    constexpr std::size_t largest_slab = 8 << 20;
    const std::size_t wanted = std::max(block_bytes_, std::min(bytes_, largest_slab));
    unused_ = slabs_.emplace_back(large_array_footprint(wanted));
  }
  std::byte* block = unused_.data();
  unused_ = unused_.subspan(block_bytes_);
  bytes_ += block_bytes_;
  return block;
}

void BlockPool::give(std::span<std::byte* const> blocks) {
  const std::lock_guard lock(mutex_);
  given_.insert(given_.end(), blocks.begin(), blocks.end());
}

std::size_t BlockPool::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

}  // namespace spikemux
