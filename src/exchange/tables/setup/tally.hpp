// Counts the connections of one synapse type by source.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "exchange/tables/lookup/packed_rows.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/types.hpp"

namespace spikemux::tables {

/// Starts as packed lists, whose size follows the sources seen, and turns into an array over all sources
/// once there is a connection for each source of its range. Thousands of types thus never cost
/// types x sources. Counts wrap at 2^32.
class Tally {
 public:
  /// `writers` workers may add at the same time, each under its own number.
  Tally(std::uint64_t sources, Worker writers);
  /// The settled sum of one or more settled tallies, which it may empty.
  explicit Tally(std::span<Tally* const> parts);

  void add(Worker writer, std::span<const SourceId> sources);
  /// Ends the counting.
  void settle();

  /// The sources that were counted.
  std::uint64_t size() const { return size_; }
  SourceId lowest() const { return lowest_; }
  /// From the lowest of them to the highest.
  std::uint64_t range() const { return end_ - lowest_; }
  std::uint64_t connections() const { return connections_; }

  /// Calls `visit(source, count)` for the counts that are not 0, by ascending source.
  template <class Visit>
  void for_each(Visit&& visit) const {
    if (!has_array()) return lists_[0].folded.for_each(visit);
    const std::uint32_t* cells = array_.data();
    for (std::uint64_t source = lowest_; source < end_; ++source) {
      if (cells[source] != 0) visit(static_cast<SourceId>(source), cells[source]);
    }
  }

  /// The counts, or null if they are in an array.
  const PackedRows* list() const { return has_array() ? nullptr : &lists_[0].folded; }
  /// Gives up the array of counts by source, which is empty if there is none.
  LargeArray<std::uint32_t> release_array() { return std::move(array_); }

  /// Whether so many connections, spread at random over consecutive sources, end up in an array.
  static bool takes_array(double connections, double sources) { return connections >= sources; }
  /// The most sources that a writer keeps unsorted, once it has folded so many rows.
  static std::uint64_t most_unsorted(std::uint64_t rows) { return 2 * rows + 2048; }

 private:
  struct alignas(64) List {
    std::span<SourceId> sources() { return {room.data(), unsorted}; }
    void grow(std::size_t size);
    /// There must be room.
    void append(std::span<const SourceId> more);
    void fold();

    PackedRows folded;
    LargeArray<SourceId> room;  ///< Not a vector, whose memory the heap would keep beyond the counting.
    std::size_t unsorted = 0;   ///< At the start of `room`.
    std::uint64_t connections = 0;
  };

  bool has_array() const { return has_array_.load(std::memory_order_acquire); }
  bool array_pays(const List& list) const;
  void spill(List& list);
  void settle_array();
  void settle_list(PackedRows rows);

  std::uint64_t sources_;
  std::vector<List> lists_;  // by writer; after settle(), only the first holds anything
  LargeArray<std::uint32_t> array_;
  std::atomic<bool> has_array_{false};
  std::once_flag array_made_;

  std::uint64_t size_ = 0;
  std::uint64_t connections_ = 0;
  SourceId lowest_ = 0;
  std::uint64_t end_ = 0;
};

}  // namespace spikemux::tables
