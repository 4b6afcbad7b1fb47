// Leads from a source to its packed rows in one table, of whatever types.
//
// It has a record for each row, by ascending source, so one cache miss brings all rows of a spike. A
// directory tells where a source's records lie.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/delivery/batcher.hpp"
#include "exchange/tables/lookup/directories.hpp"
#include "exchange/tables/lookup/row_record.hpp"
#include "exchange/tables/lookup/row_table.hpp"

namespace spikemux::tables {

class SparseIndex {
 public:
  static constexpr std::size_t most_spikes = 512;

  SparseIndex() = default;
  /// The table is numbered.
  SparseIndex(const RowTable& table, Workers& workers);

  /// Adds the rows that at most `most_spikes` spikes reach, in the spikes' order.
  void find(std::span<const Spike> spikes, Batcher& batcher) const;
  std::size_t bytes() const { return by_keys_.bytes() + by_bits_.bytes() + records_.bytes(); }
  /// For so many rows among `range` consecutive sources.
  static double bytes_for(double rows, double range, bool one_row_each, const RowRecord& largest);

 private:
  /// Returns whether `by_bits_` could be filled.
  bool fill(const RowTable& table, std::uint64_t first_source, std::uint64_t end_source);

  KeyDirectory by_keys_;  // only one of the two is kept
  BitDirectory by_bits_;
  RowRecordFormat format_;
  LargeArray<std::byte> records_;
};

}  // namespace spikemux::tables
