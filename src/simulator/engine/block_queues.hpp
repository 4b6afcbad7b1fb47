// A queue of deliveries for each block of pending input, all drawing on one bounded pool of chunks.
#pragma once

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
  static constexpr std::size_t chunk_size = chunk_bytes / sizeof(Delivery);
  /// Empty queues always have room for so many.
  static constexpr std::size_t most_at_once = 512;

  BlockQueues() = default;
  BlockQueues(std::uint32_t blocks, std::size_t capacity_bytes);

  /// Whether so many can be appended, even if each needs a new chunk.
  bool has_room(std::size_t deliveries) const { return deliveries <= spare_chunks_; }

  void append(std::uint32_t block, Delivery delivery) {
    Delivery*& tail = tails_[block];
    Delivery* at = tail;
    if (reinterpret_cast<std::uintptr_t>(at) % chunk_bytes == 0) [[unlikely]]
      at = extend(block);
    *at = delivery;
    tail = at + 1;
    prefetch_to_write(at + write_ahead);
  }

  bool empty(std::uint32_t block) const { return tails_[block] == nullptr; }

  /// In no particular order.
  template <class Visit>
  void for_each(std::uint32_t block, Visit visit) const {
    const Delivery* end = tails_[block];
    for (std::uint32_t chunk = last_chunk(block); chunk != no_chunk;) {
      const Delivery* at = start_of(chunk);
      chunk = next_[chunk];
      const Delivery* following = chunk == no_chunk ? at : start_of(chunk);
      for (const Delivery* ahead = following; end - at >= line_size; at += line_size, ahead += line_size) {
        prefetch(ahead);
        for (std::ptrdiff_t i = 0; i < line_size; ++i) visit(at[i]);
      }
      for (; at != end; ++at) visit(*at);
      end = following + chunk_size;
    }
  }

  void clear(std::uint32_t block);
  /// The most that they have taken.
  std::size_t bytes() const { return next_.size() * chunk_bytes; }

 private:
  static constexpr std::uint32_t no_chunk = ~0U;
  static constexpr std::ptrdiff_t line_size = 64 / sizeof(Delivery);
  static constexpr std::ptrdiff_t write_ahead = 4 * line_size;

  Delivery* extend(std::uint32_t block);
  const Delivery* start_of(std::uint32_t chunk) const { return chunks_.data() + chunk * chunk_size; }
  std::uint32_t last_chunk(std::uint32_t block) const {
    return empty(block) ? no_chunk
                        : static_cast<std::uint32_t>((tails_[block] - 1 - chunks_.data()) / chunk_size);
  }

  // A queue is a list of aligned chunks, the unfinished one first, so its tail's bits show when that is full.
  LargeArray<Delivery> chunks_;
  std::vector<Delivery*> tails_;     // by block; null if its queue is empty
  std::vector<std::uint32_t> next_;  // by chunk used so far: the next in its queue, or the next free one
  std::uint32_t free_ = no_chunk;    // most recently used first, since that one is still in the cache
  std::size_t spare_chunks_ = 0;
};

}  // namespace spikemux::sim
