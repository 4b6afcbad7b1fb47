#include "simulator/engine/delivery_plan.hpp"

#include <algorithm>
#include <cmath>

namespace spikemux::sim {
namespace {

/// Learning weights may fall to this share of the small ones before they have digits below the unit.
constexpr double learning_room = 0.5;

/// The unit in which nearly all weights are whole numbers, or 0 if there is none.
double unit_for(const Model& model, const InputGrid& grid, std::span<const TypeBounds> bounds) {
  double small = std::numeric_limits<double>::infinity();
  double largest = 0;
  for (SynapseType type = 0; type < bounds.size(); ++type) {
    if (bounds[type].synapses == 0) continue;
    const SynapseTypeSpec& spec = model.synapse_types[type];
    if (grid.has_doubles(type) || (has_trace(spec) && !learns(spec))) return 0;
    if (learns(spec) && bounds[type].largest_weight == 0) return 0;
    small = std::min(small, bounds[type].small_weight * (learns(spec) ? learning_room : 1));
    largest = std::max(largest, bounds[type].largest_weight);
    if (!bounds[type].reaches_parrots) continue;
    small = std::min(small, 1.0);
    largest = std::max(largest, 1.0);
  }
  if (largest == 0 || !std::isfinite(small)) return 0;
  return SumCells::unit_for(small, largest, grid.quantum());
}

}  // namespace

DeliveryPlan::DeliveryPlan(const Model& model, const InputGrid& grid, const InputGeometry& geometry,
                           bool waits, Worker workers, std::span<const TypeBounds> bounds,
                           std::span<const TypeSize> sizes, const DeliveryLimits& limits)
    : by_pieces(sizes.size()), shortest_piece(limits.shortest_piece) {
  const Step interval = geometry.min_delay;
  const bool hands_over = geometry.owner_bits > 0;
  double within_an_interval = 0;  // synapses that a ring of one interval can serve
  double rows = 0;                // that can be read by pieces ...
  double in_rows = 0;             // ... and their synapses
  for (SynapseType type = 0; type < sizes.size(); ++type) {
    const TypeSize size = sizes[type];
    // Handed-over rows are not their target's worker's to keep, and the others have state for each spike.
    by_pieces[type] = !hands_over && !has_trace(model.synapse_types[type]) && !grid.has_doubles(type) &&
                      bounds[type].max_delay > interval &&
                      size.synapses > limits.shortest_cut_row * size.rows;
    if (by_pieces[type]) {
      rows += size.rows;
      in_rows += size.synapses;
    }
    if (by_pieces[type] || bounds[type].max_delay <= interval) within_an_interval += size.synapses;
  }

  if (grid.planes() == 1) {
    // Doubles take fewer instructions, so 32-bit sums are only for a ring that would otherwise leave the
    // caches.
    const bool doubles_fit =
        geometry.max_delay * ring.step_bytes(geometry.neurons) <= limits.cached_ring_bytes;
    ring.unit = hands_over || doubles_fit ? 0 : unit_for(model, grid, bounds);
    const std::size_t step_bytes = ring.step_bytes(geometry.neurons);
    const std::size_t cached_steps = limits.cached_ring_bytes / step_bytes;
    const double fewest_synapses = limits.fewest_synapses_per_neuron * workers * geometry.neurons;
    if (cached_steps >= geometry.max_delay) {
      ring.steps = geometry.max_delay;
    } else if (!hands_over && interval * step_bytes <= limits.largest_ring_bytes &&
               within_an_interval >= fewest_synapses) {
      const auto small = static_cast<Step>(std::max<std::size_t>(interval, cached_steps));
      const bool pieces_are_long = in_rows * small >= limits.long_piece * rows * geometry.max_delay;
      // Otherwise the ring must hold all that follows a row's first piece, and doubles need twice the
      // synapses.
      const Step wanted = std::max(interval, geometry.max_delay - (waits ? interval : 0));
      const bool repays = wanted * step_bytes <= limits.largest_ring_bytes &&
                          within_an_interval >= (ring.unit > 0 ? 1 : 2) * fewest_synapses;
      ring.steps = pieces_are_long ? small : repays ? wanted : 0;
    }
  }

  first_piece_steps = waits ? interval : ring.steps;
  for (SynapseType type = 0; type < sizes.size(); ++type) {
    if (first_piece_steps == 0 || std::min(bounds[type].max_delay, geometry.max_delay) <= first_piece_steps)
      by_pieces[type] = false;
  }
  most_later_rows = std::max(limits.later_rows, static_cast<std::size_t>(rows / workers / 16));
}

}  // namespace spikemux::sim
