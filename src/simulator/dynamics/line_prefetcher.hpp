// Asks memory for cache lines a few at a time, from between loops that compute something else.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// A core has room for only some dozen requests, and waits when it makes more. So memory and arithmetic
/// overlap only if the requests are spread over the work.
class LinePrefetcher {
 public:
  /// Lists the lines of a range that is not empty.
  void add(const void* start, std::size_t bytes) {
    const auto first = reinterpret_cast<std::uintptr_t>(start);
    const std::size_t count = (first + bytes - 1) / line_bytes - first / line_bytes + 1;
    const std::size_t end = std::exchange(end_, end_ + count);
    if (end_ + at_once > lines_.size()) lines_.resize(2 * end_ + at_once);
    std::uintptr_t* out = &lines_[end];
    std::uintptr_t address = first;
    for (const std::uintptr_t* last = out + count; out < last;
         out += at_once, address += at_once * line_bytes) {
      for (std::size_t i = 0; i < at_once; ++i) out[i] = address + i * line_bytes;
    }
  }
  /// How many lines were ever listed.
  std::uint64_t listed() const { return dropped_ + end_; }

  /// Fetches so many more lines, as far as they are listed.
  void fetch(std::size_t lines) {
    const std::size_t first = std::exchange(next_, std::min(end_, next_ + lines));
    for (const std::uintptr_t address : std::span(lines_).subspan(first, next_ - first))
      prefetch(reinterpret_cast<const void*>(address));
  }
  /// Fetches what is missing of the first so many lines that were ever listed.
  void fetch_until(std::uint64_t lines) { fetch(lines - std::min(lines, dropped_ + next_)); }

  /// Keeps the list short.
  void drop_fetched() {
    std::shift_left(lines_.data(), lines_.data() + end_, static_cast<std::ptrdiff_t>(next_));
    dropped_ += next_;
    end_ -= std::exchange(next_, 0);
  }

 private:
  /// add() writes so many addresses whether or not they are needed, so short rows take no unpredictable
  /// branch.
  static constexpr std::size_t at_once = 8;

  std::vector<std::uintptr_t> lines_;
  std::uint64_t dropped_ = 0;
  std::size_t next_ = 0;
  std::size_t end_ = 0;
};

}  // namespace spikemux::sim
