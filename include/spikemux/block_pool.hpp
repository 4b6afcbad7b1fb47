// Equal blocks of memory that workers take and give back.
#pragma once

#include <vector>

#include "spikemux/brief_mutex.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux {

/// Its slabs double up to a few huge pages, so a small pool stays small and a large one needs few pages. Any
/// thread may call it.
class BlockPool {
 public:
  /// `block_bytes` is a multiple of a cache line.
  explicit BlockPool(std::size_t block_bytes) : block_bytes_(block_bytes) {}

  /// Appends so many to `blocks`. One that was never given back is zero.
  void take(std::size_t count, std::vector<std::byte*>& blocks);
  void give(std::span<std::byte* const> blocks);
  /// Of all blocks that were ever taken.
  std::size_t bytes() const;

 private:
  std::byte* take_new();

  std::size_t block_bytes_;
  mutable BriefMutex mutex_;
  std::vector<LargeArray<std::byte>> slabs_;
  std::span<std::byte> unused_;  // of the last slab
  std::vector<std::byte*> given_;
  std::size_t bytes_ = 0;
};

}  // namespace spikemux
