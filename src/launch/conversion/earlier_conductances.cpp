#include "launch/conversion/earlier_conductances.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/dynamics/input/projection_needs.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/members.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::conversion {
namespace {

/// Of all neurons of a population.
struct Extremes {
  double capacitance = sim::infinity;
  double shortest_tau = sim::infinity;
  double longest_tau = 0;
  double initial = 0;  ///< Of either conductance.

  Extremes(const sim::Model& model, const sim::Population& population) {
    for (const sim::NeuronParameter& parameter : population.model->parameters) {
      const bool is_tau = parameter.name.starts_with("tau_syn"), is_capacitance = parameter.name == "C_m";
      if (!is_tau && !is_capacitance && parameter.name != "g_ex" && parameter.name != "g_in") continue;
      const auto* law = std::get_if<sim::Distribution>(&population.parameters.at(parameter.key));
      const bool is_one = law != nullptr && law->kind == sim::Distribution::Kind::constant;
      const sim::NeuronRange neurons = {population.neurons.first, is_one ? 1 : population.neurons.size};
      sim::for_batches_of(neurons, [&](std::span<const SourceId> some) {
        const auto [low, high] = std::ranges::minmax(parameter_values(model, population, parameter, some));
        if (is_capacitance) capacitance = std::min(capacitance, low);
        if (is_tau) shortest_tau = std::min(shortest_tau, low);
        if (is_tau) longest_tau = std::max(longest_tau, high);
        if (parameter.is_initial) initial = std::max(initial, high);
      });
    }
  }

  /// Those releases halved a step eight times, and left the span rough if this much was open, in nS.
  double most_followed(double step_ms) const {
    return 256 / step_ms * capacitance * std::sqrt(4e-3 * shortest_tau * 256 / step_ms);
  }
};

double highest_of(const sim::Stretches& stretches) {
  return stretches.empty() ? 0 : std::ranges::max(stretches, {}, &sim::Stretch::value).value;
}

/// How many of its weights a stimulus keeps open at once.
double piled_weights(const sim::StimulusSignal& signal, double step_ms, double tau_ms) {
  if (const auto* poisson = std::get_if<sim::PoissonSpikes>(&signal))
    return highest_of(poisson->rate_hz) * tau_ms / 1000;
  if (const auto* wave = std::get_if<sim::ModulatedSpikes>(&signal))
    return (highest_of(wave->rate_hz) + std::abs(wave->wave.amplitude)) * tau_ms / 1000;
  const auto& [steps, factors] = std::get<sim::ListedSpikes>(signal);
  double open = 0, most = 0;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    if (i > 0) open *= std::exp(-step_ms * (steps[i] - steps[i - 1]) / tau_ms);
    open += factors.empty() ? 1 : std::abs(factors[i]);
    most = std::max(most, open);
  }
  return most;
}

double large_weight_of(const sim::Stimulus& stimulus) {
  const sim::ValueRange range = range_of(stimulus.weight);
  return std::min(std::max(-range.low, range.high), large_magnitude_of(stimulus.weight));
}

std::uint32_t overlap_of(sim::NeuronRange a, sim::NeuronRange b) {
  const SourceId first = std::max(a.first, b.first), end = std::min(a.first + a.size, b.first + b.size);
  return end > first ? end - first : 0;
}

/// What a neuron's input piles up to within `tau_ms`. For a parrot that counts spikes, which it all relays.
double most_input(const sim::Model& model, const sim::Population& target, double tau_ms, int relays = 2) {
  const bool counts = target.model->counts_spikes;
  std::map<const sim::Population*, double> relayed;
  const auto spikes_of = [&](sim::NeuronRange sources) {
    double most = 1;
    for (const sim::Population& each : model.populations) {
      if (relays == 0 || !each.model->counts_spikes || overlap_of(each.neurons, sources) == 0) continue;
      if (!relayed.contains(&each)) relayed[&each] = most_input(model, each, tau_ms, relays - 1);
      most = std::max(most, relayed[&each]);
    }
    return most;
  };
  std::map<SourceId, double> changes;  // of the input, from one neuron to the next
  const auto add = [&](sim::NeuronRange neurons, double input) {
    const SourceId first = std::max(neurons.first, target.neurons.first);
    changes[first] += input;
    changes[first + overlap_of(neurons, target.neurons)] -= input;
  };
  for (const sim::Projection& each : model.projections) {
    if (overlap_of(each.targets, target.neurons) == 0) continue;
    const sim::ProjectionBounds bounds = bounds_of(model, each);
    if (bounds.expected_connections == 0) continue;
    const double weight =
        counts ? 1 : std::max(needs_of(model, each, bounds).large, learned_range(model, each));
    add(each.targets,
        std::ceil(bounds.expected_connections / target_count(each)) * weight * spikes_of(each.sources));
  }
  for (const sim::Stimulus& each : model.stimuli) {
    if (overlap_of(each.targets.range, target.neurons) == 0 ||
        std::holds_alternative<sim::Current>(each.signal))
      continue;
    const double piled = (counts ? 1 : large_weight_of(each)) *
                         std::max(1.0, piled_weights(each.signal, model.step_ms, tau_ms));
    if (each.targets.listed.empty()) add(each.targets.range, piled);
    for (const SourceId neuron : each.targets.listed) add({neuron, 1}, piled);
  }
  double input = 0, most = 0;
  for (const auto& change : changes) most = std::max(most, input += change.second);
  return most;
}

}  // namespace

bool has_extreme_conductances(const sim::Model& model) {
  return std::ranges::any_of(model.populations, [&](const sim::Population& population) {
    if (population.model->name != "iaf_cond_exp") return false;
    const Extremes extremes(model, population);
    return SumGrid::volleys * (extremes.initial + most_input(model, population, extremes.longest_tau)) >
           extremes.most_followed(model.step_ms);
  });
}

}  // namespace spikemux::conversion
