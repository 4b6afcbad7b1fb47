// The model's number, the last refractory step as an integer, the other variables, E_L, and any inherited
// input, port by port.
#include "simulator/dynamics/groups/saved_neuron.hpp"

#include <algorithm>

#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

// Beside the model's number in the first byte: which of the optional parts follow.
constexpr std::uint8_t has_resting_bit = 0x80;
constexpr std::uint8_t has_inherited_bit = 0x40;

}  // namespace

SavedNeuron SavedNeuron::read(NeuronShape shape, ByteReader& in) {
  const NeuronModel& model = *shape.model;
  SavedNeuron neuron{std::vector<double>(shape.variables())};
  const auto head = in.get<std::uint8_t>();
  const bool has_resting = model.variables > 0 && (head & has_resting_bit) != 0;
  if ((head & ~has_inherited_bit) != (model.number | (has_resting ? has_resting_bit : 0)))
    throw FormatError("a saved neuron is of another model");
  for (std::size_t i = 0; i < shape.variables(); ++i)
    neuron.variables[i] = i == variable::refractory_until ? in.get<Step>() : in.get<double>();
  if (has_resting) neuron.resting = in.get<double>();
  if ((head & has_inherited_bit) == 0) return neuron;
  neuron.inherited.resize(shape.ports);
  for (std::vector<StepInput>& inputs : neuron.inherited) {
    inputs.resize(in.count(sizeof(Step) + 2 * sizeof(double)));
    for (StepInput& input : inputs) input = {in.get<Step>(), in.get<double>(), in.get<double>()};
  }
  return neuron;
}

void SavedNeuron::write(NeuronShape shape, ByteWriter& out) const {
  const bool has_inherited = !std::ranges::all_of(inherited, std::ranges::empty);
  out.put<std::uint8_t>(shape.model->number | (resting ? has_resting_bit : 0) |
                        (has_inherited ? has_inherited_bit : 0));
  for (std::size_t i = 0; i < shape.variables(); ++i)
    i == variable::refractory_until ? out.put(static_cast<Step>(variables[i])) : out.put(variables[i]);
  if (resting) out.put(*resting);
  if (!has_inherited) return;
  for (const std::vector<StepInput>& inputs : inherited) {
    out.varint(inputs.size());
    for (const StepInput& input : inputs) {
      out.put(input.step);
      out.put(input.excitatory);
      out.put(input.inhibitory);
    }
  }
}

void SavedNeuron::set_resting(double value) {
  if (resting && *resting != value) variables[variable::potential] += *resting - value;
  resting = value;
}

}  // namespace spikemux::sim
