// Asks memory for cache lines a few at a time, from inside loops that compute something else.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// A core has room for only some dozen requests, and waits when it makes more. So memory and arithmetic
/// overlap only if the requests are spread over the work.
class LinePrefetcher {
 public:
  /// Fetches the next line, if there is one. A loop takes a copy, which stays in registers.
  class Cursor {
   public:
    void step() {
      if (next_ != end_) prefetch(reinterpret_cast<const void*>(*next_++));
    }

   private:
    friend LinePrefetcher;
    const std::uintptr_t* next_ = nullptr;
    const std::uintptr_t* end_ = nullptr;
  };

  Cursor cursor;

  /// Forgets the lines that were fetched, and makes room for so many more.
  void reserve(std::size_t lines) {
    const std::size_t left = waiting();
    std::copy(cursor.next_, cursor.end_, lines_.begin());
    lines_.resize(std::max(lines_.size(), left + lines + at_once));
    cursor.next_ = lines_.data();
    cursor.end_ = lines_.data() + left;
  }
  /// The most lines that so many ranges, of so many bytes in all, touch.
  static std::size_t most_lines(std::size_t ranges, std::size_t bytes) { return bytes / line + 2 * ranges; }

  /// Lists the lines of a range that is not empty.
  void add(const void* start, std::size_t bytes) {
    const auto first = reinterpret_cast<std::uintptr_t>(start);
    const std::size_t count = (first + bytes - 1) / line - first / line + 1;
    std::uintptr_t* out = lines_.data() + (cursor.end_ - lines_.data());
    for (std::size_t i = 0; i < count; i += at_once) {
      for (std::size_t j = i; j < i + at_once; ++j) out[j] = first + j * line;
    }
    cursor.end_ += count;
  }

  std::size_t waiting() const { return cursor.end_ - cursor.next_; }
  /// Fetches lines now, until only so many are waiting.
  void leave(std::size_t lines) {
    Cursor local = cursor;
    for (std::size_t left = waiting(); left > lines; --left) local.step();
    cursor = local;
  }

 private:
  static constexpr std::uintptr_t line = 64;
  /// add() writes so many addresses whether or not they are needed, so short rows take no unpredictable
  /// branch.
  static constexpr std::size_t at_once = 8;

  std::vector<std::uintptr_t> lines_;
};

}  // namespace spikemux::sim
