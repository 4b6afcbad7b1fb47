// What the engine hands to the neurons' update.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// The exact sums of the weights that arrive from other neurons, as a ring of rows by step of arrival.
/// A row has one cell for each neuron of the group, and at least 8 more that may be read. A parrot's
/// excitatory cell counts its spikes.
struct InputRows {
  double* excitatory = nullptr;
  double* inhibitory = nullptr;
  std::size_t stride = 0;  ///< From row to row.
  Step rows = 0;
  double limit = 0;               ///< A sum of weights is exact only while its magnitude is below this.
  const double* rests = nullptr;  ///< If not null, laid out like `excitatory`: see InputGrid::add_up().
  /// If set, these take the place of the two rows above: the sums' magnitudes in `unit`s, a power of two.
  std::uint32_t* excitatory_units = nullptr;
  std::uint32_t* inhibitory_units = nullptr;
  double unit = 0;

  std::size_t offset_of(Step step) const { return (step - 1) % rows * stride; }
  /// Reads and zeroes one sum, however it is kept.
  double take(std::size_t cell, bool is_inhibitory) const {
    if (excitatory_units == nullptr) return std::exchange((is_inhibitory ? inhibitory : excitatory)[cell], 0);
    const double size = unit * std::exchange((is_inhibitory ? inhibitory_units : excitatory_units)[cell], 0);
    return is_inhibitory ? 0 - size : size;
  }
  /// The same rows from a later neuron on.
  InputRows from(std::size_t neuron) const {
    InputRows later = *this;
    if (excitatory_units != nullptr) {
      later.excitatory_units += neuron;
      later.inhibitory_units += neuron;
    } else {
      later.excitatory += neuron;
      later.inhibitory += neuron;
    }
    return later;
  }
};

}  // namespace spikemux::sim
