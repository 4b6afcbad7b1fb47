#include "simulator/replay/stored_neuron.hpp"

#include <algorithm>

#include "simulator/dynamics/groups/saved_neuron.hpp"
#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/synapses.hpp"

namespace spikemux::sim {

bool spikes_give_input(const Model& model) {
  return std::ranges::none_of(
      model.projections, [&](const Projection& each) { return has_trace(model.synapse_types[each.type]); });
}

ByteView take_weights_and_state(const Model& model, SourceId neuron, ByteReader& in) {
  const ByteView weights = in.raw(in.count(sizeof(double)) * sizeof(double));
  SavedNeuron::read(population_of(model, neuron).shape(), in);
  return weights;
}

ByteView take_pending_input(Port ports, ByteReader& in) {
  const ByteView all = in.rest();
  if (ByteReader ahead = in; ports > 0 && ahead.varint() == brief_input_key) {
    ahead.view();
    in = ahead;
  } else {
    for (Port port = 0; port < ports; ++port) {
      while (in.varint() != 0) in.get<double>();
    }
  }
  return all.first(all.size() - in.rest().size());
}

StoredNeuron::StoredNeuron(const Model& model, SourceId neuron, ByteView item) {
  ByteReader in(item);
  weights = take_weights_and_state(model, neuron, in);
  take_pending_input(population_of(model, neuron).ports, in);
  const bool has_traces = !spikes_give_input(model);
  traces = in.rest();
  if (has_traces) read_traces(model, in);
  traces = traces.first(traces.size() - in.rest().size());
  modulations = Modulations::take_stored(model, neuron, in);
  (has_traces ? history : in_flight) = in.rest();
}

void StoredNeuron::copy_weights(std::span<double> into) const {
  if (weights.size() != into.size_bytes())
    throw FormatError("a neuron's stored weights do not fit its synapses");
  std::ranges::copy(weights, std::as_writable_bytes(into).begin());
}

std::vector<std::pair<SynapseType, SourceTrace>> read_traces(const Model& model, ByteReader& in) {
  std::vector<std::pair<SynapseType, SourceTrace>> traces(in.count(2 * sizeof(double)));
  for (auto& [type, trace] : traces) type = read_trace(model, in, trace);
  return traces;
}

}  // namespace spikemux::sim
