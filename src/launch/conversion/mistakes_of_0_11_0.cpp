#include "launch/conversion/mistakes_of_0_11_0.hpp"

#include <vector>

#include "launch/conversion/earlier_nestml.hpp"
#include "launch/conversion/earlier_resets.hpp"

namespace spikemux::conversion {

std::span<const ModelMistake> mistakes_of_0_11_0() {
  static const std::vector<ModelMistake> mistakes = {
      {"in releases up to 0.11.0, an aeif neuron with a Delta_T and a t_ref of 0 was reset late, and fired "
       "too "
       "few spikes",
       was_reset_late},
      {"in releases 0.9.0 to 0.11.0, a step's spikes counted as one if they found a variable beyond the "
       "bound of "
       "its onReceive",
       clips_on_receive},
  };
  return mistakes;
}

}  // namespace spikemux::conversion
