// The model's number, the last refractory step as an integer, the other variables, E_L, and any inherited
// input.
#include "simulator/dynamics/saved_neuron.hpp"

#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

// Beside the model's number in the first byte: which of the optional parts follow.
constexpr std::uint8_t has_resting_bit = 0x80;
constexpr std::uint8_t has_inherited_bit = 0x40;

}  // namespace

SavedNeuron SavedNeuron::read(const NeuronModel& model, ByteReader& in) {
  SavedNeuron neuron;
  const auto head = in.get<std::uint8_t>();
  const bool has_resting = model.variables > 0 && (head & has_resting_bit) != 0;
  if ((head & ~has_inherited_bit) != (model.number | (has_resting ? has_resting_bit : 0)))
    throw FormatError("a saved neuron is of another model");
  for (std::size_t i = 0; i < model.variables; ++i)
    neuron.variables[i] = i == variable::refractory_until ? in.get<Step>() : in.get<double>();
  if (has_resting) neuron.resting = in.get<double>();
  if ((head & has_inherited_bit) == 0) return neuron;
  neuron.inherited.resize(in.count(sizeof(Step) + 2 * sizeof(double)));
  for (StepInput& input : neuron.inherited) input = {in.get<Step>(), in.get<double>(), in.get<double>()};
  return neuron;
}

void SavedNeuron::write(const NeuronModel& model, ByteWriter& out) const {
  out.put<std::uint8_t>(model.number | (resting ? has_resting_bit : 0) |
                        (inherited.empty() ? 0 : has_inherited_bit));
  for (std::size_t i = 0; i < model.variables; ++i)
    i == variable::refractory_until ? out.put(static_cast<Step>(variables[i])) : out.put(variables[i]);
  if (resting) out.put(*resting);
  if (inherited.empty()) return;
  out.varint(inherited.size());
  for (const StepInput& input : inherited) {
    out.put(input.step);
    out.put(input.excitatory);
    out.put(input.inhibitory);
  }
}

void SavedNeuron::set_resting(double value) {
  if (resting && *resting != value) variables[variable::potential] += *resting - value;
  resting = value;
}

}  // namespace spikemux::sim
