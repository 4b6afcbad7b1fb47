#include "launch/conversion/mistakes_of_0_10_0.hpp"

#include <vector>

#include "launch/conversion/earlier_counts.hpp"
#include "launch/conversion/earlier_events.hpp"
#include "launch/conversion/earlier_ports.hpp"
#include "launch/conversion/earlier_scripts.hpp"

namespace spikemux::conversion {

std::span<const ModelMistake> mistakes_of_0_10_0() {
  static const std::vector<ModelMistake> mistakes = {
      {"in releases 0.8.0 to 0.10.0, a resume or branch of a model with such small weights lost spikes to "
       "parrots",
       may_have_cut_counts},
      {"in releases up to 0.10.0, a script's dopamine synapses lacked the pairings that NEST makes twice",
       lacks_nests_visits},
      {"in releases up to 0.10.0, a multimeter's new window did not act on the kept samples of the last "
       "min_delay before it",
       changed_a_multimeter},
      {"in releases up to 0.10.0, a weight_recorder sorted the events of a sender that fired twice in a step "
       "by their weights",
       may_have_sorted_events},
      {"in release 0.10.0, synapse_values without a receptor_type reached only the first port",
       missed_further_ports},
  };
  return mistakes;
}

}  // namespace spikemux::conversion
