// How the synapses of a row type are packed: a record holds only what varies between them.
//
//   record = | weight's code | unused | delay, less the type's shortest | target |     2 to 8 bytes
//
// A weight's code is its position among the type's few given weights, or else its magnitude, and its sign
// if the type has both. The magnitude counts float32 numbers from the type's smallest.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/layout/feeds.hpp"
#include "simulator/engine/layout/input_geometry.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {

/// What the projections of a row type have in common, known without drawing them.
struct TypeBounds {
  double synapses = 0;  ///< Expected, in all processes.
  Step min_delay = max_step;
  Step max_delay = 0;
  ValueRange weights = {infinity, -infinity};
  bool weights_are_given = true;
  std::vector<float> given_weights;  ///< Ascending.
  bool reaches_parrots = false;
  bool is_pooled = false;

  void widen_delays(Step shortest, Step longest) {
    min_delay = std::min(min_delay, shortest);
    max_delay = std::max(max_delay, longest);
  }
};

/// By row type.
std::vector<TypeBounds> bounds_by_type(const Model& model, const RowTypes& row_types);
/// To those of the feeds that a process has.
void narrow_delays(std::span<const Feed> feeds, std::span<TypeBounds> bounds);

struct AddressFormat {
  std::uint32_t address(Step delay, std::uint32_t target) const {
    return (delay - min_delay) << target_bits | target;
  }
  Step delay_of(std::uint32_t address) const {
    return min_delay + (address >> target_bits & ((1U << delay_bits) - 1));
  }
  std::uint32_t target_of(std::uint32_t address) const { return address & ((1U << target_bits) - 1); }

  Step min_delay = 0;
  unsigned target_bits = 0;
  unsigned delay_bits = 0;

  friend bool operator==(const AddressFormat&, const AddressFormat&) = default;
};

struct RecordFormat : AddressFormat {
  RecordFormat(const SynapseTypeSpec& type, const TypeBounds& bounds, const InputGrid& grid,
               const InputGeometry& geometry);

  /// The codes of weights, as a record's last four bytes have them.
  void encode(std::span<const float> weights, std::uint32_t* codes) const;

  unsigned weight_bits = 0;
  unsigned bytes = 0;
  std::vector<float> palette;  ///< If it is not empty, codes are positions in it.
  /// Smaller magnitudes are stored as their mean with this one, which keeps all digits that the grid has.
  float smallest_whole = 0;
  std::uint32_t magnitude_offset = 0;  ///< The bits of the float32 whose code is 0.
  std::uint32_t sign_mask = 0;         ///< A code's sign, if it has one.
  std::uint32_t common_sign = 0;       ///< Otherwise that of all weights.
};

}  // namespace spikemux::sim
