#include "simulator/wiring/learning_targets.hpp"

#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

std::vector<bool> learning_targets(const Model& model, std::span<const SourceId> neurons,
                                   LearningProjections which) {
  const auto counts = [&](const Projection& each) {
    return learns(model.synapse_types[each.type]) &&
           (which == LearningProjections::all || each.removed || each.is_dormant);
  };
  if (std::ranges::none_of(model.projections, counts)) return {};
  Model whole = model;
  for (Projection& each : whole.projections) {
    each.is_dormant = !counts(each);
    each.removed = nullptr;
  }
  std::vector<bool> reached(neurons.size());
  const Wiring wiring(whole, [&](SourceId neuron) { return std::ranges::binary_search(neurons, neuron); });
  wiring.draw(neurons, Detail::sources, [&](const ConnectionBatch& batch) {
    for (const std::uint32_t nth : batch.targets) reached[nth] = true;
  });
  return reached;
}

}  // namespace spikemux::sim
