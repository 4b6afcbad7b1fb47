#include "simulator/model/given_weights.hpp"

#include <cfloat>
#include <cmath>

namespace spikemux::sim {

bool stays_double(const Model& model, SynapseType type, const Population& target, double weight) {
  if (weight == static_cast<float>(weight) || target.model->counts_spikes) return false;
  if (std::abs(weight) < FLT_MIN) return learns(model.synapse_types[type]);
  return jumps(target);
}

void note_given_weight(const Model& model, std::size_t target_population, double weight,
                       Projection& projection) {
  if (weight == 0) return;
  const double size = std::abs(weight);
  const bool stays = stays_double(model, projection.type, model.populations[target_population], weight);
  projection.given[target_population][weight < 0 ? 1 : 0].include({size, size, stays ? size : infinity});
}

bool has_doubles(const Projection& projection) {
  return std::ranges::any_of(projection.given, [](const auto& entry) {
    return entry.second[0].has_doubles() || entry.second[1].has_doubles();
  });
}

}  // namespace spikemux::sim
