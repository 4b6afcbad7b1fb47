#include "simulator/replay/replay_sources.hpp"

#include "simulator/replay/stored_neuron.hpp"

namespace spikemux::sim {

ReplaySources::ReplaySources(const Model& model) : model_(model), types_(model.synapse_types.size()) {
  for (const auto& [type, sources] : traced_sources(model)) {
    const SynapseTypeSpec& spec = model.synapse_types[type];
    if (learns(spec)) types_[type] = {sources.first, std::vector(sources.size, initial_trace(spec))};
  }
}

void ReplaySources::load(SourceId source, ByteReader& in) {
  for (const auto& [type, trace] : read_traces(model_, in)) {
    auto& [first, traces] = types_[type];
    if (source - first < traces.size()) traces[source - first] = trace;
  }
}

std::vector<Interval> ReplaySources::pass(const SpikeTrains& spikes, Workers& workers) {
  NeededSteps needed(spikes.steps().last + 1, longest_learning_delay(model_));
  std::vector<NeededSteps> parts(workers.size(), needed);
  workers.run([&](Worker worker) {
    constexpr std::size_t sources_a_batch = 64;
    TraceBatch batch(model_.step_ms);
    std::vector<Step> steps;
    for (SynapseType type = 0; type < types_.size(); ++type) {
      auto& [first_source, traces] = types_[type];
      if (traces.empty()) continue;
      const SynapseTypeSpec& spec = model_.synapse_types[type];
      const std::size_t first = traces.size() * worker / parts.size();
      const std::size_t end = traces.size() * (worker + 1) / parts.size();
      for (std::size_t i = first; i < end; ++i) {
        spikes.read(static_cast<SourceId>(first_source + i), steps);
        for (const Step step : steps) batch.add(spec, step, traces[i]);
        if (i % sources_a_batch == 0 || i + 1 == end) batch.advance_all();
      }
      parts[worker].add(std::span(traces).subspan(first, end - first), kept_horizon(model_, spec));
    }
  });
  for (const NeededSteps& part : parts) needed.add(part);
  return needed.ranges();
}

}  // namespace spikemux::sim
