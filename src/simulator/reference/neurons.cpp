#include "simulator/reference/neurons.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/dynamics/neuron_equations-inl.hpp"
#include "simulator/dynamics/stimulus_draws.hpp"

namespace spikemux::sim::reference {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
namespace equations = sim::HWY_NAMESPACE;
using OneLane = hn::CappedTag<double, 1>;
constexpr OneLane d;

struct CoefficientLanes {
  const Coefficients& values;
  hn::Vec<OneLane> operator[](coefficient::Index index) const { return hn::Set(d, values[index]); }
};

template <NeuronModel model>
bool integrate_and_fire(const Coefficients& coefficients, std::span<double> state, Step step, Input input) {
  equations::NeuronLanes<OneLane> x;
  for (std::size_t i = 0; i < variable::count(model); ++i) {
    x[i] = hn::Set(d, state[i]);
    if (equations::decay_stops_at(step)) x[i] = equations::stop_decay(d, i, x[i]);
  }
  const CoefficientLanes c{coefficients};
  const auto now = hn::Set(d, step);
  const auto fires = equations::advance_neuron<model>(
      d, c, x, {hn::Set(d, input.excitatory), hn::Set(d, input.inhibitory)}, now);
  equations::fire(d, c, x, fires, now);
  for (std::size_t i = 0; i < variable::count(model); ++i) state[i] = hn::GetLane(x[i]);
  return hn::AllTrue(d, fires);
}

bool integrate_and_fire(NeuronModel model, const Coefficients& c, std::span<double> state, Step step,
                        Input input) {
  using enum NeuronModel;
  if (model == iaf_psc_exp) return integrate_and_fire<iaf_psc_exp>(c, state, step, input);
  if (model == iaf_psc_alpha) return integrate_and_fire<iaf_psc_alpha>(c, state, step, input);
  return integrate_and_fire<iaf_psc_delta>(c, state, step, input);
}

std::vector<SourceId> all_of(NeuronRange range) {
  std::vector<SourceId> neurons(range.size);
  std::iota(neurons.begin(), neurons.end(), range.first);
  return neurons;
}

/// How many spikes a spike_generator sends at the steps first ... last.
std::size_t listed_spikes(const Stimulus& stimulus, std::int64_t first, std::int64_t last) {
  const std::vector<Step>& steps = stimulus.spike_steps;
  const auto begin =
      std::lower_bound(steps.begin(), steps.end(), std::max<std::int64_t>(first, stimulus.start + 1));
  return std::upper_bound(begin, steps.end(), std::min<std::int64_t>(last, stimulus.stop)) - begin;
}

}  // namespace

Neurons::Neurons(const Model& model, double limit) : limit_(limit), stimulated_(model.neurons()) {
  neurons_.reserve(model.neurons());
  for (const Population& population : model.populations) {
    for (const NeuronSetup& setup : set_up_neurons(model, population, all_of(population.neurons))) {
      neurons_.push_back({population.model, setup.coefficients});
      neurons_.back().state[variable::potential] = setup.potential;
    }
  }
  for (std::uint32_t index = 0; index < model.stimuli.size(); ++index) {
    const std::vector<SourceId> targets = all_of(model.stimuli[index].targets);
    const std::vector<Step> delays = stimulus_delays(model, index, targets);
    generators_.push_back({model.stimuli[index],
                           stimulus_weights(model, index, targets),
                           delays,
                           *std::max_element(delays.begin(), delays.end()),
                           stimulus_counts(model, index),
                           {}});
  }
}

void Neurons::add_stimulus(Generator& generator, Step step) {
  const Stimulus& stimulus = generator.stimulus;
  const bool random = stimulus.kind == Stimulus::Kind::poisson_generator;
  if (!random && listed_spikes(stimulus, std::int64_t{step} - generator.max_delay, step) == 0) return;
  if (random && (step == 1 || step % block_steps == 0)) {
    generator.drawn.resize(stimulus.targets.size);
    for (std::uint32_t i = 0; i < stimulus.targets.size; ++i) {
      generator.drawn[i] = generator.poisson.draw(stimulus.targets.first + i, step / block_steps);
    }
  }
  std::size_t listed = 0;
  for (std::uint32_t i = 0; i < stimulus.targets.size; ++i) {
    const std::int64_t sent = std::int64_t{step} - generator.delays[i];
    if (random && (sent - 1 <= stimulus.start || sent - 1 > stimulus.stop)) continue;
    if (!random && (i == 0 || generator.delays[i] != generator.delays[i - 1]))
      listed = listed_spikes(stimulus, sent, sent);
    const auto count = static_cast<double>(random ? generator.drawn[i][step % block_steps] : listed);
    const SourceId target = stimulus.targets.first + i;
    const double weight = neurons_[target].model == NeuronModel::parrot_neuron ? 1 : generator.weights[i];
    (weight > 0 ? stimulated_[target].excitatory : stimulated_[target].inhibitory) += count * weight;
  }
}

Spike Neurons::advance(Step step, std::span<const Input> network, std::vector<Spike>& fired) {
  std::fill(stimulated_.begin(), stimulated_.end(), Input{});
  for (Generator& generator : generators_) add_stimulus(generator, step);

  for (SourceId id = 0; id < neurons_.size(); ++id) {
    Neuron& neuron = neurons_[id];
    const Input input = {network[id].excitatory + stimulated_[id].excitatory,
                         network[id].inhibitory + stimulated_[id].inhibitory};
    if (neuron.model == NeuronModel::parrot_neuron) {
      if (input.excitatory > max_multiplicity) return {step, id};
      fired.insert(fired.end(), static_cast<std::size_t>(input.excitatory), {step, id});
    } else {
      if (!(network[id].excitatory < limit_ && network[id].inhibitory > -limit_)) return {step, id};
      if (integrate_and_fire(neuron.model, neuron.coefficients, neuron.state, step, input))
        fired.push_back({step, id});
    }
  }
  return {};
}

}  // namespace spikemux::sim::reference
