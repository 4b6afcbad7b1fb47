#include "simulator/engine/state/connection_lists.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/engine/neurons/sort_by_source.hpp"

namespace spikemux::sim {

std::vector<std::vector<Connection>> connections_by_source(const Wiring& wiring,
                                                           std::span<const SourceId> neurons) {
  std::vector<std::vector<Connection>> lists(neurons.size());
  wiring.draw(neurons, Detail::all, [&](const ConnectionBatch& batch) {
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      lists[batch.targets[i]].push_back(
          {batch.type, batch.port, batch.sources[i], batch.delays[i], batch.weight(i)});
    }
  });
  for (std::vector<Connection>& list : lists) sort_by_source(list);
  return lists;
}

std::vector<std::vector<Connection>> connections_onto(const Wiring& wiring,
                                                      std::span<const SourceId> neurons) {
  std::vector<std::vector<Connection>> lists = connections_by_source(wiring, neurons);
  for (std::vector<Connection>& list : lists) {
    if (!std::ranges::is_sorted(list, {}, &Connection::type))
      std::ranges::stable_sort(list, {}, &Connection::type);
  }
  return lists;
}

std::vector<std::size_t> stored_order(std::span<const Connection> list) {
  std::vector<std::size_t> order(list.size());
  std::iota(order.begin(), order.end(), 0);
  const auto key = [&](std::size_t i) { return std::pair(list[i].type, list[i].port); };
  if (!std::ranges::is_sorted(order, {}, key)) std::ranges::stable_sort(order, {}, key);
  return order;
}

}  // namespace spikemux::sim
