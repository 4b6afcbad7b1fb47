#include "exchange/tables/setup/cursors.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "exchange/tables/lookup/bit_string.hpp"
#include "exchange/tables/setup/cells.hpp"

namespace spikemux::tables {
namespace {

constexpr unsigned group_bits_of_word = 5;

/// A word's worth of sources if that has a row or more on average, and else enough for two to four rows.
unsigned group_bits_for(double rows, double range) {
  const auto gap = static_cast<std::uint64_t>(range / rows);
  return gap < 1U << group_bits_of_word ? group_bits_of_word : std::bit_width(gap) + 1;
}

}  // namespace

Cursors::Cursors(Tally& counted) : cells_(counted.release_array()), lowest_(counted.lowest()) {
  if (cells_.size() > 0) return;
  cells_ = LargeArray<std::uint32_t>(counted.size() + 1, RaggedEnd::small_pages);
  group_bits_ = group_bits_for(static_cast<double>(counted.size()), static_cast<double>(counted.range()));
  // One group more than the sources need stays empty, for all that lie outside their range.
  groups_ = LargeArray<Group>(((counted.range() - 1) >> group_bits_) + 3, RaggedEnd::small_pages);
  if (group_bits_ == group_bits_of_word) {
    counted.for_each([groups = groups_.data(), lowest = lowest_](SourceId source, std::uint32_t) {
      groups[(source - lowest) / 32].bits |= 1U << (source - lowest) % 32;
    });
    for (Group& group : groups_) group.first_cell = count_bits(group.bits);
  } else {
    sources_ = LargeArray<SourceId>(counted.size() + 1, RaggedEnd::small_pages);
    counted.for_each([this, nth = std::size_t{0}](SourceId source, std::uint32_t) mutable {
      sources_[nth++] = source;
      ++groups_[group_of(source)].first_cell;
    });
    sources_[counted.size()] = max_sources;
  }
  std::uint32_t cells = 0;
  for (Group& group : groups_) cells += std::exchange(group.first_cell, cells);
}

std::size_t Cursors::group_of(SourceId source) const {
  return std::min<std::size_t>(std::uint64_t{source - lowest_} >> group_bits_, groups_.size() - 2);
}

void Cursors::find_by_bits(std::span<const SourceId> sources, std::uint32_t* places) const {
  const std::uint32_t none = no_cell();
  for (const SourceId source : sources) {
    const Group group = groups_[group_of(source)];
    const std::uint32_t bit = 1U << (source - lowest_) % 32;
    *places++ = (group.bits & bit) != 0 ? group.first_cell + count_bits(group.bits & (bit - 1)) : none;
  }
}

void Cursors::find_by_search(std::span<const SourceId> sources, std::uint32_t* places) const {
  const std::uint32_t none = no_cell();
  for (const SourceId source : sources) prefetch(&sources_[groups_[group_of(source)].first_cell]);
  for (const SourceId source : sources) {
    const Group* group = &groups_[group_of(source)];
    std::uint32_t first = group[0].first_cell;
    for (std::uint32_t length = group[1].first_cell - first; length > 1; length -= length / 2)
      first += sources_[first + length / 2] <= source ? length / 2 : 0;
    *places++ = sources_[first] == source ? first : none;
  }
}

void Cursors::take(std::span<const SourceId> sources, std::span<std::uint64_t> values, bool shared) {
  if (is_by_source()) {
    return raise_cells(cells_.data(), sources, shared,
                       [&](std::size_t i, std::uint32_t value) { values[i] = value; });
  }
  std::array<std::uint32_t, 512> places;
  while (!sources.empty()) {
    const std::span<const SourceId> part = sources.first(std::min(sources.size(), places.size()));
    for (const SourceId source : part) prefetch(&groups_[group_of(source)]);
    sources_.size() > 0 ? find_by_search(part, places.data()) : find_by_bits(part, places.data());
    raise_cells(cells_.data(), {places.data(), part.size()}, shared,
                [&, none = no_cell()](std::size_t i, std::uint32_t value) {
                  values[i] = places[i] != none ? value : 0;
                });
    sources = sources.subspan(part.size());
    values = values.subspan(part.size());
  }
}

double Cursors::bytes_for(double rows, double range) {
  if (rows < 1) return 0;
  const unsigned group_bits = group_bits_for(rows, range);
  return rows * sizeof(std::uint32_t) * (group_bits == group_bits_of_word ? 1 : 2) +
         range / static_cast<double>(std::uint64_t{1} << group_bits) * sizeof(Group);
}

}  // namespace spikemux::tables
