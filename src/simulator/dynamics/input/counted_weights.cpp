#include "simulator/dynamics/input/counted_weights.hpp"

#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

/// Whether a projection may bring the population weights of this sign that were not given as they arrive.
bool brings_others(const Model& model, const Projection& projection, NeuronRange neurons, std::size_t sign) {
  if (!neurons.contains(projection.targets.first) && !projection.targets.contains(neurons.first))
    return false;
  if (has_trace(model.synapse_types[projection.type])) return true;
  const ValueRange range = range_of(projection.weight);
  return projection.weight.kind != Distribution::Kind::constant &&
         (sign == 0 ? range.high > 0 : range.low < 0);
}

}  // namespace

std::optional<std::array<double, 2>> uniform_doubles(const Model& model, std::size_t population) {
  std::array<double, 2> doubles{};
  for (std::size_t sign = 0; sign < 2; ++sign) {
    GivenWeights all;
    bool has_others = false;
    for (const Projection& projection : model.projections) {
      has_others =
          has_others || brings_others(model, projection, model.populations[population].neurons, sign);
      if (const auto given = projection.given.find(population); given != projection.given.end())
        all.include(given->second[sign]);
    }
    if (!all.has_doubles()) continue;
    if (has_others || all.smallest != all.largest) return std::nullopt;
    doubles[sign] = sign == 0 ? all.largest : -all.largest;
  }
  return doubles;
}

}  // namespace spikemux::sim
