// Leads from a source to its rows in one table's dense blocks, of whatever types.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/delivery/batcher.hpp"
#include "exchange/tables/lookup/row_table.hpp"

namespace spikemux::tables {

class DenseIndex {
 public:
  DenseIndex() = default;
  explicit DenseIndex(const RowTable& table);

  /// Adds the rows that a few hundred spikes reach, in the spikes' order.
  void find(std::span<const Spike> spikes, const RowTable& table, Batcher& batcher) const;
  std::size_t bytes() const {
    return blocks_.size() * sizeof(std::uint32_t) + dense_blocks_.size() * sizeof(DenseBlock);
  }

 private:
  struct DenseBlock {
    std::uint32_t first_row;
    std::uint32_t section;
  };

  /// A spike has reached a row, which may still turn out to be empty.
  struct Hit {
    std::uint32_t row;
    std::uint32_t section;
    Step step;
    SourceId source;
  };

  static void add(std::span<const Hit> hits, const RowTable& table, Batcher& batcher);

  // The blocks numbered b are dense_blocks_[blocks_[b]] up to dense_blocks_[blocks_[b + 1]], by type.
  std::vector<std::uint32_t> blocks_;
  std::vector<DenseBlock> dense_blocks_;
};

}  // namespace spikemux::tables
