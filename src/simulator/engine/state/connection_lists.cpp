#include "simulator/engine/state/connection_lists.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace spikemux::sim {
namespace {

/// It is stable, and goes digit by digit, since comparisons would take several times as long as the drawing.
void sort_by_source(std::vector<Connection>& list) {
  if (std::ranges::is_sorted(list, {}, &Connection::source)) return;
  SourceId differences = 0;
  for (const Connection& each : list) differences |= each.source ^ list.front().source;
  const unsigned bits = std::bit_width(differences);
  const unsigned most = std::clamp<unsigned>(std::bit_width(list.size()), 4, 12);
  const unsigned digits = (bits + most - 1) / most, digit_bits = (bits + digits - 1) / digits;
  std::vector<Connection> sorted(list.size());
  std::vector<std::size_t> places;
  for (unsigned shift = 0; shift < bits; shift += digit_bits) {
    const auto digit_of = [=](const Connection& each) { return (each.source >> shift) % (1U << digit_bits); };
    places.assign(std::size_t{1} << digit_bits, 0);
    for (const Connection& each : list) ++places[digit_of(each)];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), std::size_t{0});
    for (const Connection& each : list) sorted[places[digit_of(each)]++] = each;
    list.swap(sorted);
  }
}

}  // namespace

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
