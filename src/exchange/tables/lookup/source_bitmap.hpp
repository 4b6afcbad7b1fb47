// Sets of sources, one bit each.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "spikemux/large_array.hpp"
#include "spikemux/types.hpp"

namespace spikemux::tables {

class SourceBitmap {
 public:
  SourceBitmap() = default;
  explicit SourceBitmap(std::uint64_t sources) : words_((sources + 63) / 64) {}

  bool contains(SourceId source) const { return (words_[source / 64] & bit_of(source)) != 0; }
  void insert(SourceId source) { words_[source / 64] |= bit_of(source); }

  /// Like insert, while other workers do the same.
  void insert_shared(SourceId source) {
    const std::atomic_ref word(words_[source / 64]);
    if ((word.load(std::memory_order_relaxed) & bit_of(source)) == 0) {
      word.fetch_or(bit_of(source), std::memory_order_relaxed);
    }
  }

  std::span<std::uint64_t> words() { return {words_.data(), words_.size()}; }
  std::span<const std::uint64_t> words() const { return {words_.data(), words_.size()}; }

  std::uint64_t size() const {
    std::uint64_t members = 0;
    for (const std::uint64_t word : words_) members += std::popcount(word);
    return members;
  }

 private:
  static std::uint64_t bit_of(SourceId source) { return std::uint64_t{1} << (source % 64); }

  LargeArray<std::uint64_t> words_;
};

}  // namespace spikemux::tables
