// The ranks that one target has drawn so far.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace spikemux::sim {

class RankSet {
 public:
  /// Empties it for up to `count` ranks below `pool`, in time proportional to `count`.
  void reset(std::uint32_t count, std::uint32_t pool) {
    const std::size_t hash_slots = std::bit_ceil(std::size_t{8} * count);
    const std::size_t bitmap_words = pool / 32 + 1;
    is_bitmap_ = bitmap_words <= 2 * hash_slots;
    words_.assign(is_bitmap_ ? bitmap_words : hash_slots, 0);
  }

  /// False if it was there already.
  bool insert(std::uint32_t rank) {
    if (is_bitmap_) {
      const std::uint32_t before = words_[rank / 32];
      words_[rank / 32] = before | 1U << rank % 32;
      return words_[rank / 32] != before;
    }
    // Ranks are random, so they are their own hash.
    const std::size_t mask = words_.size() - 1;
    for (std::size_t slot = rank & mask; words_[slot] != rank + 1; slot = (slot + 1) & mask) {
      if (words_[slot] == 0) {
        words_[slot] = rank + 1;
        return true;
      }
    }
    return false;
  }

 private:
  std::vector<std::uint32_t> words_;
  bool is_bitmap_ = false;
};

}  // namespace spikemux::sim
