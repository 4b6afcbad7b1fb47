#include "simulator/engine/drawn/drawn_layout.hpp"

#include "simulator/engine/input/pending_input.hpp"
#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/wiring/by_source/tile_drawer.hpp"

namespace spikemux::sim {

std::optional<std::uint32_t> block_size_for_drawing(const Model& model, std::uint64_t threads) {
  double surplus = 0;
  for (const Projection& projection : model.projections)
    surplus += (projection.by_source ? 1 : -1) * bounds_of(model, projection).expected_connections;
  if (surplus <= 0) return {};
  // Four tiles share their random counts, but the threads need about equal numbers of neurons too.
  constexpr std::uint64_t fewest_blocks = 4;
  std::uint32_t size = 4 * TargetTile::width;
  while (size > TargetTile::width && model.neurons() < fewest_blocks * size * threads) size /= 2;
  return size;
}

double drawn_queue_bytes(const Model& model) {
  double steps = 0;  // summed over synapses
  for (const Projection& projection : model.projections) {
    if (projection.by_source)
      steps += bounds_of(model, projection).expected_connections * mean_delay_steps(model, projection);
  }
  return usual_activity * steps * QueuedDelivery::bytes / static_cast<double>(model.neurons());
}

double drawn_bytes(const Projection& projection, double targets) {
  constexpr double tile_bytes = sizeof(TargetTile) + 100;  // with its places in a map and in a feed
  const double mark_bytes = projection.rule == Rule::fixed_indegree ? sizeof(std::uint32_t) : 0;
  return targets * mark_bytes + std::ceil(targets / TargetTile::width) * tile_bytes;
}

}  // namespace spikemux::sim
