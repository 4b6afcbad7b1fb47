// Tells the stored runs whose iaf_cond_exp neurons got more input than releases up to 0.7.1 could follow.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::conversion {

/// What a projection's drawn connections bring to each neuron of its `targets`.
struct Fans {
  std::optional<Digest> projection;
  std::vector<double> synapses;
  std::vector<double> weights;  ///< The sum of their magnitudes.
};
/// By the projection's position.
using KnownFans = std::map<std::size_t, Fans>;

/// Whether a neuron would, if all of its synapses and stimuli fired together several times. It draws the
/// connections unless their bounds settle that, or they are `known` from the same model before an edit.
bool has_extreme_conductances(const sim::Model& model, KnownFans& known);
bool has_extreme_conductances(const sim::Model& model);

}  // namespace spikemux::conversion
