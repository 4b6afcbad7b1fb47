// A queue of deliveries for each block of pending input, all drawing on one bounded pool of chunks.
#pragma once

#include <cstring>
#include <vector>

#include "simulator/engine/input_geometry.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

struct Delivery {
  Cell cell;
  float weight;
};

class BlockQueues {
 public:
  static constexpr std::size_t chunk_bytes = 4096;
  /// A weight and the low half of its cell, since a block has fewer than 2^16.
  static constexpr std::size_t entry_bytes = sizeof(float) + sizeof(std::uint16_t);
  /// Empty queues always have room for so many.
  static constexpr std::size_t most_at_once = 512;

  BlockQueues() = default;
  BlockQueues(std::uint32_t blocks, std::size_t capacity_bytes);

  /// Whether so many can be appended, even if each needs a new chunk.
  bool has_room(std::size_t deliveries) const { return deliveries <= spare_chunks_; }

  void append(std::uint32_t block, Delivery delivery) {
    std::byte*& tail = tails_[block];
    std::byte* at = tail;
    if (reinterpret_cast<std::uintptr_t>(at) % chunk_bytes == 0) [[unlikely]]
      at = extend(block) + first_entry;
    tail = at + entry_bytes;
    *reinterpret_cast<Entry*>(at) = {delivery.weight, static_cast<std::uint16_t>(delivery.cell)};
    prefetch_to_write(at + write_ahead);
  }

  bool empty(std::uint32_t block) const { return tails_[block] == nullptr; }

  /// Calls visit(cell, weight) in no particular order, with cells counted from the block's `first`.
  template <class Visit>
  void for_each(std::uint32_t block, Cell first, Visit visit) const {
    const auto visit_at = [&](const std::byte* at) {
      const auto& entry = *reinterpret_cast<const Entry*>(at);
      visit(static_cast<std::uint16_t>(entry.cell - first), float{entry.weight});
    };
    constexpr std::ptrdiff_t group_bytes = 10 * entry_bytes;  // nearly a cache line
    const std::byte* end = tails_[block];
    for (std::uint32_t chunk = last_chunk(block); chunk != no_chunk;) {
      const std::byte* at = start_of(chunk) + first_entry;
      chunk = next_[chunk];
      const std::byte* following = chunk == no_chunk ? at : start_of(chunk);
      for (const std::byte* ahead = following; end - at >= group_bytes;
           at += group_bytes, ahead += group_bytes) {
        prefetch(ahead);
#pragma GCC unroll 10
        for (std::ptrdiff_t i = 0; i < group_bytes; i += entry_bytes) visit_at(at + i);
      }
      for (; at != end; at += entry_bytes) visit_at(at);
      end = following + chunk_bytes;
    }
  }

  void clear(std::uint32_t block);
  /// The most that they have taken.
  std::size_t bytes() const { return next_.size() * chunk_bytes; }

 private:
  static constexpr std::uint32_t no_chunk = ~0U;
  /// A chunk's last entry ends with it.
  static constexpr std::size_t first_entry = chunk_bytes % entry_bytes;
  static constexpr std::ptrdiff_t write_ahead = 192;

  struct [[gnu::packed]] Entry {
    float weight;
    std::uint16_t cell;
  };
  static_assert(sizeof(Entry) == entry_bytes);

  /// Returns the start of the queue's new chunk.
  std::byte* extend(std::uint32_t block);
  const std::byte* start_of(std::uint32_t chunk) const { return chunks_.data() + chunk * chunk_bytes; }
  std::uint32_t last_chunk(std::uint32_t block) const {
    return empty(block) ? no_chunk
                        : static_cast<std::uint32_t>((tails_[block] - 1 - chunks_.data()) / chunk_bytes);
  }

  // A queue is a list of aligned chunks, the unfinished one first, so its tail's bits show when that is full.
  LargeArray<std::byte> chunks_;
  std::vector<std::byte*> tails_;    // by block; null if its queue is empty
  std::vector<std::uint32_t> next_;  // by chunk used so far: the next in its queue, or the next free one
  std::uint32_t free_ = no_chunk;    // most recently used first, since that one is still in the cache
  std::size_t spare_chunks_ = 0;
};

}  // namespace spikemux::sim
