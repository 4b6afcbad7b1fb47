// Goes through the sources' traces that a process keeps for its rows.
#pragma once

#include <algorithm>

#include "simulator/engine/rows/network.hpp"
#include "simulator/replay/slices.hpp"

namespace spikemux::sim {

/// Calls visit(source, trace) by ascending source, for a row type that has traces, and those `sources` that
/// are in `slices`. All workers together see each trace once. With blocks, one stands for all rows of a
/// source.
template <class Visit>
void for_own_traces(Network& network, Worker worker, SynapseType type, Slices slices, SourceRange sources,
                    const Visit& visit) {
  SourceTrace* traces = network.stores()[type].traces().data();
  if (network.blocks() == nullptr) {
    return network.for_own_rows(worker, type, [&](const Row& row) {
      if (sources.first <= row.source && row.source < sources.end && is_in(slices, row.source))
        visit(row.source, traces[row.id]);
    });
  }
  const Worker workers = network.share().workers();
  for (const SourceRange range : network.blocks()->sources(type)) {
    const SourceId first = std::max(range.first, sources.first);
    const std::uint64_t size = std::max(first, std::min(range.end, sources.end)) - first;
    const auto start = [&](Worker nth) { return static_cast<SourceId>(first + size * nth / workers); };
    for_each_stretch(slices, {start(worker), start(worker + 1)}, [&](SourceRange stretch) {
      for (SourceId source = stretch.first; source < stretch.end; ++source)
        visit(source, traces[source - range.first]);
    });
    traces += range.end - range.first;
  }
}

}  // namespace spikemux::sim
