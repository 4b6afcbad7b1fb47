// What a neuron's whole checkpoint item says about learning.
#pragma once

#include <utility>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

/// Whether the model's pending input follows from its last spikes. Its items then hold those, and no traces.
bool spikes_give_input(const Model& model);

/// Points into the item.
struct StoredNeuron {
  /// Throws FormatError.
  StoredNeuron(const Model& model, SourceId neuron, ByteView item);

  /// Throws FormatError unless the list is as long as `into`.
  void copy_weights(std::span<double> into) const;

  ByteView weights;
  ByteView traces;       ///< Of the neuron as a source: see read_traces(). Empty if the model has none.
  ByteView modulations;  ///< For Modulations::load().
  ByteView history;      ///< For SpikeHistory::load(). Empty if there are no weights.
  ByteView in_flight;    ///< For SpikesInFlight::read(). Empty if the item has sums in their place.
};

/// Takes all that comes before an item's pending input from `in`, and returns the weights.
ByteView take_weights_and_state(const Model& model, SourceId neuron, ByteReader& in);

/// No sum has this key. An array of bytes follows it, which stands for the sums of all ports.
inline constexpr std::uint64_t brief_input_key = 1;

/// Takes one neuron's pending input from `in`.
ByteView take_pending_input(Port ports, ByteReader& in);

/// Takes one neuron's traces from `in`. A neuron that has not fired has none.
std::vector<std::pair<SynapseType, SourceTrace>> read_traces(const Model& model, ByteReader& in);

}  // namespace spikemux::sim
