// Whether a change of a model's synapse types reaches its sums.
#pragma once

#include <tuple>

#include "simulator/dynamics/input/input_grid.hpp"

namespace spikemux::sim {

/// Whether the later model's synapse types alone give it another plain grid than the earlier one's.
inline bool types_change_the_grid(const Model& earlier, const Model& later) {
  const auto shape = [](const Model& model) {
    const InputGrid grid(model, InputGrid::Extent::plain);
    return std::tuple(grid.planes(), grid.quantum(), grid.limit());
  };
  Model changed = earlier;
  changed.synapse_types = later.synapse_types;
  return shape(earlier) != shape(changed);
}

}  // namespace spikemux::sim
