#include "simulator/reference/neurons.hpp"

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/neurons/list-inl.hpp"

namespace spikemux::sim::reference {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
namespace equations = sim::HWY_NAMESPACE;
using OneLane = hn::CappedTag<double, 1>;
constexpr OneLane d;

struct CoefficientLanes {
  const Coefficients& values;
  hn::Vec<OneLane> operator[](std::size_t index) const { return hn::Set(d, values[index]); }
};

/// Returns how often the neuron fires.
template <class Equations>
std::size_t advance_one(const Coefficients& coefficients, std::span<double> state, Step step,
                        const StimulusInput& input) {
  if constexpr (std::is_same_v<Equations, ParrotNeuron>) {
    return static_cast<std::size_t>(input.excitatory);
  } else {
    equations::Variables<Equations, OneLane> x;
    for (std::size_t i = 0; i < x.size(); ++i) {
      x[i] = hn::Set(d, state[i]);
      if (step % decay_stop_steps == 0) x[i] = equations::stop_decay(d, i, x[i]);
    }
    const CoefficientLanes c{coefficients};
    const auto now = hn::Set(d, step);
    const auto fires = equations::advance_neuron<Equations>(
        d, c, x, now, hn::Set(d, input.excitatory), hn::Set(d, input.inhibitory),
        equations::bias_with(c, hn::Set(d, input.current)));
    equations::fire(c, x, fires, now);
    for (std::size_t i = 0; i < x.size(); ++i) state[i] = hn::GetLane(x[i]);
    return hn::CountTrue(d, fires);
  }
}

constexpr auto advance_by_model =
    equations::for_each_neuron_model([](auto model) { return advance_one<decltype(model)>; });

}  // namespace

Neurons::Neurons(const Model& model, double limit) : limit_(limit), stimuli_(model) {
  neurons_.reserve(model.neurons());
  for (const Population& population : model.populations) {
    for (const NeuronSetup& setup : set_up_neurons(model, population, all_of(population.neurons))) {
      neurons_.push_back({population.model, setup.coefficients, setup.state});
    }
  }
}

Spike Neurons::advance(Step step, std::span<const Input> network, std::vector<Spike>& fired) {
  const std::span<const StimulusInput> stimulated = stimuli_.input_at(step);
  for (SourceId id = 0; id < neurons_.size(); ++id) {
    Neuron& neuron = neurons_[id];
    StimulusInput input = stimulated[id];
    input.excitatory += network[id].excitatory;
    input.inhibitory += network[id].inhibitory;
    const bool within_limit = neuron.model->counts_spikes
                                  ? input.excitatory <= max_multiplicity
                                  : network[id].excitatory < limit_ && network[id].inhibitory > -limit_;
    if (!within_limit) return {step, id};
    const auto advance = advance_by_model[neuron.model->number];
    fired.insert(fired.end(), advance(neuron.coefficients, neuron.state, step, input), {step, id});
  }
  return {};
}

double Neurons::read(SourceId neuron, const Recordable& what) const {
  const double value = neurons_[neuron].state[what.variable];
  return what.offset ? value + neurons_[neuron].coefficients[*what.offset] : value;
}

}  // namespace spikemux::sim::reference
