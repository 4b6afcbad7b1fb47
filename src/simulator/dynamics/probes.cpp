#include "simulator/dynamics/probes.hpp"

namespace spikemux::sim {

Probes::Probes(const Model& model, std::span<const SourceId> neurons) : neurons_(neurons.data()) {
  for (const Recorder& recorder : model.recorders) {
    Probe probe{&recorder, std::get_if<Multimeter>(&recorder.model), {}};
    if (probe.meter == nullptr ||
        recorder.neurons.position_of(neurons.front()) == recorder.neurons.position_of(neurons.back() + 1))
      continue;
    for (std::uint32_t position = 0; position < neurons.size(); ++position) {
      if (recorder.neurons.contains(neurons[position])) probe.positions.push_back(position);
    }
    if (!probe.positions.empty()) probes_.push_back(std::move(probe));
  }
}

void Probes::sample(const Tile& tile, Step step, std::vector<Sample>& samples) const {
  for (const Probe& probe : probes_) {
    if (!probe.recorder->samples_in(step)) continue;
    const std::span<const Recordable* const> recordables = probe.meter->recordables;
    const std::uint32_t id = probe.recorder->id;
    samples.resize(samples.size() + probe.positions.size() * recordables.size());
    Sample* next = samples.data() + samples.size() - probe.positions.size() * recordables.size();
    for (const std::uint32_t position : probe.positions) {
      for (std::uint32_t index = 0; index < recordables.size(); ++index)
        *next++ = {step, id, neurons_[position], index, tile.read(position, *recordables[index])};
    }
  }
}

}  // namespace spikemux::sim
