#include "launch/conversion/earlier_conductances.hpp"

#include <algorithm>
#include <cmath>

#include "launch/conversion/earlier_neurons.hpp"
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

  Extremes(const sim::Model& model, const sim::Population& population) {
    for (const sim::NeuronParameter& parameter : population.model->parameters) {
      const bool is_tau = parameter.name.starts_with("tau_syn");
      if (!is_tau && parameter.name != "C_m") continue;
      sim::for_batches_of(distinct_neurons(population), [&](std::span<const SourceId> neurons) {
        const auto [low, high] = std::ranges::minmax(parameter_values(model, population, parameter, neurons));
        double& least = is_tau ? shortest_tau : capacitance;
        least = std::min(least, low);
        if (is_tau) longest_tau = std::max(longest_tau, high);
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

double most_conductance(const sim::Model& model, sim::NeuronRange neurons, double tau_ms) {
  const auto reaches = [&](sim::NeuronRange other) {
    return other.contains(neurons.first) || neurons.contains(other.first);
  };
  double sum = 0;
  for (const sim::Projection& each : model.projections) {
    const sim::ProjectionBounds bounds = bounds_of(model, each);
    if (!reaches(each.targets) || bounds.expected_connections == 0) continue;
    const sim::Needs needs = needs_of(model, each, bounds);
    sum += std::ceil(bounds.expected_connections / target_count(each)) *
           std::max(needs.large, learned_range(model, each));
  }
  for (const sim::Stimulus& each : model.stimuli) {
    if (reaches(each.targets.range) && !std::holds_alternative<sim::Current>(each.signal))
      sum +=
          large_magnitude_of(each.weight) * std::max(1.0, piled_weights(each.signal, model.step_ms, tau_ms));
  }
  return SumGrid::volleys * sum;
}

}  // namespace

bool has_extreme_conductances(const sim::Model& model) {
  return std::ranges::any_of(model.populations, [&](const sim::Population& population) {
    if (population.model->name != "iaf_cond_exp") return false;
    const Extremes extremes(model, population);
    return most_conductance(model, population.neurons, extremes.longest_tau) >
           extremes.most_followed(model.step_ms);
  });
}

}  // namespace spikemux::conversion
