#include "simulator/reference/adjacency.hpp"

#include <algorithm>
#include <numeric>

namespace spikemux::sim::reference {

Adjacency::Adjacency(const Model& model, const InputGrid& grid, const Wiring& wiring, const Subset& targets)
    : numbers_(model.neurons()) {
  const std::span<const SourceId> neurons = targets.neurons();
  const auto add = [&](std::span<const SourceId> sources) {
    for (const SourceId source : sources) numbers_.add(source);
  };
  if (neurons.size() == model.neurons()) {
    add(neurons);  // Nearly all are sources, and a further draw would take long.
  } else {
    wiring.draw(neurons, Detail::sources, [&](const ConnectionBatch& batch) { add(batch.sources); });
  }
  starts_.resize(numbers_.finish() + 1);
  allocate(model, grid, wiring, neurons);
  std::vector<Position> next = starts_;
  wiring.draw(neurons, Detail::all, [&](const ConnectionBatch& batch) { place(model, grid, batch, next); });
}

void Adjacency::allocate(const Model& model, const InputGrid& grid, const Wiring& wiring,
                         std::span<const SourceId> neurons) {
  wiring.draw(neurons, Detail::sources, [&](const ConnectionBatch& batch) {
    const std::uint64_t states = has_state(model, grid, batch.type) ? 1 : 0;
    for (const SourceId source : batch.sources) {
      starts_[numbers_[source] + 1].synapse += 1;
      starts_[numbers_[source] + 1].state += states;
    }
  });
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin(), [](Position a, Position b) {
    return Position{a.synapse + b.synapse, a.state + b.state};
  });
  synapses_ = LargeArray<Synapse>(starts_.back().synapse);
  if (ports_of(model) > 1) ports_ = LargeArray<std::uint8_t>(synapses_.size());
  states_ = LargeArray<SynapseState>(starts_.back().state);
  if (has_own_values(model)) owns_ = LargeArray<double>(states_.size());
}

void Adjacency::place(const Model& model, const InputGrid& grid, const ConnectionBatch& batch,
                      std::span<Position> next) {
  const std::size_t size = batch.sources.size();
  const bool with_state = has_state(model, grid, batch.type);
  const SourceTrace trace = initial_trace(model.synapse_types[batch.type]);
  const std::optional<double> own = initial_own(model.synapse_types[batch.type]);
  std::vector<float> effective(size);
  grid.round(batch.weights, 1, effective.data());
  for (std::size_t i = 0; i < size; ++i) {
    __builtin_prefetch(&next[numbers_[batch.sources[std::min(i + 2 * prefetch_distance, size - 1)]]]);
    const Position ahead = next[numbers_[batch.sources[std::min(i + prefetch_distance, size - 1)]]];
    __builtin_prefetch(synapses_.data() + ahead.synapse);
    if (with_state) __builtin_prefetch(states_.data() + ahead.state);

    Position& at = next[numbers_[batch.sources[i]]];
    if (batch.port > 0) ports_[at.synapse] = static_cast<std::uint8_t>(batch.port);
    synapses_[at.synapse++] = {batch.targets[i], effective[i], static_cast<std::uint16_t>(batch.delays[i]),
                               static_cast<std::uint16_t>(batch.type)};
    if (own) owns_[at.state] = *own;
    if (with_state) states_[at.state++] = {trace, batch.weight(i), batch.is_double(i)};
    max_delay_ = std::max(max_delay_, batch.delays[i]);
  }
}

}  // namespace spikemux::sim::reference
