// A neuron's own state, as a checkpoint holds it.
#pragma once

#include <optional>

#include "simulator/dynamics/inherited_input.hpp"
#include "simulator/neurons/neuron_model.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

struct SavedNeuron {
  /// Throws FormatError if the bytes are not of this model.
  static SavedNeuron read(const NeuronModel& model, ByteReader& in);
  void write(const NeuronModel& model, ByteWriter& out) const;

  /// The potential is relative to E_L. This changes that without moving the potential.
  void set_resting(double value);

  std::array<double, most_variables> variables{};
  std::optional<double> resting = {};  ///< E_L. A parrot has none, and release 0.2.1 did not save it.
  std::vector<StepInput> inherited = {};
};

}  // namespace spikemux::sim
