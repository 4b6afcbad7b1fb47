#include "simulator/model/gain.hpp"

#include "simulator/model/edge_file.hpp"
#include "simulator/model/given_weights.hpp"

namespace spikemux::sim {

void apply_gain(const Model& model, Projection& projection) {
  Distribution& weight = projection.weight;
  weight = projection.gain == 0 ? Distribution::constant(0) : projection.weight_before_gain;
  if (weight.kind != Distribution::Kind::constant) {
    weight.scale *= projection.gain;
    return;
  }
  weight.mean *= projection.gain;
  const NeuronRange targets = projection.targets;
  const std::size_t last = find_population(model.populations, targets.first + targets.size - 1);
  for (std::size_t at = find_population(model.populations, targets.first); at <= last; ++at)
    note_given_weight(model, at, weight.mean, projection);
}

Projection with_gain(const Model& model, Projection projection, double gain) {
  if (gain == projection.gain) return projection;
  projection.gain = gain;
  projection.given.clear();
  projection.rule == Rule::from_file ? survey_edges(model, projection) : apply_gain(model, projection);
  return projection;
}

}  // namespace spikemux::sim
