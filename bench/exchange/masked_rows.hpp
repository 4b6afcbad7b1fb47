// The layout that the library does not use: synapses stored per source and sorted by worker, and a mask of
// workers for each source. Every worker reads every spike's mask, and then its own part of the row.
#pragma once

#include <vector>

#include "spikemux/exchange.hpp"
#include "synapse.hpp"

namespace spikemux::bench {

class MaskedRows {
 public:
  /// Takes the rows of an exchange that shares by source, whose sources each use one type, and sorts them.
  MaskedRows(const Exchange& exchange, std::vector<LargeArray<Synapse>>& synapses);

  void deliver(Worker worker, std::span<const Spike> spikes, Ring ring) const;
  std::size_t bytes() const { return entries_.bytes(); }

 private:
  struct Entry {
    std::uint64_t workers;
    std::uint32_t first;
    std::uint32_t count : 24;
    std::uint32_t type : 8;
  };

  LargeArray<Entry> entries_;  // by source
  const std::vector<LargeArray<Synapse>>& synapses_;
};

}  // namespace spikemux::bench
