#include "simulator/reference/neurons.hpp"

#include <cmath>

#include <utility>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/equations/neuron_equations.hpp"
#include "simulator/neurons/list-inl.hpp"

namespace spikemux::sim::reference {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
namespace equations = sim::HWY_NAMESPACE;
using OneLane = hn::CappedTag<double, 1>;
constexpr OneLane d;

struct CoefficientLanes {
  const double* values;
  hn::Vec<OneLane> operator[](std::size_t index) const { return hn::Set(d, values[index]); }
};

/// Of a model or of one port, which begin at `first`.
template <class Part>
struct VariableLanes : equations::Variables<Part, OneLane> {
  VariableLanes(std::span<const double> state, std::size_t first) : equations::Variables<Part, OneLane>() {
    for (std::size_t i = 0; i < Part::variables; ++i) (*this)[i] = hn::Set(d, state[first + i]);
  }
  void store(std::span<double> state, std::size_t first) const {
    for (std::size_t i = 0; i < Part::variables; ++i) state[first + i] = hn::GetLane((*this)[i]);
  }
};

void stop_decays(std::span<double> state, Step step) {
  for (std::size_t i = 0; step % decay_stop_steps == 0 && i < state.size(); ++i)
    state[i] = hn::GetLane(equations::stop_decay(d, i, hn::Set(d, state[i])));
}

/// Returns how often the neuron fires. `input` is by port.
template <class Equations>
std::size_t advance_one(NeuronSetup& neuron, Step step, std::span<const StimulusInput> input) {
  if constexpr (std::is_base_of_v<ParrotNeuron, Equations>) {
    return static_cast<std::size_t>(input[0].excitatory);
  } else {
    const std::span<double> state = neuron.state;
    stop_decays(state, step);
    VariableLanes<Equations> x(state, 0);
    const CoefficientLanes c{neuron.coefficients.data()};
    const auto now = hn::Set(d, step), current = hn::Set(d, input[0].current);
    const auto advance = [&](const auto&... each_port) {
      return equations::advance_neuron<Equations>(d, c, x, now, hn::Set(d, input[0].excitatory),
                                                  hn::Set(d, input[0].inhibitory), current,
                                                  equations::bias_with(c, current), each_port...);
    };
    hn::Mask<OneLane> fires;
    if constexpr (equations::has_ports<Equations>) {
      using EachPort = typename Equations::EachPort;
      fires = advance([&](auto advance_port) {
        for (std::size_t port = 0; port < input.size(); ++port) {
          const std::size_t first = Equations::variables + port * EachPort::variables;
          VariableLanes<EachPort> y(state, first);
          advance_port(CoefficientLanes{c.values + Equations::coefficients + port * EachPort::coefficients},
                       y, hn::Set(d, input[port].excitatory), hn::Set(d, input[port].inhibitory));
          y.store(state, first);
        }
      });
    } else {
      fires = advance();
    }
    Equations::reset(c, x, fires, now);
    x.store(state, 0);
    if constexpr (equations::may_fire_again<Equations>)
      return static_cast<std::size_t>(state[Equations::spikes]);
    return hn::CountTrue(d, fires);
  }
}

constexpr auto advance_by_model =
    equations::for_each_neuron_model([](auto model) { return advance_one<decltype(model)>; });

/// The same for a model that a user has defined. `slots` is only room.
std::size_t advance_defined(const NeuronEquations& model, NeuronSetup& neuron, SourceId number, Step step,
                            std::span<const StimulusInput> input, std::vector<double>& slots) {
  const std::span own = std::span(neuron.state).subspan(variable::common);
  stop_decays(neuron.state, step);
  slots.assign(own.begin(), own.end());
  slots.insert(slots.end(), neuron.coefficients.begin() + coefficient::common, neuron.coefficients.end());
  slots.insert(slots.end(), {static_cast<double>(step), static_cast<double>(number), 1, input[0].current});
  for (const StimulusInput& port : input) slots.insert(slots.end(), {port.excitatory, port.inhibitory});
  slots.resize(model.step.slots);
  run_lane(model.step, slots);
  for (std::size_t i = 0; i < own.size(); ++i) {
    own[i] = slots[model.step.outputs[i]];
    if (std::isnan(own[i])) neuron.state[variable::potential] = own[i];
  }
  return static_cast<std::size_t>(slots[model.step.outputs.back()]);
}

}  // namespace

Neurons::Neurons(const Model& model, const Subset& subset)
    : stimuli_(model, subset), ports_(ports_of(model)) {
  neurons_.reserve(subset.size());
  for (const Population& population : model.populations) {
    const std::vector<SourceId> neurons = subset.within(population.neurons);
    if (neurons.empty()) continue;
    for (const NeuronSetup& setup : set_up_neurons(model, population, neurons)) {
      neurons_.push_back({setup, population.shape(), subset[neurons_.size()],
                          is_frozen(population, subset[neurons_.size()])});
    }
  }
}

void Neurons::take_state(const Neurons& old, const Model& model, const Subset& subset,
                         const Renewal& renewal) {
  for (std::size_t position = 0; position < old.neurons_.size(); ++position) {
    Neuron& neuron = neurons_[position];
    const Neuron& before = old.neurons_[position];
    if (neuron.shape.variables() == 0) continue;
    const std::vector<double> initial = std::exchange(neuron.state, before.state);
    // The potential counts from E_L.
    const double shift =
        before.coefficients[coefficient::resting] - neuron.coefficients[coefficient::resting];
    if (shift != 0) neuron.state[variable::potential] += shift;
    const auto restarted = renewal.populations.find(find_population(model.populations, subset[position]));
    if (restarted != renewal.populations.end()) {
      for (const std::size_t each : restarted->second) neuron.state[each] = initial[each];
    }
    if (!renewal.neurons.contains(subset[position])) continue;
    for (const auto& [each, value] : renewal.neurons.at(subset[position])) neuron.state[each] = value;
  }
}

Spike Neurons::advance(Step step, std::span<const Input> network, double limit, std::vector<Spike>& fired) {
  step_ = step;
  const std::span<const StimulusInput> stimulated = stimuli_.input_at(step);
  for (SourceId id = 0; id < neurons_.size(); ++id) {
    Neuron& neuron = neurons_[id];
    if (neuron.is_frozen) continue;
    const NeuronModel& model = *neuron.shape.model;
    for (Port port = 0; port < neuron.shape.ports; ++port) {
      const Input sums = network[port * neurons_.size() + id];
      StimulusInput& input = ports_[port] = stimulated[port * neurons_.size() + id];
      input.excitatory += sums.excitatory;
      input.inhibitory += sums.inhibitory;
      const bool within_limit = model.counts_spikes ? input.excitatory <= max_multiplicity
                                                    : sums.excitatory < limit && sums.inhibitory > -limit;
      if (!within_limit) return {step, id};
    }
    const std::span<const StimulusInput> input(ports_.data(), neuron.shape.ports);
    const std::size_t spikes =
        model.equations != nullptr
            ? advance_defined(*model.equations, neuron, neuron.number, step, input, slots_)
            : advance_by_model[model.number](neuron, step, input);
    if (model.may_fail && std::isnan(neuron.state[variable::potential])) return {step, id};
    fired.insert(fired.end(), spikes, {step, id});
  }
  return {};
}

double Neurons::read(SourceId neuron, const Recordable& what) const {
  if (what.is_next_current) return stimuli_.input_at(step_ + 1)[neuron].current;
  const Neuron& own = neurons_[neuron];
  return own.shape.read(
      what, [&](std::size_t index) { return own.state[index]; },
      [&](std::size_t index) { return own.coefficients[index]; });
}

}  // namespace spikemux::sim::reference
