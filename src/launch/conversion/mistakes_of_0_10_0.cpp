#include "launch/conversion/mistakes_of_0_10_0.hpp"

#include <vector>

#include "launch/conversion/earlier_counts.hpp"
#include "launch/conversion/earlier_events.hpp"
#include "launch/conversion/earlier_nestml.hpp"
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
      {"releases 0.9.0 and 0.10.0 guessed at the meaning of its NESTML text, which `spikemux models` now "
       "refuses",
       has_text_that_is_refused},
      {"releases 0.9.0 and 0.10.0 misread its NESTML text in a held variable, a unit, a port without a "
       "partner or a sine's last digit",
       has_misread_text},
      {"in releases up to 0.10.0, its normalization may have missed the bounds of its rule in NESTML",
       may_have_missed_bounds},
      {"in releases 0.9.0 and 0.10.0, its random_poisson drew nothing if the mean was above 700",
       may_have_lost_large_draws},
      {"in releases 0.9.0 and 0.10.0, the noise of a neuron in NESTML ignored its population's name and "
       "stream",
       has_noise_of_another_stream},
      {"in release 0.10.0, the noise of a neuron in NESTML also depended on an rng_seed that the script had "
       "replaced",
       has_noise_of_two_seeds},
      {"in release 0.10.0, a short array overwrote the defaults of further numbered parameters in NESTML",
       has_padded_arrays},
  };
  return mistakes;
}

}  // namespace spikemux::conversion
