#include "exchange/tables/lookup/sparse_index.hpp"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

/// So that a slice's records stay in the cache while they are filled in.
constexpr std::uint64_t sources_per_slice = 16 * directory_step;

bool bits_pay(double rows, double range) {
  constexpr double most_bytes_per_row = 4;
  return BitDirectory::bytes_for(range) <= most_bytes_per_row * rows;
}

}  // namespace

SparseIndex::SparseIndex(const RowTable& table, Workers& workers) {
  std::uint64_t rows = 0;
  SourceId highest = 0;
  RowRecord largest;
  SourceId lowest = max_sources - 1;
  for (const Section& section : table.sections()) {
    if (section.packed == 0) continue;
    const PackedRows& packed = table.packed_rows(section);
    rows += section.packed;
    lowest = std::min<SourceId>(lowest,
                                table.packed_cursor(section).row().source / directory_step * directory_step);
    highest = std::max(highest, packed.highest_source());
    largest = {std::max(largest.first, section.first_slot + section.slots - 1),
               std::max(largest.id, section.first_id + section.rows() - 1),
               std::max(largest.count, packed.longest_row()), section.type};
  }
  if (rows == 0) return;

  const std::uint64_t range = (highest - lowest) / directory_step * directory_step + directory_step;
  by_keys_ = KeyDirectory(lowest, range, rows);
  if (bits_pay(static_cast<double>(rows), static_cast<double>(range))) by_bits_ = BitDirectory(lowest, range);
  format_ = RowRecordFormat(largest);
  records_ =
      LargeArray<std::byte>(rows * format_.bytes() + RowRecordFormat::overread_bytes, RaggedEnd::thrifty);

  const auto boundary = [&](Worker worker) {
    return lowest + range / directory_step * worker / workers.size() * directory_step;
  };
  std::atomic<bool> has_bits = true;
  workers.run([&](Worker worker) {
    if (!fill(table, boundary(worker), boundary(worker + 1))) has_bits = false;
  });
  if (has_bits) {
    by_keys_ = {};
  } else {
    by_bits_ = {};
  }
}

/// A counting sort by source, slice by slice.
bool SparseIndex::fill(const RowTable& table, std::uint64_t first_source, std::uint64_t end_source) {
  std::vector<std::pair<SynapseType, PackedRows::Cursor>> cursors;
  std::uint32_t filled = 0;
  for (const Section& section : table.sections()) {
    if (section.packed == 0) continue;
    PackedRows::Cursor cursor = table.packed_cursor(section);
    for (; cursor.is_below(first_source); cursor.advance()) ++filled;
    cursors.emplace_back(section.type, cursor);
  }

  bool has_bits = by_bits_.bytes() > 0;
  std::vector<std::uint32_t> next;  // by source in the slice: the place of its next record
  std::vector<std::pair<SourceId, RowRecord>> rows;
  for (std::uint64_t first = first_source; first < end_source; first += sources_per_slice) {
    const std::uint64_t end = std::min(first + sources_per_slice, end_source);
    next.assign(end - first + 1, 0);
    rows.clear();
    for (auto& [type, cursor] : cursors) {
      for (; cursor.is_below(end); cursor.advance()) {
        const Row& row = cursor.row();
        rows.emplace_back(row.source, RowRecord{row.first, row.id, row.count, type});
        ++next[row.source - first];
      }
    }
    std::exclusive_scan(next.begin(), next.end(), next.begin(), filled);
    filled = next.back();
    by_keys_.fill(static_cast<SourceId>(first), next);
    has_bits = has_bits && by_bits_.fill(static_cast<SourceId>(first), next);
    for (const auto& [source, record] : rows) {
      format_.write(record, &records_[next[source - first]++ * format_.bytes()]);
    }
  }
  return has_bits;
}

void SparseIndex::find(std::span<const Spike> spikes, Batcher& batcher) const {
  if (records_.size() == 0) return;
  std::array<Match, most_spikes> room;
  const std::span<const Match> matches =
      by_bits_.bytes() > 0 ? by_bits_.find(spikes, room.data()) : by_keys_.find(spikes, room.data());

  const RowRecordFormat format = format_;  // a copy that the stores below cannot alias
  const std::byte* records = records_.data();
  std::size_t rows = 0;
  for (const Match& match : matches) {
    prefetch(records + match.first * format.bytes());
    prefetch(records + match.end * format.bytes() + RowRecordFormat::overread_bytes - 1);
    rows += match.end - match.first;
  }
  Batcher::Appender out(batcher, rows);
  for (const Match& match : matches) {
    for (std::size_t at = match.first; at < match.end; ++at) {
      const RowRecord record = format.read(records + at * format.bytes());
      out.add(record.type, {record.first, record.count, record.id, match.source}, match.step);
    }
  }
}

double SparseIndex::bytes_for(double rows, double range, bool one_row_each, const RowRecord& largest) {
  if (rows <= 0) return 0;
  const double directory_bytes = one_row_each && bits_pay(rows, range) ? BitDirectory::bytes_for(range)
                                                                       : KeyDirectory::bytes_for(range, rows);
  return directory_bytes + rows * static_cast<double>(RowRecordFormat(largest).bytes());
}

}  // namespace spikemux::tables
