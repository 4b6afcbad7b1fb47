// Leads from a source to its rows in one table, of whatever types, in a time that follows the rows found.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/row_table.hpp"

namespace spikemux::tables {

/// A spike has reached a row, which may still turn out to be empty.
struct Hit {
  Spike spike;
  std::uint32_t row = 0;
  std::uint16_t section = 0;
  std::uint16_t table = 0;
};

class SourceIndex {
 public:
  SourceIndex() = default;
  SourceIndex(const RowTable& table, Workers& workers);

  /// Appends the hits of a few dozen spikes. Those of one row keep their order.
  void find(std::span<const Spike> spikes, const RowTable& table, std::uint16_t table_number,
            std::vector<Hit>& hits) const;

  std::size_t bytes() const;

 private:
  struct Strip {
    std::uint32_t first_row;
    std::uint32_t section;
  };
  struct __attribute__((packed)) Entry {
    std::uint32_t row;
    std::uint8_t low_bits;  ///< Of the source: they tell the sources of a bucket apart.
  };

  void index_strips(const RowTable& table);
  void index_listed(const RowTable& table, Workers& workers);
  void fill_buckets(const RowTable& table, std::size_t first, std::size_t end);
  std::size_t bucket_of(SourceId source) const;
  std::span<const Entry> candidates(SourceId source) const;
  template <class Found>
  void find_in_strips(std::span<const Spike> spikes, Found&& found) const;
  template <class Found>
  void find_listed(std::span<const Spike> spikes, const RowTable& table, Found&& found) const;

  // The strips of block b, of all types, are strips_[blocks_[b]] up to strips_[blocks_[b + 1]].
  std::vector<std::uint32_t> blocks_;
  std::vector<Strip> strips_;

  // Likewise the listed rows of 2^bucket_bits_ consecutive sources, counted from lowest_.
  LargeArray<std::uint32_t> buckets_;
  LargeArray<Entry> entries_;
  SourceId lowest_ = 0;
  unsigned bucket_bits_ = 0;
};

}  // namespace spikemux::tables
