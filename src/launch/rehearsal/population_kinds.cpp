#include "launch/rehearsal/population_kinds.hpp"

#include <cmath>

#include "simulator/model/projection_space.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::launch {
namespace {

/// A digest of what any one target gets from the projection.
Digest input_digest(const sim::Model& model, const sim::Projection& projection) {
  const sim::SynapseTypeSpec& type = model.synapse_types[projection.type];
  const double indegree = sim::bounds_of(model, projection).expected_connections / projection.targets.size;
  sim::Projection input;
  input.sources = projection.sources;
  input.type = sim::has_trace(type) && !sim::learns(type) ? projection.type : 0;
  input.receptor = projection.receptor;
  input.count = std::llround(indegree * 10);
  input.weight = projection.weight;
  input.delay_ms = projection.delay_ms;
  return sim::projection_digest(input);
}

Digest input_digest(const sim::Stimulus& stimulus) {
  const sim::StimulusSettings& settings = stimulus.settings;
  Digest digest = stimulus.model->number + (Digest{stimulus.receptor} << 32);
  const auto add = [&](const sim::NeuronValue& value) { digest = mix(digest ^ sim::value_digest(value)); };
  add(std::vector<double>{static_cast<double>(settings.start), static_cast<double>(settings.stop),
                          static_cast<double>(settings.repeat.every),
                          static_cast<double>(settings.repeat.times)});
  for (const auto& setting : settings.values) add(setting.second);
  add(stimulus.weight);
  add(stimulus.delay_ms);
  return digest;
}

}  // namespace

std::vector<bool> find_inhibitory(const sim::Model& model) {
  std::vector<double> votes(model.populations.size());
  for (const sim::Projection& projection : model.projections) {
    if (projection.rule == sim::Rule::from_file) continue;
    const sim::ValueRange weights = sim::range_of(projection.weight);
    const double synapses = sim::bounds_of(model, projection).expected_connections;
    votes[sim::find_population(model.populations, projection.sources.first)] +=
        weights.low + weights.high < 0 ? synapses : -synapses;
  }
  std::vector<bool> inhibitory(votes.size());
  for (std::size_t i = 0; i < votes.size(); ++i) inhibitory[i] = votes[i] > 0;
  return inhibitory;
}

std::vector<Digest> firing_classes(const sim::Model& model) {
  std::vector<Digest> classes;
  for (const sim::Population& population : model.populations) {
    Digest& sum = classes.emplace_back(mix(population.model->number ^ population.model->content));
    for (const auto& [key, value] : population.parameters) sum += mix(key ^ sim::value_digest(value));
    for (const auto& [key, values] : population.port_parameters) {
      for (const sim::NeuronValue& value : values) sum = mix(sum + (key ^ sim::value_digest(value)));
    }
  }
  // An input that differs between a population's neurons gives it a class of its own.
  const auto add = [&](sim::NeuronRange targets, bool is_even, Digest input) {
    const std::size_t last = sim::find_population(model.populations, targets.first + targets.size - 1);
    for (std::size_t i = sim::find_population(model.populations, targets.first); i <= last; ++i)
      classes[i] += is_even && targets.size == model.populations[i].neurons.size ? input : mix(~i);
  };
  for (const sim::Projection& projection : model.projections) {
    const bool is_even =
        projection.rule != sim::Rule::from_file && !projection.gaps && !sim::is_uneven(projection);
    if (projection.targets.size > 0) add(projection.targets, is_even, input_digest(model, projection));
  }
  for (const sim::Stimulus& stimulus : model.stimuli) {
    const bool is_even = stimulus.targets.listed.empty() && stimulus.listed_weights.empty();
    if (stimulus.targets.range.size > 0) add(stimulus.targets.range, is_even, input_digest(stimulus));
  }
  return classes;
}

}  // namespace spikemux::launch
