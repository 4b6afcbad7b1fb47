// A neuron's own state, as a checkpoint holds it.
#pragma once

#include <optional>

#include "simulator/dynamics/input/inherited_input.hpp"
#include "simulator/neurons/neuron_model.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

struct SavedNeuron {
  /// Throws FormatError if the bytes are not of this shape.
  static SavedNeuron read(NeuronShape shape, ByteReader& in);
  void write(NeuronShape shape, ByteWriter& out) const;

  /// The potential is relative to E_L. This changes that without moving the potential.
  void set_resting(double value);

  std::vector<double> variables = {};
  std::optional<double> resting = {};  ///< E_L. A parrot has none, and release 0.2.1 did not save it.
  std::vector<std::vector<StepInput>> inherited = {};  ///< By port. May be empty if there is none.
};

}  // namespace spikemux::sim
