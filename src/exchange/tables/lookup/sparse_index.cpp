#include "exchange/tables/lookup/sparse_index.hpp"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "exchange/tables/setup/parallel.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

/// So that a slice's records stay in the cache while they are filled in.
std::uint64_t sources_per_slice(std::uint64_t rows, std::uint64_t range) {
  constexpr std::uint64_t rows_per_slice = 32768;
  return std::clamp<std::uint64_t>(range / directory_step * rows_per_slice / rows, 1, 16) * directory_step;
}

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
    lowest = std::min<SourceId>(lowest, packed.lowest_source() / directory_step * directory_step);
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

  std::vector<Share> shares = share_out(table, lowest, range, workers);
  std::atomic<bool> has_bits = true;
  workers.run([&](Worker worker) {
    if (!fill(shares[worker], sources_per_slice(rows, range))) has_bits = false;
  });
  if (has_bits) {
    by_keys_ = {};
  } else {
    by_bits_ = {};
  }
}

/// Packed rows can only be read in order, so one pass over each type finds where all shares begin.
std::vector<SparseIndex::Share> SparseIndex::share_out(const RowTable& table, SourceId lowest,
                                                       std::uint64_t range, Workers& workers) {
  const std::span<const Section> sections = table.sections();
  std::vector<Share> shares(workers.size());
  const auto boundary = [&](std::size_t share) {
    return lowest + range / directory_step * share / shares.size() * directory_step;
  };
  for (std::size_t i = 0; i < shares.size(); ++i) {
    shares[i].first_source = boundary(i);
    shares[i].end_source = boundary(i + 1);
    shares[i].types.resize(sections.size());
  }
  for_each_index(workers, sections.size(), [&](std::size_t index) {
    PackedRows::Cursor cursor = table.packed_cursor(sections[index]);
    std::uint32_t before = 0;
    for (Share& share : shares) {
      cursor.visit_below(share.first_source, [&](const Row&) { ++before; });
      share.types[index] = {sections[index].type, cursor};
      share.first_record += before;
    }
  });
  return shares;
}

/// A counting sort by source, slice by slice.
bool SparseIndex::fill(Share& share, std::uint64_t sources_per_slice) {
  std::erase_if(share.types, [&](const Unfiled& type) { return !type.cursor.is_below(share.end_source); });
  bool has_bits = by_bits_.bytes() > 0;
  std::uint32_t filled = share.first_record;
  std::vector<std::uint32_t> next;  // by source in the slice: the place of its next record
  for (std::uint64_t first = share.first_source; first < share.end_source; first += sources_per_slice) {
    const std::uint64_t end = std::min(first + sources_per_slice, share.end_source);
    next.assign(end - first + 1, 0);
    for (Unfiled copy : share.types)
      copy.cursor.visit_below(end, [&](const Row& row) { ++next[row.source - first]; });
    std::exclusive_scan(next.begin(), next.end(), next.begin(), filled);
    filled = next.back();
    by_keys_.fill(static_cast<SourceId>(first), next);
    has_bits = has_bits && by_bits_.fill(static_cast<SourceId>(first), next);
    const auto file = [first, format = format_, records = records_.data(), places = next.data()](
                          SynapseType type, const Row& row) {
      format.write({row.first, row.id, row.count, type},
                   records + places[row.source - first]++ * format.bytes());
    };
    for (Unfiled& each : share.types)
      each.cursor.visit_below(end, [&, type = each.type](const Row& row) { file(type, row); });
  }
  return has_bits;
}

void SparseIndex::find(std::span<const Spike> spikes, TypeRange types, Batcher& batcher) const {
  if (records_.size() == 0) return;
  std::array<Match, most_spikes> room;
  const std::span<const Match> matches =
      by_bits_.bytes() > 0 ? by_bits_.find(spikes, room.data()) : by_keys_.find(spikes, room.data());

  const RowRecordFormat format = format_;  // a copy that the stores below cannot alias
  const std::byte* records = records_.data();
  if (!types.is_all()) {
    for (Match& match : std::span(room.data(), matches.size())) {
      types.narrow(match.first, match.end,
                   [&](std::size_t at) { return format.read(records + at * format.bytes()).type; });
    }
  }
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
