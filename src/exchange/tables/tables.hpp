// All that a process knows about where its synapses lie.
#pragma once

#include <vector>

#include "exchange/tables/row_table.hpp"
#include "exchange/tables/source_index.hpp"

namespace spikemux::tables {

/// Which threads have a table in common.
enum class Grouping { per_thread, per_worker, per_process };

struct Tables {
  Grouping grouping = Grouping::per_worker;
  Worker workers = 1;
  std::vector<RowTable> rows;
  std::vector<SourceIndex> indices;  ///< One for each table; none per thread, where senders name the rows.
  std::vector<Slot> slot_counts;     ///< By type.
  std::vector<std::uint32_t> row_counts;

  bool hands_over() const { return grouping == Grouping::per_process && workers > 1; }

  std::size_t table_of(Thread thread) const {
    if (grouping == Grouping::per_process) return 0;
    return grouping == Grouping::per_thread ? thread : thread % workers;
  }

  std::size_t bytes() const {
    std::size_t total = 0;
    for (const RowTable& table : rows) total += table.bytes();
    for (const SourceIndex& index : indices) total += index.bytes();
    return total;
  }

  /// The sources that have a row. Only for tables that are not per thread.
  SourceSet wanted(std::uint64_t sources, Workers& pool) const;
  void for_each_row(Worker worker, SynapseType type, const std::function<void(const Row&)>& visit) const;
};

}  // namespace spikemux::tables
