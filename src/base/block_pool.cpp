#include "spikemux/block_pool.hpp"

#include <algorithm>

namespace spikemux {

void BlockPool::take(std::size_t count, std::vector<std::byte*>& blocks) {
  const std::lock_guard lock(mutex_);
  for (; count > given_.size(); --count) blocks.push_back(take_new());
  blocks.insert(blocks.end(), given_.end() - static_cast<std::ptrdiff_t>(count), given_.end());
  given_.resize(given_.size() - count);
}

std::byte* BlockPool::take_new() {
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
