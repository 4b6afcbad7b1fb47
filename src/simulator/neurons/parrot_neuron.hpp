// A neuron that repeats every spike that reaches it, whatever its weight. It ignores currents.
#pragma once

#include "simulator/neurons/neuron_model.hpp"

namespace spikemux::sim {

/// It has no equations: those who sum its input count spikes instead of weights.
struct ParrotNeuron : CommonParameters {
  static constexpr std::string_view name = "parrot_neuron";
  static constexpr WeightEffect weight_effect = WeightEffect::none;
  static constexpr std::array parameters = {tau_minus, tau_minus_triplet};
  static constexpr std::array<Below, 0> conditions = {};
  static constexpr std::array<Recordable, 0> recordables = {};
  static constexpr std::size_t variables = 0;
  static constexpr std::size_t coefficients = 0;
};

/// Each spike that it repeats releases the modulator of the synapse types that name it.
struct VolumeTransmitter : ParrotNeuron {
  static constexpr std::string_view name = "volume_transmitter";
};

}  // namespace spikemux::sim
