// All that a process knows about its synapses with Storage::sorted.
#pragma once

#include <vector>

#include "exchange/tables/lookup/sorted_rows.hpp"

namespace spikemux::tables {

class SortedTables {
 public:
  SortedTables(const ExchangeOptions& options, Worker workers);

  /// As Exchange::index.
  void add(Worker worker, SynapseType type, Slot synapses, const SourceOf& source_of);

  /// One for each type that the worker has.
  std::span<const SortedRows> of(Worker worker) const { return rows_[worker]; }
  /// The sources that have a row.
  const SourceBitmap& wanted() const { return wanted_; }
  std::size_t bytes() const;

 private:
  std::uint64_t sources_;
  SynapseType types_;
  std::vector<std::vector<SortedRows>> rows_;
  SourceBitmap wanted_;
};

}  // namespace spikemux::tables
