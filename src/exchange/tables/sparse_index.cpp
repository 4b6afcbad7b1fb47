#include "exchange/tables/sparse_index.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

constexpr std::uint64_t key_values = 256;
constexpr std::uint32_t keys_per_word = 8;
/// At most, on average. Few buckets then hold more keys than a word.
constexpr double rows_per_bucket = 3.5;
/// So that a slice's records stay in the cache while they are filled in.
constexpr std::uint64_t sources_per_slice = 16 * key_values;

unsigned bucket_bits_for(double rows, double range) {
  const double sources = std::clamp<double>(range * rows_per_bucket / rows, 1, key_values);
  return std::bit_width(static_cast<unsigned>(sources)) - 1;
}

/// Has the top bit set in each of the first `length` bytes of `word` that equals `key`.
std::uint64_t equal_bytes(std::uint64_t word, std::uint8_t key, std::uint32_t length) {
  constexpr std::uint64_t ones = 0x0101010101010101;
  constexpr std::uint64_t low_bits = 0x7f * ones;
  const std::uint64_t difference = word ^ (key * ones);
  const std::uint64_t beyond = ~std::uint64_t{0} << 4 * length << 4 * length;
  return ~(((difference & low_bits) + low_bits) | difference | low_bits | beyond);
}

}  // namespace

SparseIndex::SparseIndex(const RowTable& table, Workers& workers) {
  std::uint64_t rows = 0;
  SourceId highest = 0;
  RowRecord largest;
  lowest_ = max_sources - 1;
  for (const Section& section : table.sections()) {
    if (section.packed == 0) continue;
    const PackedRows& packed = table.packed_rows(section);
    rows += section.packed;
    lowest_ =
        std::min<SourceId>(lowest_, table.packed_cursor(section).row().source / key_values * key_values);
    highest = std::max(highest, packed.highest_source());
    largest = {std::max(largest.first, section.first_slot + section.slots - 1),
               std::max(largest.id, section.first_id + section.rows() - 1),
               std::max(largest.count, packed.longest_row()), section.type};
  }
  if (rows == 0) return;

  const std::uint64_t range = (highest - lowest_) / key_values * key_values + key_values;
  bucket_bits_ = bucket_bits_for(static_cast<double>(rows), static_cast<double>(range));
  // One bucket more stays empty, for all sources outside the range.
  const std::size_t buckets = range >> bucket_bits_;
  buckets_ = LargeArray<std::uint32_t>(buckets + 2, RaggedEnd::small_pages);
  buckets_[buckets] = buckets_[buckets + 1] = static_cast<std::uint32_t>(rows);
  if (bucket_bits_ > 0) keys_ = LargeArray<std::uint8_t>(rows + keys_per_word, RaggedEnd::small_pages);
  format_ = RecordFormat(largest);
  records_ =
      LargeArray<std::byte>(rows * format_.bytes() + RecordFormat::overread_bytes, RaggedEnd::small_pages);

  const auto boundary = [&](Worker worker) {
    return lowest_ + range / key_values * worker / workers.size() * key_values;
  };
  workers.run([&](Worker worker) { fill(table, boundary(worker), boundary(worker + 1)); });
}

/// A counting sort by source, slice by slice.
void SparseIndex::fill(const RowTable& table, std::uint64_t first_source, std::uint64_t end_source) {
  std::vector<std::pair<SynapseType, PackedRows::Cursor>> cursors;
  std::uint32_t filled = 0;
  for (const Section& section : table.sections()) {
    if (section.packed == 0) continue;
    PackedRows::Cursor cursor = table.packed_cursor(section);
    for (; cursor.is_below(first_source); cursor.advance()) ++filled;
    cursors.emplace_back(section.type, cursor);
  }

  std::vector<std::uint32_t> next;  // by source in the slice: the place of its next record
  std::vector<std::pair<SourceId, RowRecord>> rows;
  for (std::uint64_t first = first_source; first < end_source; first += sources_per_slice) {
    next.assign(std::min(sources_per_slice, end_source - first), 0);
    rows.clear();
    for (auto& [type, cursor] : cursors) {
      for (; cursor.is_below(first + next.size()); cursor.advance()) {
        const Row& row = cursor.row();
        rows.emplace_back(row.source, RowRecord{row.first, row.id, row.count, type});
        ++next[row.source - first];
      }
    }
    std::exclusive_scan(next.begin(), next.end(), next.begin(), filled);
    filled += static_cast<std::uint32_t>(rows.size());
    for (std::size_t i = 0; i < next.size(); i += 1U << bucket_bits_)
      buckets_[bucket_of(first + i)] = next[i];
    for (const auto& [source, record] : rows) {
      const std::size_t at = next[source - first]++;
      if (bucket_bits_ > 0) keys_[at] = static_cast<std::uint8_t>(source);
      format_.write(record, &records_[at * format_.bytes()]);
    }
  }
}

inline std::size_t SparseIndex::bucket_of(SourceId source) const {
  return std::min<std::size_t>((source - lowest_) >> bucket_bits_, buckets_.size() - 2);
}

/// Compares a bucket's keys all at once: a branch for each would be mispredicted for every spike.
inline SparseIndex::Run SparseIndex::run_of(SourceId source) const {
  const std::size_t index = bucket_of(source);
  const Run bucket{buckets_[index], buckets_[index + 1]};
  if (bucket_bits_ == 0) return bucket;
  const auto key = static_cast<std::uint8_t>(source);
  if (bucket.end - bucket.first > keys_per_word) [[unlikely]] {
    return search(bucket, key);
  }
  std::uint64_t keys = 0;
  std::memcpy(&keys, &keys_[bucket.first], sizeof keys);
  const std::uint64_t equal = equal_bytes(keys, key, bucket.end - bucket.first);
  // If none is equal, the run ends before it begins.
  const auto below = static_cast<std::uint32_t>(std::countr_zero(equal | std::uint64_t{1} << 63)) / 8;
  const auto through = static_cast<std::uint32_t>(std::bit_width(equal | 1)) / 8;
  return {bucket.first + below, bucket.first + through};
}

SparseIndex::Run SparseIndex::search(Run bucket, std::uint8_t key) const {
  const auto found = std::equal_range(&keys_[bucket.first], &keys_[bucket.end], key);
  return {static_cast<std::uint32_t>(found.first - keys_.data()),
          static_cast<std::uint32_t>(found.second - keys_.data())};
}

// Each level is fetched for all spikes before any of them goes on to the next.
void SparseIndex::find(std::span<const Spike> spikes, Batcher& batcher) const {
  if (records_.size() == 0) return;
  struct Match {
    Run run;
    std::uint32_t spike;
  };
  std::array<Match, most_spikes> matches;
  std::size_t matched = 0;
  if (bucket_bits_ > 0) {
    for (const Spike spike : spikes) prefetch(&keys_[buckets_[bucket_of(spike.source)]]);
  }
  for (std::uint32_t i = 0; i < spikes.size(); ++i) {
    const Run run = run_of(spikes[i].source);
    matches[matched] = {run, i};
    matched += run.first < run.end ? 1 : 0;
  }

  const RecordFormat format = format_;  // a copy that the stores below cannot alias
  const std::byte* records = records_.data();
  for (const Match& match : std::span(matches).first(matched)) {
    prefetch(records + match.run.first * format.bytes());
    prefetch(records + match.run.end * format.bytes() + RecordFormat::overread_bytes - 1);
  }
  for (const Match& match : std::span(matches).first(matched)) {
    const Spike spike = spikes[match.spike];
    for (std::size_t at = match.run.first; at < match.run.end; ++at) {
      const RowRecord record = format.read(records + at * format.bytes());
      batcher.add(record.type, {record.first, record.count, record.id, spike.source}, spike.step);
    }
  }
}

double SparseIndex::bytes_for(double rows, double range, const RowRecord& largest) {
  if (rows <= 0) return 0;
  const unsigned bucket_bits = bucket_bits_for(rows, range);
  return range / (1U << bucket_bits) * sizeof(std::uint32_t) +
         rows * static_cast<double>(RecordFormat(largest).bytes() + (bucket_bits > 0 ? 1 : 0));
}

}  // namespace spikemux::tables
