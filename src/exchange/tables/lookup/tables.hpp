// All that a process knows about where its synapses lie.
#pragma once

#include <numeric>
#include <optional>
#include <vector>

#include "exchange/tables/lookup/dense_index.hpp"
#include "exchange/tables/lookup/row_table.hpp"
#include "exchange/tables/lookup/sorted_tables.hpp"
#include "exchange/tables/lookup/sparse_index.hpp"

namespace spikemux::tables {

/// Which threads have a table in common.
enum class Grouping { per_thread, per_worker, per_process };

/// Leads from a source to its rows in one table, in a time that follows the rows found.
struct SourceIndex {
  DenseIndex dense;
  SparseIndex sparse;
};

struct Tables {
  Grouping grouping = Grouping::per_worker;
  Worker workers = 1;
  std::vector<RowTable> rows;
  std::vector<SourceIndex> indices;    ///< One for each table; none per thread, where senders name the rows.
  std::optional<SortedTables> sorted;  ///< In place of those two, with Storage::sorted.
  std::vector<Slot> slot_counts;       ///< By type.
  std::vector<std::uint32_t> row_counts;
  std::uint64_t wanted_sources = 0;  ///< That have a row.

  bool hands_over() const { return grouping == Grouping::per_process && workers > 1; }

  std::size_t size() const { return sorted ? workers : rows.size(); }
  std::size_t table_of(Thread thread) const {
    if (grouping == Grouping::per_process) return 0;
    return grouping == Grouping::per_thread ? thread : thread % workers;
  }

  Slot slots() const { return std::accumulate(slot_counts.begin(), slot_counts.end(), Slot{0}); }

  /// Means over the wanted sources and all tables, and never 0. Empty rows in dense blocks count.
  double rows_per_source() const { return per_source(row_counts); }
  double synapses_per_source() const { return per_source(slot_counts); }

  std::size_t bytes() const {
    std::size_t total = sorted ? sorted->bytes() : 0;
    for (const RowTable& table : rows) total += table.bytes();
    for (const SourceIndex& index : indices) total += index.dense.bytes() + index.sparse.bytes();
    return total;
  }

  /// Fills in the counts from `sorted`.
  void count_sorted(SynapseType types);
  /// Adds the worker's rows of at most SparseIndex::most_spikes spikes. Only for tables that are not per
  /// thread. Sorted ones take all types.
  void find(Worker worker, std::span<const Spike> spikes, TypeRange types, Batcher& batcher) const;
  /// The mean, with its share of the index. Only for tables that are not per thread.
  double packed_row_bytes(std::size_t table) const;
  /// The sources that have a row. Only for tables that are not per thread.
  SourceBitmap wanted(std::uint64_t sources, Workers& pool) const;
  void for_each_row(Worker worker, SynapseType type, const std::function<void(const Row&)>& visit) const;

 private:
  template <class Counts>
  double per_source(const Counts& by_type) const {
    return std::accumulate(by_type.begin(), by_type.end(), 1.0) / static_cast<double>(wanted_sources + 1);
  }
};

}  // namespace spikemux::tables
