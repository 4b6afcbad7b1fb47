// The fast way for a population whose synapses of one sign all have the same double, as in Brunel's network.
// They deliver its float32. The sum of those tells how many came, and so what the doubles add up to.
#pragma once

#include <array>
#include <optional>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// The one double, with its sign, that all synapses of each sign onto a population have; 0 for a sign whose
/// weights are all float32. Empty if the population's weights are not of this form.
std::optional<std::array<double, 2>> uniform_doubles(const Model& model, std::size_t population);

struct CountedWeights {
  /// The double is the effective float32 + coarse + fine. Each of the three can be multiplied by the count
  /// exactly. All 0 for a sign without doubles.
  struct Sign {
    double per_effective = 0;
    double coarse = 0;
    double fine = 0;
  };

  std::array<Sign, 2> signs;  ///< Excitatory, inhibitory.
};

}  // namespace spikemux::sim
