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
  // The tiles of a block share some work, but the thread with the most neurons holds up the others.
  constexpr std::uint32_t neurons_worth_a_block = 64, width = TargetTile::width;
  return std::ranges::min(std::array{4 * width, 3 * width, 2 * width, width}, {}, [&](std::uint32_t size) {
    return ((model.neurons() - 1) / (size * threads) + 1) * (size + neurons_worth_a_block);
  });
}

bool is_better_stored(const Model& model) {
  // About 3 GB. Each thread must draw all of them to find its own, which takes up to 20 s.
  constexpr double most_synapses = 4e8;
  // With fewer deliveries for a projection's tile in an interval, drawing takes over twice as long.
  constexpr double fewest_deliveries = 128;
  double synapses = 0, tiles = 0;
  for (const Projection& projection : model.projections) {
    if (!projection.by_source) continue;
    synapses += bounds_of(model, projection).expected_connections;
    tiles += std::ceil(1.0 * projection.targets.size / TargetTile::width);
  }
  return synapses <= most_synapses &&
         usual_activity * model.interval_steps * synapses < fewest_deliveries * tiles;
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
  return targets * mark_bytes + std::ceil(std::round(targets) / TargetTile::width) * tile_bytes;
}

}  // namespace spikemux::sim
