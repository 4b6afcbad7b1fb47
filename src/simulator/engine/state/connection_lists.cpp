#include "simulator/engine/state/connection_lists.hpp"

#include <algorithm>

namespace spikemux::sim {

std::vector<std::vector<Connection>> connections_onto(const Wiring& wiring,
                                                      std::span<const SourceId> neurons) {
  std::vector<std::vector<Connection>> lists(neurons.size());
  wiring.draw(neurons, Detail::all, [&](const ConnectionBatch& batch) {
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      lists[batch.targets[i]].push_back({batch.type, batch.sources[i], batch.delays[i], batch.weight(i)});
    }
  });
  for (std::vector<Connection>& list : lists) {
    std::ranges::stable_sort(
        list, {}, [](const Connection& each) { return std::uint64_t{each.type} << 32 | each.source; });
  }
  return lists;
}

}  // namespace spikemux::sim
