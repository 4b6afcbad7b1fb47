// Turns the application's two enumerations of its connections into tables and slots.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "exchange/tables/lookup/tables.hpp"
#include "exchange/tables/setup/cursors.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux::tables {

class Builder {
 public:
  Builder(const ExchangeOptions& options, Workers& workers);

  void count(Thread thread, SynapseType type, std::span<const SourceId> sources);
  /// Also fills in the forms' part of `stats`.
  Tables assign_slots(ExchangeStats& stats);
  void place(const Tables& tables, Thread thread, SynapseType type, std::span<const SourceId> sources,
             std::span<Slot> slots);
  /// Throws unless exactly the counted connections were placed.
  void check_placed(const Tables& tables);

 private:
  struct alignas(64) ThreadState {
    SourceBitmap reached;
    std::uint64_t counted = 0;
    std::uint64_t placed = 0;
  };
  struct LazyTally {
    std::once_flag made;
    std::unique_ptr<Tally> tally;  ///< Until there are cursors.
    std::unique_ptr<Cursors> cursors;
    std::vector<Row> long_rows;  ///< All rows by source, if the section is too long for a cursor.
  };
  using Tallies = std::vector<LazyTally>;  // by type

  /// Which sources reach how many threads.
  struct ThreadReach {
    SourceBitmap one_or_more;
    SourceBitmap several;
    std::uint64_t pairs = 0;  ///< (source, thread)
  };

  void check(Thread thread, SynapseType type, std::span<const SourceId> sources) const;
  ThreadReach merge_reach();
  /// Calls `job(table, workers)` for every table: side by side, or for a single one with all workers.
  void for_each_table(const std::function<void(std::size_t, Workers&)>& job);
  void settle_tallies();
  bool sharing_by_source_is_cheaper(const ThreadReach& reach) const;
  void merge_tallies();
  void build_table(std::size_t table, const ThreadReach& reach, Workers& workers);
  void index_table(std::size_t table, Workers& workers);
  void count_forms(const ThreadReach& reach, ExchangeStats& stats);

  const ExchangeOptions& options_;
  Workers& workers_;
  Tables tables_;
  std::vector<ThreadState> threads_;
  std::vector<Tallies> tallies_;  // by table
};

}  // namespace spikemux::tables
