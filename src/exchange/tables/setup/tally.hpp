// One 32-bit cell for each source of one synapse type: first its number of connections, then its next slot.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "spikemux/large_array.hpp"
#include "spikemux/types.hpp"

namespace spikemux::tables {

/// Starts as sorted lists, whose size follows the sources seen, and turns into an array over all sources
/// once enough of them are. Thousands of types thus never cost types x sources.
class Tally {
 public:
  /// `writers` workers may add at the same time, each under its own number.
  Tally(std::uint64_t sources, Worker writers);

  void add(Worker writer, std::span<const SourceId> sources);
  /// Adds a settled tally, as writer 0.
  void add(const Tally& other);
  /// Ends the counting.
  void settle();

  /// The sources that were counted.
  std::uint64_t size() const { return size_; }
  /// From the lowest of them to the highest.
  std::uint64_t range() const {
    return (has_array() ? array_end_ : lists_[0].counts.back().source + 1) - lowest_;
  }
  std::uint64_t connections() const { return connections_; }

  /// Calls `visit(source, cell)` for the cells that are not 0, by ascending source.
  template <class Visit>
  void for_each(Visit&& visit) const {
    for (const Count& count : lists_[0].counts) visit(count.source, count.cell);
    const std::uint32_t* cells = array_.data();
    for (std::uint64_t source = lowest_; source < array_end_; ++source) {
      if (cells[source] != 0) visit(static_cast<SourceId>(source), cells[source]);
    }
  }

  /// The cell of a source that was counted.
  std::uint32_t& cell(SourceId source) { return has_array() ? array_[source] : *find_listed(source); }

  /// For each source, gives its cell's value and then raises it by one. One that was not counted gives 0.
  /// `shared` says that other workers may do so at the same time.
  void take(std::span<const SourceId> sources, std::span<std::uint64_t> values, bool shared);

 private:
  struct Count {
    SourceId source;
    std::uint32_t cell;
  };
  struct alignas(64) List {
    std::vector<Count> counts;
    std::size_t sorted = 0;  ///< The length after the last compaction.
    std::uint64_t connections = 0;
  };

  bool has_array() const { return has_array_.load(std::memory_order_acquire); }
  static void compact(List& list);
  void compact_if_long(List& list);
  void spill(List& list);
  void settle_array();
  void settle_lists();
  std::size_t bucket_of(SourceId source) const;
  std::uint32_t* find_listed(SourceId source);
  template <bool shared>
  void take_listed(std::span<const SourceId> sources, std::span<std::uint64_t> values);

  std::uint64_t sources_;
  std::vector<List> lists_;  // by writer; after settle(), only the first holds anything
  LargeArray<std::uint32_t> array_;
  std::atomic<bool> has_array_{false};
  std::once_flag array_made_;

  std::uint64_t size_ = 0;
  std::uint64_t connections_ = 0;
  SourceId lowest_ = 0;
  std::uint64_t array_end_ = 0;
  std::vector<std::uint32_t> buckets_;  // where the list's sources from lowest_ + (i << bucket_bits_) begin
  unsigned bucket_bits_ = 0;
};

}  // namespace spikemux::tables
