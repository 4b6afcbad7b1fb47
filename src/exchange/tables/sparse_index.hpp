// Leads from a source to its packed rows in one table, of whatever types.
//
// It has a record for each row, by ascending source, so one cache miss brings all rows of a spike. The
// records of a bucket of consecutive sources are told apart by a key: the low byte of the source. Buckets and
// keys are small enough to stay in the cache, and a source without rows needs nothing else.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/batcher.hpp"
#include "exchange/tables/row_record.hpp"
#include "exchange/tables/row_table.hpp"

namespace spikemux::tables {

class SparseIndex {
 public:
  static constexpr std::size_t most_spikes = 512;

  SparseIndex() = default;
  /// The table is numbered.
  SparseIndex(const RowTable& table, Workers& workers);

  /// Adds the rows that at most `most_spikes` spikes reach, in the spikes' order.
  void find(std::span<const Spike> spikes, Batcher& batcher) const;
  std::size_t bytes() const { return buckets_.bytes() + keys_.bytes() + records_.bytes(); }
  /// For so many rows among `range` consecutive sources.
  static double bytes_for(double rows, double range, const RowRecord& largest);

 private:
  /// The records from `first` up to `end`.
  struct Run {
    std::uint32_t first;
    std::uint32_t end;
  };

  void fill(const RowTable& table, std::uint64_t first_source, std::uint64_t end_source);
  std::size_t bucket_of(SourceId source) const;
  Run run_of(SourceId source) const;
  Run search(Run bucket, std::uint8_t key) const;

  SourceId lowest_ = 0;  // a multiple of 256
  unsigned bucket_bits_ = 0;
  LargeArray<std::uint32_t> buckets_;  // where the records of the sources from lowest_ + (i << bits) on begin
  LargeArray<std::uint8_t> keys_;      // none if every source has a bucket of its own
  RecordFormat format_;
  LargeArray<std::byte> records_;
};

}  // namespace spikemux::tables
