// Leads from a source to its packed rows in one table, of whatever types.
//
// It has a record for each row, by ascending source, so one cache miss brings all rows of a spike. A
// directory tells where a source's records lie.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "exchange/tables/delivery/batcher.hpp"
#include "exchange/tables/lookup/directories.hpp"
#include "exchange/tables/lookup/row_record.hpp"
#include "exchange/tables/lookup/row_table.hpp"
#include "exchange/tables/lookup/type_range.hpp"

namespace spikemux::tables {

class SparseIndex {
 public:
  static constexpr std::size_t most_spikes = 512;

  SparseIndex() = default;
  /// The table is numbered.
  SparseIndex(const RowTable& table, Workers& workers);

  /// Adds the rows that at most `most_spikes` spikes reach, in the spikes' order.
  void find(std::span<const Spike> spikes, TypeRange types, Batcher& batcher) const;
  std::size_t bytes() const { return by_keys_.bytes() + by_bits_.bytes() + records_.bytes(); }
  /// For so many rows among `range` consecutive sources.
  static double bytes_for(double rows, double range, bool one_row_each, const RowRecord& largest);

 private:
  /// The rows of one type that are still to be filed.
  struct Unfiled {
    SynapseType type = 0;
    PackedRows::Cursor cursor{{}, 0, 0};
  };
  /// What one worker files.
  struct Share {
    std::uint64_t first_source = 0;
    std::uint64_t end_source = 0;
    std::vector<Unfiled> types;
    std::atomic<std::uint32_t> first_record = 0;
  };

  static std::vector<Share> share_out(const RowTable& table, SourceId lowest, std::uint64_t range,
                                      Workers& workers);
  /// Returns whether `by_bits_` could be filled.
  bool fill(Share& share, std::uint64_t sources_per_slice);

  KeyDirectory by_keys_;  // only one of the two is kept
  BitDirectory by_bits_;
  RowRecordFormat format_;
  LargeArray<std::byte> records_;
};

}  // namespace spikemux::tables
