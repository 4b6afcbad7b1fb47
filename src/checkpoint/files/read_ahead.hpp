// Serves a part's items in any order from few large reads, since each read costs a file server a request.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "checkpoint/files/item_index.hpp"

namespace spikemux::checkpoint {

/// A *chunk* is the items that begin in one megabyte of the file. It is read when the first of them is asked
/// for, and dropped after the last. Items that come in so wild an order that too many chunks wait are read
/// alone.
class ReadAhead {
 public:
  explicit ReadAhead(std::span<const ItemEntry> index);

  /// From any thread. Does not check the item.
  void read(const SealedFile& file, const ItemEntry& entry, Bytes& item);

 private:
  struct Chunk {
    std::uint64_t first = ~std::uint64_t{0};
    std::uint64_t end = 0;
    std::uint32_t items = 0;
    std::mutex mutex;  // for the two below
    std::uint32_t served = 0;
    Bytes bytes;
  };

  std::deque<Chunk> chunks_;
  std::atomic<std::uint64_t> held_bytes_ = 0;
};

}  // namespace spikemux::checkpoint
