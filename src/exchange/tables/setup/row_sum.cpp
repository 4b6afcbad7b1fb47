// Merging by comparisons would cost a wrong branch for every other row. So the rows are counted in a window
// of sources that fits the first-level cache, and bitmaps tell which of its cells to read.
#include "exchange/tables/setup/row_sum.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "spikemux/large_array.hpp"

namespace spikemux::tables {
namespace {

constexpr unsigned window_bits = 12;
constexpr std::uint32_t window_sources = 1U << window_bits;

class Window {
 public:
  void add(SourceId source, std::uint32_t count) {
    const std::uint32_t at = source % window_sources;
    counts_[at] += count;
    words_[at / 64] |= std::uint64_t{1} << at % 64;
    used_words_ |= std::uint64_t{1} << at / 64;
  }

  /// Empties the window, which begins at `first`.
  void move_to(PackedRows& rows, SourceId first) {
    std::array<std::uint16_t, window_sources> used;
    std::size_t size = 0;
    for (; used_words_ != 0; used_words_ &= used_words_ - 1) {
      const unsigned word = std::countr_zero(used_words_);
      for (std::uint64_t bits = std::exchange(words_[word], 0); bits != 0; bits &= bits - 1)
        used[size++] = static_cast<std::uint16_t>(word * 64 + std::countr_zero(bits));
    }
    PackedRows::Appender out(rows, size);
    for (const std::uint16_t at : std::span(used.data(), size))
      out.add(first + at, std::exchange(counts_[at], 0));
  }

 private:
  std::array<std::uint32_t, window_sources> counts_{};
  std::array<std::uint64_t, window_sources / 64> words_{};
  std::uint64_t used_words_ = 0;
};

/// A radix sort over only the bits in which the sources' windows differ. Returns whichever of the two
/// equally long spans holds the result.
std::span<const SourceId> sort_by_window(std::span<SourceId> sources, std::span<SourceId> spare) {
  if (sources.size() < 128) {
    std::ranges::sort(sources);
    return sources;
  }
  SourceId lowest = sources[0];
  SourceId highest = sources[0];
  for (const SourceId source : sources) {
    lowest = std::min(lowest, source);
    highest = std::max(highest, source);
  }
  lowest -= lowest % window_sources;
  const unsigned bits = std::bit_width((highest - lowest) >> window_bits);
  if (bits == 0) return sources;
  const unsigned passes = (bits + 10) / 11;
  const unsigned digit_bits = (bits + passes - 1) / passes;
  std::vector<std::size_t> next;
  for (unsigned shift = window_bits; shift < window_bits + bits; shift += digit_bits) {
    const auto digit = [=](SourceId source) { return (source - lowest) >> shift & ~(~0U << digit_bits); };
    next.assign(std::size_t{1} << digit_bits, 0);
    for (const SourceId source : sources) ++next[digit(source)];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
    for (const SourceId source : sources) spare[next[digit(source)]++] = source;
    std::swap(sources, spare);
  }
  return sources;
}

}  // namespace

PackedRows sum_rows(std::span<const PackedRows* const> lists, std::span<SourceId> unsorted) {
  LargeArray<SourceId> spare(unsorted.size(), RaggedEnd::thrifty);
  const std::span<const SourceId> singles = sort_by_window(unsorted, spare);
  auto single = singles.begin();
  std::vector<PackedRows::Cursor> cursors;
  for (const PackedRows* list : lists) {
    if (list->size() > 0) cursors.emplace_back(list->bytes(), 0, 0);
  }

  PackedRows sum;
  Window window;
  for (std::uint64_t first = 0; first < max_sources;) {
    const std::uint64_t end = first + window_sources;
    for (; single != singles.end() && *single < end; ++single) window.add(*single, 1);
    std::uint64_t next = single != singles.end() ? *single : max_sources;
    for (PackedRows::Cursor& cursor : cursors) {
      cursor.visit_below(end, [&](const Row& row) { window.add(row.source, row.count); });
      if (cursor.is_below(next)) next = cursor.row().source;
    }
    window.move_to(sum, static_cast<SourceId>(first));
    first = next - next % window_sources;
  }
  sum.finish();
  return sum;
}

}  // namespace spikemux::tables
