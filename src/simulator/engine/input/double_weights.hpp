// The weights of a type that has doubles: see InputGrid::has_doubles().
#pragma once

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/rows/delivery_batch.hpp"

namespace spikemux::sim {

/// The float32 numbers that a double's digits need.
inline constexpr int parts_of_a_double = 3;

/// Fills the batch's `doubles`, after its rows have passed their spikes. `releases` has a factor for each
/// row, or is empty.
void find_doubles(const InputGrid& grid, SynapseStore& store, std::span<const RowSpike> rows,
                  std::span<const double> releases, DeliveryBatch& batch);

/// Replaces each of the batch's `weights` by the leading digits of its double, which loses those. False if no
/// digits were left that a normal float32 holds.
bool take_leading_parts(DeliveryBatch& batch);

/// For a `deliver` that knows only float32: calls it once, or up to three times with the parts of the
/// doubles. The input grid's planes put those together again. Smaller digits stay in `doubles`.
template <class Deliver>
void deliver_as_floats(DeliveryBatch& batch, Deliver deliver) {
  if (batch.doubles.empty()) return deliver();
  while (take_leading_parts(batch)) deliver();
}

}  // namespace spikemux::sim
