// What synapses with values of their own add to a process: see state/individual_synapses.hpp.
#pragma once

#include <span>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

struct IndividualBytes {
  /// For a process with so many synapses of each projection.
  IndividualBytes(const Model& model, std::span<const double> by_projection);

  double arrays = 0;        ///< The values and own traces, by slot.
  double while_saving = 0;  ///< Those traces once more, by target.
  double saved = 0;         ///< And in a checkpoint.
};

}  // namespace spikemux::sim
