// Leads from a source to its rows in one table's dense blocks, of whatever types.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/delivery/batcher.hpp"
#include "exchange/tables/lookup/row_table.hpp"
#include "exchange/tables/lookup/type_range.hpp"

namespace spikemux::tables {

class DenseIndex {
 public:
  DenseIndex() = default;
  explicit DenseIndex(const RowTable& table);

  /// Adds the rows that a few hundred spikes reach, in the spikes' order.
  void find(std::span<const Spike> spikes, TypeRange types, const RowTable& table, Batcher& batcher) const;
  std::size_t bytes() const { return ranges_.size() * sizeof(Range) + links_.size() * sizeof(Link); }

 private:
  /// Consecutive sources with dense blocks of the same types. It ends where the next begins.
  struct Range {
    SourceId first_source;
    std::uint32_t first_link;
  };
  /// One of a range's types.
  struct Link {
    std::uint32_t row_minus_source;
    std::uint32_t section;
    friend bool operator==(const Link&, const Link&) = default;
  };

  /// A spike has reached a row, which may still turn out to be empty.
  struct Hit {
    std::uint32_t row;
    std::uint32_t section;
    Step step;
    SourceId source;
  };

  const Range* range_of(SourceId source) const;
  static void add(std::span<const Hit> hits, const RowTable& table, Batcher& batcher);

  // Types follow populations, so there are usually few ranges, and they stay in the cache.
  std::vector<Range> ranges_;  // from source 0 on, and one past the end
  std::vector<Link> links_;    // by range, then type
};

}  // namespace spikemux::tables
