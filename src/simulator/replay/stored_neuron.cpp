#include "simulator/replay/stored_neuron.hpp"

#include <algorithm>

#include "simulator/dynamics/synapses.hpp"

namespace spikemux::sim {
namespace {

/// See NeuronGroup::save().
void skip_state(const NeuronModel& model, ByteReader& in) {
  const bool has_resting = in.get<std::uint8_t>() != model.number;
  for (std::size_t i = 0; i < model.variables; ++i)
    in.raw(i == variable::refractory_until ? sizeof(Step) : sizeof(double));
  if (has_resting) in.get<double>();
}

void skip_pending_input(ByteReader& in) {
  while (in.varint() != 0) in.get<double>();
}

}  // namespace

StoredNeuron::StoredNeuron(const Model& model, SourceId neuron, ByteView item) {
  ByteReader in(item);
  weights = in.raw(in.count(sizeof(double)) * sizeof(double));
  skip_state(*population_of(model, neuron).model, in);
  skip_pending_input(in);
  traces = in.rest();
  read_traces(model, in);
  history = in.rest();
  traces = traces.first(traces.size() - history.size());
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
