// How the synapses of a row type are packed: a record holds only what varies between them.
//
//   record = | weight's code | unused | address, less that of the type's shortest delay |     2 to 8 bytes
//
// A weight's code is its position among the type's few given weights, or else its sign and magnitude. The
// magnitude is a float32 with a short exponent, since weights on the grid span few powers of two.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/engine/input_geometry.hpp"
#include "simulator/engine/row_types.hpp"

namespace spikemux::sim {

/// What the projections of a row type have in common, known without drawing them.
struct TypeBounds {
  double synapses = 0;  ///< Expected, in all processes.
  Step min_delay = max_step;
  Step max_delay = 0;
  double small_weight = std::numeric_limits<double>::infinity();  ///< As in ProjectionBounds, but never 0.
  double largest_weight = 0;
  bool weights_are_given = true;
  std::vector<float> given_weights;  ///< Ascending.
  bool reaches_parrots = false;
};

/// By row type.
std::vector<TypeBounds> bounds_by_type(const Model& model, const RowTypes& row_types);

struct RecordFormat {
  RecordFormat(const SynapseTypeSpec& type, const TypeBounds& bounds, const InputGrid& grid,
               const InputGeometry& geometry);

  /// The codes of weights, as a record's last four bytes have them.
  void encode(std::span<const float> weights, std::uint32_t* codes) const;
  std::uint32_t address_mask() const {
    return static_cast<std::uint32_t>((std::uint64_t{1} << address_bits) - 1);
  }

  Step max_delay = 0;
  std::uint32_t address_offset = 0;
  unsigned address_bits = 0;
  unsigned weight_bits = 0;
  unsigned bytes = 0;
  std::vector<float> palette;  ///< If it is not empty, codes are positions in it.
  /// Smaller magnitudes are stored as their mean with this one, which keeps all digits that the grid has.
  float smallest_whole = 0;
  std::uint32_t magnitude_offset = 0;  ///< The bits of the float32 whose code is 0.
};

}  // namespace spikemux::sim
