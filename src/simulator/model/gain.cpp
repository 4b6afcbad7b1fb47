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
    note_given_weight(model, at, weight.mean, projection);
}

Projection with_gain(const Model& model, Projection projection, Gain gain) {
  if (gain == projection.gain) return projection;
  projection.gain = gain;
  projection.given.clear();
  projection.rule == Rule::from_file ? survey_edges(model, projection) : apply_gain(model, projection);
  return projection;
}

std::optional<Gain> learned_scaling(const Projection& before, const Projection& now, Step step) {
  if (now.rescaling && now.rescaling->step == step) return now.rescaling->by;
  if (now.gain == before.gain) return {};
  return now.gain.factor() / before.gain.factor();
}

}  // namespace spikemux::sim
