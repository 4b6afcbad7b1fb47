#include "simulator/replay/replay_sources.hpp"

#include "simulator/replay/slices.hpp"
#include "simulator/replay/stored_neuron.hpp"

namespace spikemux::sim {

ReplaySources::ReplaySources(const Model& model)
    : model_(model), types_(model.synapse_types.size()), modulations_(model) {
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

void ReplaySources::begin(const SpikeTrains& spikes) {
  std::vector<Step> steps;
  for (auto& [type, modulation] : modulations_) {
    const SynapseTypeSpec& spec = model_.synapse_types[type];
    if (modulation.last() + 1 != spikes.steps().first)
      throw FormatError("a modulator is stored for another step");
    std::vector<std::uint64_t> counts(spikes.steps().steps());
    spikes.read(spec.transmitter.value(), steps);
    for (const Step step : steps) ++counts[step - spikes.steps().first];
    modulation.extend(spec, model_.step_ms, counts);
  }
}

std::vector<Interval> ReplaySources::pass(const SpikeTrains& spikes, Slices slices, Workers& workers) {
  for (auto& [type, modulation] : modulations_) {
    const std::vector<Step> steps = Modulation::catch_ups(model_.synapse_types[type], spikes.steps());
    if (!steps.empty()) modulation.forget_until(steps.back());
  }
  NeededSteps needed(spikes.steps().last + 1, longest_learning_delay(model_));
  std::vector<NeededSteps> parts(workers.size(), needed);
  workers.run([&](Worker worker) {
    constexpr std::size_t sources_a_batch = 64;
    TraceBatch batch(model_.step_ms);
    std::vector<Step> steps;
    for (SynapseType type = 0; type < types_.size(); ++type) {
      OfType& own = types_[type];
      const SynapseTypeSpec& spec = model_.synapse_types[type];
      const auto start = [&](Worker nth) {
        return static_cast<SourceId>(own.first + own.traces.size() * nth / parts.size());
      };
      for_each_stretch(slices, {start(worker), start(worker + 1)}, [&](SourceRange sources) {
        const std::span traces =
            std::span(own.traces).subspan(sources.first - own.first, sources.end - sources.first);
        for (SourceId source = sources.first; SourceTrace & trace : traces) {
          spikes.read(source++, steps);
          for (const Step step : steps) batch.add(spec, step, trace);
          if (source % sources_a_batch == 0 || source == sources.end) batch.advance_all();
        }
        parts[worker].add(traces, kept_horizon(model_, spec));
      });
    }
  });
  for (const NeededSteps& part : parts) needed.add(part);
  return needed.ranges();
}

}  // namespace spikemux::sim
