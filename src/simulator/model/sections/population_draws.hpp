// What a population takes from its stream.
#pragma once

#include <algorithm>

#include "simulator/equations/neuron_equations.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

inline bool draws_parameters(const Population& population) {
  const auto in_entry = [](const auto& entry) { return takes_populations_stream(entry.second); };
  const auto in_a_port = [](const auto& entry) {
    return std::ranges::any_of(entry.second, takes_populations_stream);
  };
  return std::ranges::any_of(population.parameters, in_entry) ||
         std::ranges::any_of(population.port_parameters, in_a_port) ||
         (population.tau_minus_at_spikes && takes_populations_stream(*population.tau_minus_at_spikes));
}

/// Whether its neurons' equations draw random numbers.
inline bool draws_noise(const Population& population) {
  return population.model->equations != nullptr && population.model->equations->is_random();
}

}  // namespace spikemux::sim
