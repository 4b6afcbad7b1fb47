// One 32-bit cell for each row of one synapse type, found by its source: the row's next slot in place().
#pragma once

#include <span>

#include "exchange/tables/setup/tally.hpp"

namespace spikemux::tables {

/// A tally's array has a cell for each source. Without one, the cells lie in the rows' order, and a source
/// finds its own by a bit for each source of the range, or by a search in a bucket if the rows are few.
class Cursors {
 public:
  /// For the sources of `counted`, whose array it takes.
  explicit Cursors(Tally& counted);

  /// The cell of the `nth` of those sources.
  std::uint32_t& cell(std::size_t nth, SourceId source) { return cells_[is_by_source() ? source : nth]; }

  /// For each source, gives its cell's value and then raises it by one. One that was not counted gives 0.
  /// `shared` says that other workers may do so at the same time.
  void take(std::span<const SourceId> sources, std::span<std::uint64_t> values, bool shared);

  /// For so many rows among `range` consecutive sources, if their tally has no array.
  static double bytes_for(double rows, double range);

 private:
  bool is_by_source() const { return groups_.size() == 0; }
  /// The last cell stands in for those of all sources without a row.
  std::uint32_t no_cell() const { return static_cast<std::uint32_t>(cells_.size() - 1); }
  std::size_t group_of(SourceId source) const;
  void find_by_bits(std::span<const SourceId> sources, std::uint32_t* places) const;
  void find_by_search(std::span<const SourceId> sources, std::uint32_t* places) const;

  /// 2^group_bits_ consecutive sources.
  struct Group {
    std::uint32_t first_cell;
    std::uint32_t bits;  ///< Unless there are `sources_`.
  };

  LargeArray<std::uint32_t> cells_;
  LargeArray<Group> groups_;
  LargeArray<SourceId> sources_;  // by cell
  SourceId lowest_ = 0;
  unsigned group_bits_ = 0;
};

}  // namespace spikemux::tables
