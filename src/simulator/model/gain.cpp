#include "simulator/model/gain.hpp"

#include "simulator/model/edge_file.hpp"
#include "simulator/model/given_weights.hpp"

namespace spikemux::sim {

void apply_gain(const Model& model, Projection& projection) {
  Distribution& weight = projection.weight;
  weight = projection.gain.to == 0 ? Distribution::constant(0) : projection.weight_before_gain;
  if (weight.kind != Distribution::Kind::constant) {
    weight.scale = projection.gain.times(weight.scale);
    return;
  }
  weight.mean = projection.gain.times(weight.mean);
  const NeuronRange targets = projection.targets;
  const std::size_t last = find_population(model.populations, targets.first + targets.size - 1);
  for (std::size_t at = find_population(model.populations, targets.first); at <= last; ++at)
    GivenWeightCounter(model, projection).add(at, weight.mean);
}

Projection with_gain(const Model& model, Projection projection, const Gain& gain) {
  if (gain == projection.gain) return projection;
  projection.gain = gain;
  projection.given.clear();
  projection.rule == Rule::from_file ? survey_edges(model, projection) : apply_gain(model, projection);
  return projection;
}

bool rescales(const Weighting& before, const Weighting& now, Step step) {
  const auto factor_of = [&](const Weighting& each) {
    return each.rescaling && each.rescaling->step == step ? std::optional(each.rescaling->by) : std::nullopt;
  };
  return factor_of(now) && factor_of(now) != factor_of(before);
}

std::vector<Gain> learned_scalings(std::span<const Weighting> chain, Step step) {
  std::vector<Gain> factors;
  Gain held = chain.front().gain;
  const auto follow = [&](const Gain& gain) {
    if (gain != held) factors.emplace_back(gain.factor() / held.factor());
  };
  for (std::size_t at = 1; at < chain.size(); ++at) {
    if (const auto& rescaling = chain[at].rescaling; rescaling && rescales(chain[at - 1], chain[at], step)) {
      follow(chain[at - 1].gain);
      factors.push_back(rescaling->by);
      held = chain[at].gain;
    }
  }
  follow(chain.back().gain);
  return factors;
}

}  // namespace spikemux::sim
