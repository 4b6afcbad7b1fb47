#include "simulator/model/given_weights.hpp"

#include <cfloat>
#include <cmath>

namespace spikemux::sim {

bool has_tiny_digits(double weight) { return std::abs(weight) >= FLT_MIN && std::fmod(weight, FLT_MIN) != 0; }

bool stays_double(const Model& model, SynapseType type, const Population& target, double weight) {
  const SynapseTypeSpec& spec = model.synapse_types[type];
  if (target.model->counts_spikes) return false;
  if (model.edition >= Release::v0_5_1 && jumps(target) && has_tiny_digits(weight)) return true;
  // What a plastic synapse makes of a float32 is none.
  if (weight == static_cast<float>(weight))
    return model.edition >= Release::v0_5 && jumps(target) && (weight == 0 ? learns(spec) : has_trace(spec));
  if (std::abs(weight) < FLT_MIN) return learns(spec);
  return jumps(target);
}

void note_given_weight(const Model& model, std::size_t target_population, double weight,
                       Projection& projection) {
  const bool stays = stays_double(model, projection.type, model.populations[target_population], weight);
  if (weight == 0 && !stays) return;
  const double size = weight == 0 ? FLT_MIN : std::abs(weight);  // Learning may take it to any size.
  projection.given[target_population][weight < 0 ? 1 : 0].include({size, size, stays ? size : infinity});
}

bool has_doubles(const Projection& projection) {
  return std::ranges::any_of(projection.given, [](const auto& entry) {
    return entry.second[0].has_doubles() || entry.second[1].has_doubles();
  });
}

}  // namespace spikemux::sim
