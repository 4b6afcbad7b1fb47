#include "exchange/tables/source_index.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "exchange/tables/parallel.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

constexpr std::uint64_t entries_per_bucket = 8;  // at most, on average; at least half as many
constexpr unsigned widest_bucket_bits = 8;
constexpr std::size_t longest_unsorted_bucket = 16;
constexpr std::size_t buckets_per_slice = 16384;  // so that a slice's entries stay in the cache

constexpr auto by_low_bits = [](const auto& a, const auto& b) { return a.low_bits < b.low_bits; };

}  // namespace

SourceIndex::SourceIndex(const RowTable& table, Workers& workers) {
  index_strips(table);
  index_listed(table, workers);
}

void SourceIndex::index_strips(const RowTable& table) {
  std::size_t blocks = 0;
  for (const Section& section : table.sections()) {
    if (section.strips > 0) blocks = std::max<std::size_t>(blocks, table.strip_blocks(section).back() + 1);
  }
  if (blocks == 0) return;

  blocks_.resize(blocks + 2);  // the last block stays empty, for all sources beyond
  for (const Section& section : table.sections()) {
    for (const std::uint32_t block : table.strip_blocks(section)) ++blocks_[block];
  }
  std::inclusive_scan(blocks_.begin(), blocks_.end(), blocks_.begin());
  strips_.resize(blocks_.back());
  for (std::uint32_t index = 0; index < table.sections().size(); ++index) {
    const Section& section = table.sections()[index];
    std::uint32_t row = section.first_row;
    for (const std::uint32_t block : table.strip_blocks(section)) {
      strips_[--blocks_[block]] = {row, index};
      row += strip_rows;
    }
  }
}

void SourceIndex::index_listed(const RowTable& table, Workers& workers) {
  std::uint64_t listed = 0;
  SourceId highest = 0;
  lowest_ = max_sources - 1;
  for (const Section& section : table.sections()) {
    if (section.listed == 0) continue;
    listed += section.listed;
    lowest_ = std::min(lowest_, table.listed_sources(section).front());
    highest = std::max(highest, table.listed_sources(section).back());
  }
  if (listed == 0) return;

  const std::uint64_t range = highest - lowest_ + 1;
  bucket_bits_ =
      std::min<unsigned>(std::bit_width(range * entries_per_bucket / 2 / listed), widest_bucket_bits);
  // The last bucket stays empty, for all sources outside the range.
  const std::size_t buckets = ((range - 1) >> bucket_bits_) + 2;
  buckets_ = LargeArray<std::uint32_t>(buckets + 1);
  buckets_[buckets] = static_cast<std::uint32_t>(listed);
  entries_ = LargeArray<Entry>(listed);
  for_each_index(workers, (buckets + buckets_per_slice - 1) / buckets_per_slice, [&](std::size_t slice) {
    fill_buckets(table, slice * buckets_per_slice, std::min(buckets, (slice + 1) * buckets_per_slice));
  });
}

void SourceIndex::fill_buckets(const RowTable& table, std::size_t first, std::size_t end) {
  const auto position_of = [&](std::span<const SourceId> sources, std::uint64_t bucket) {
    return std::lower_bound(sources.begin(), sources.end(), lowest_ + (bucket << bucket_bits_));
  };
  std::vector<std::span<const SourceId>> slices;
  std::uint32_t entries_before = 0;
  for (const Section& section : table.sections()) {
    const std::span<const SourceId> sources = table.listed_sources(section);
    slices.emplace_back(position_of(sources, first), position_of(sources, end));
    entries_before += slices.back().data() - sources.data();
    for (const SourceId source : slices.back()) ++buckets_[bucket_of(source)];
  }
  buckets_[first] += entries_before;
  std::inclusive_scan(&buckets_[first], &buckets_[end], &buckets_[first]);

  std::uint32_t bucket_end = buckets_[end - 1];
  for (std::size_t index = 0; index < slices.size(); ++index) {
    const Section& section = table.sections()[index];
    std::uint32_t row =
        section.first_listed_row() + (slices[index].data() - table.listed_sources(section).data());
    for (const SourceId source : slices[index]) {
      entries_[--buckets_[bucket_of(source)]] = {row++, static_cast<std::uint8_t>(source)};
    }
  }
  for (std::size_t bucket = end; bucket-- > first; bucket_end = buckets_[bucket]) {
    if (bucket_end - buckets_[bucket] <= longest_unsorted_bucket) continue;
    std::sort(entries_.data() + buckets_[bucket], entries_.data() + bucket_end, by_low_bits);
  }
}

std::size_t SourceIndex::bucket_of(SourceId source) const {
  return std::min<std::size_t>((source - lowest_) >> bucket_bits_, buckets_.size() - 2);
}

std::span<const SourceIndex::Entry> SourceIndex::candidates(SourceId source) const {
  const std::size_t bucket = bucket_of(source);
  const std::span<const Entry> all(entries_.data() + buckets_[bucket],
                                   entries_.data() + buckets_[bucket + 1]);
  if (all.size() <= longest_unsorted_bucket) return all;
  const auto range =
      std::equal_range(all.begin(), all.end(), Entry{0, static_cast<std::uint8_t>(source)}, by_low_bits);
  return {range.first, range.second};
}

// Each level of the index is fetched for all spikes before any of them goes on to the next.
template <class Found>
void SourceIndex::find_in_strips(std::span<const Spike> spikes, Found&& found) const {
  const auto block_of = [&](Spike spike) {
    return std::min<std::size_t>(spike.source / strip_rows, blocks_.size() - 2);
  };
  for (const Spike spike : spikes) prefetch(&blocks_[block_of(spike)]);
  for (const Spike spike : spikes) prefetch(strips_.data() + blocks_[block_of(spike)]);
  for (const Spike spike : spikes) {
    const std::size_t block = block_of(spike);
    for (std::uint32_t i = blocks_[block], end = blocks_[block + 1]; i < end; ++i) {
      found(spike, strips_[i].first_row + spike.source % strip_rows, strips_[i].section);
    }
  }
}

template <class Found>
void SourceIndex::find_listed(std::span<const Spike> spikes, const RowTable& table, Found&& found) const {
  for (const Spike spike : spikes) prefetch(&buckets_[bucket_of(spike.source)]);
  for (const Spike spike : spikes) {
    const std::size_t bucket = bucket_of(spike.source);
    prefetch(entries_.data() + buckets_[bucket]);
    prefetch(entries_.data() + buckets_[bucket + 1]);
  }
  for (const Spike spike : spikes) {
    for (const Entry entry : candidates(spike.source)) {
      if (entry.low_bits == static_cast<std::uint8_t>(spike.source))
        found(spike, entry.row, table.section_of(entry.row));
    }
  }
}

void SourceIndex::find(std::span<const Spike> spikes, const RowTable& table, std::uint16_t table_number,
                       std::vector<Hit>& hits) const {
  const auto found = [&](Spike spike, std::uint32_t row, std::uint32_t section) {
    Hit& hit = hits.emplace_back();
    hit = {spike, row, static_cast<std::uint16_t>(section), table_number};
  };
  if (!strips_.empty()) find_in_strips(spikes, found);
  if (entries_.size() > 0) find_listed(spikes, table, found);
}

std::size_t SourceIndex::bytes() const {
  return blocks_.size() * sizeof(std::uint32_t) + strips_.size() * sizeof(Strip) + buckets_.bytes() +
         entries_.bytes();
}

}  // namespace spikemux::tables
