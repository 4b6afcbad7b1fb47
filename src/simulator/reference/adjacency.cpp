#include "simulator/reference/adjacency.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim::reference {

Adjacency::Adjacency(const Model& model, const InputGrid& grid) : starts_(model.neurons() + 1) {
  std::vector<SourceId> neurons(model.neurons());
  std::iota(neurons.begin(), neurons.end(), 0);
  const Wiring wiring(model, [](SourceId) { return true; });
  const auto is_static = [&](SynapseType type) {
    return std::holds_alternative<StaticSynapse>(model.synapse_types[type].model);
  };

  wiring.draw(neurons, Detail::sources, [&](const ConnectionBatch& batch) {
    const std::uint64_t states = is_static(batch.type) ? 0 : 1;
    for (const SourceId source : batch.sources) {
      starts_[source + 1].synapse += 1;
      starts_[source + 1].state += states;
    }
  });
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin(), [](Position a, Position b) {
    return Position{a.synapse + b.synapse, a.state + b.state};
  });
  synapses_ = LargeArray<Synapse>(starts_.back().synapse);
  states_ = LargeArray<SynapseState>(starts_.back().state);

  std::vector<Position> next = starts_;
  wiring.draw(neurons, Detail::all, [&](const ConnectionBatch& batch) {
    const bool fixed = is_static(batch.type);
    const SourceTrace trace = initial_trace(model.synapse_types[batch.type]);
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      Position& at = next[batch.sources[i]];
      synapses_[at.synapse++] = {
          batch.targets[i], fixed ? grid.effective(batch.weights[i]) : batch.weights[i],
          static_cast<std::uint16_t>(batch.delays[i]), static_cast<std::uint16_t>(batch.type)};
      if (!fixed) states_[at.state++] = {trace, batch.weights[i]};
      max_delay_ = std::max(max_delay_, batch.delays[i]);
    }
  });
}

}  // namespace spikemux::sim::reference
