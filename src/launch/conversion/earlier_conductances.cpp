#include "launch/conversion/earlier_conductances.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "launch/conversion/drawn_connections.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/dynamics/input/projection_needs.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/members.hpp"
#include "simulator/model/projection_space.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/numerics/distribution.hpp"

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

/// Onto one target. A random number of them exceeds this with a chance below 1e-20.
double most_synapses_of(const sim::Projection& projection, double connections) {
  using sim::Rule;
  const Rule rule = projection.rule;
  double mean = connections / target_count(projection);
  if (rule == Rule::fixed_indegree || rule == Rule::one_to_one || rule == Rule::all_to_all)
    return std::ceil(mean);
  const bool is_pairwise = rule == Rule::pairwise_bernoulli || rule == Rule::pairwise_poisson;
  if (rule == Rule::from_file || (is_uneven(projection) && !is_pairwise)) return connections;
  if (is_uneven(projection)) mean = std::max(mean, projection.sources.size * projection.probability);
  return mean + 10 * std::sqrt(mean) + 20;
}

const Fans& fans_of(const sim::Model& model, std::size_t at, KnownFans& known) {
  constexpr double listed_at_once = 2e7;  // Some rules keep all wanted connections in memory.
  const sim::Projection& projection = model.projections[at];
  const Digest digest = projection_digest(projection);
  Fans& fans = known[at];
  if (fans.projection == digest) return fans;
  const sim::NeuronRange all = projection.targets;
  fans = {digest, std::vector<double>(all.size), std::vector<double>(all.size)};
  const auto add = [&](const sim::ConnectionBatch& batch, std::span<const SourceId> targets) {
    for (std::size_t i = 0; i < batch.targets.size(); ++i) {
      const std::size_t nth = targets[batch.targets[i]] - all.first;
      fans.synapses[nth] += 1;
      fans.weights[nth] += std::abs(batch.weight(i));
    }
    return false;
  };
  const double parts = 1 + std::floor(bounds_of(model, projection).expected_connections / listed_at_once);
  const auto size = static_cast<std::size_t>(std::ceil(all.size / parts));
  for (std::size_t first = 0; first < all.size; first += size) {
    std::vector<SourceId> targets(std::min(size, all.size - first));
    std::iota(targets.begin(), targets.end(), all.first + first);
    any_batch(model, at, targets, add);
  }
  return fans;
}

/// How many synapses of a projection a target is taken to have.
enum class Degree : std::uint8_t { mean, most, drawn };

struct Estimate {
  const sim::Model& model;
  Degree degree;
  KnownFans& known;
};

/// Passes on what one spike of each source brings to the targets: the weights, or their number if it
/// `counts`.
void visit_volley(const Estimate& estimate, std::size_t at, bool counts,
                  const std::function<void(sim::NeuronRange, double)>& take) {
  const sim::Model& model = estimate.model;
  const sim::Projection& each = model.projections[at];
  const sim::ProjectionBounds bounds = bounds_of(model, each);
  const double connections = bounds.expected_connections, learned = learned_range(model, each);
  if (connections == 0 && !is_uneven(each)) return;  // A sample of uneven ones may miss a hub.
  const sim::Needs needs = needs_of(model, each, bounds);
  if (estimate.degree == Degree::mean)
    return take(each.targets,
                std::ceil(connections / target_count(each)) * (counts ? 1 : std::max(needs.large, learned)));
  if (estimate.degree == Degree::most)
    return take(each.targets, most_synapses_of(each, connections) *
                                  (counts ? 1 : std::max({needs.large, needs.largest, learned})));
  const Fans& fans = fans_of(model, at, estimate.known);
  const double release = bounds.largest_weight > 0 ? needs.largest / bounds.largest_weight : 0;
  for (std::uint32_t nth = 0; nth < each.targets.size; ++nth) {
    const double synapses = fans.synapses[nth], weights = fans.weights[nth];
    const double input =
        learns(model.synapse_types[each.type])
            ? std::max(sim::range_of_set_weight(std::max(weights, synapses)), synapses * learned)
            : weights * release;
    take({each.targets.first + nth, 1}, counts ? synapses : input);
  }
}

/// What a neuron's input piles up to within `tau_ms`. For a parrot that counts spikes, which it all relays.
double most_input(const Estimate& estimate, const sim::Population& target, double tau_ms, int relays = 2) {
  const sim::Model& model = estimate.model;
  const bool counts = target.model->counts_spikes;
  std::map<const sim::Population*, double> relayed;
  const auto spikes_of = [&](sim::NeuronRange sources) {
    double most = 1;
    for (const sim::Population& each : model.populations) {
      if (relays == 0 || !each.model->counts_spikes || overlap(each.neurons, sources) == 0) continue;
      if (!relayed.contains(&each)) relayed[&each] = most_input(estimate, each, tau_ms, relays - 1);
      most = std::max(most, relayed[&each]);
    }
    return most;
  };
  std::map<SourceId, double> changes;  // of the input, from one neuron to the next
  const auto add = [&](sim::NeuronRange neurons, double input) {
    const std::uint32_t size = overlap(neurons, target.neurons);
    if (size == 0) return;
    const SourceId first = std::max(neurons.first, target.neurons.first);
    changes[first] += input;
    changes[first + size] -= input;
  };
  for (std::size_t at = 0; at < model.projections.size(); ++at) {
    if (overlap(model.projections[at].targets, target.neurons) == 0) continue;
    const double spikes = spikes_of(model.projections[at].sources);
    visit_volley(estimate, at, counts,
                 [&](sim::NeuronRange neurons, double input) { add(neurons, input * spikes); });
  }
  for (const sim::Stimulus& each : model.stimuli) {
    if (overlap(each.targets.range, target.neurons) == 0 || std::holds_alternative<sim::Current>(each.signal))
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

bool has_extreme_conductances(const sim::Model& model, KnownFans& known) {
  return std::ranges::any_of(model.populations, [&](const sim::Population& population) {
    if (population.model->name != "iaf_cond_exp") return false;
    const Extremes extremes(model, population);
    const auto is_extreme = [&](Degree degree) {
      return SumGrid::volleys *
                 (extremes.initial + most_input({model, degree, known}, population, extremes.longest_tau)) >
             extremes.most_followed(model.step_ms);
    };
    return is_extreme(Degree::mean) || (is_extreme(Degree::most) && is_extreme(Degree::drawn));
  });
}

bool has_extreme_conductances(const sim::Model& model) {
  KnownFans known;
  return has_extreme_conductances(model, known);
}

}  // namespace spikemux::conversion
