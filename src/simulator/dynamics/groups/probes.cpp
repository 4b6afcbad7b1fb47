#include "simulator/dynamics/groups/probes.hpp"

namespace spikemux::sim {

Probes::Probes(SampleStore& store, std::span<const SourceId> neurons) {
  for (auto& [id, frames] : store.frames()) {
    Probe probe{&frames, std::get_if<Multimeter>(&frames.recorder().model), {}};
    for (std::uint32_t position = 0; probe.meter != nullptr && position < neurons.size(); ++position) {
      if (!frames.recorder().neurons.contains(neurons[position])) continue;
      probe.neurons.push_back({position, frames.place_of(neurons[position]).first});
    }
    if (!probe.neurons.empty()) probes_.push_back(std::move(probe));
  }
}

void Probes::sample(const Subgroup& subgroup, Drive& drive, Step step) const {
  for (const Probe& probe : probes_) {
    if (!probe.frames->recorder().samples_in(step)) continue;
    double* values = probe.frames->at(step);
    for (const Recordable* what : probe.meter->recordables) {
      if (what->is_next_current) {
        const double* currents = drive.currents_at(step + 1);
        for (const auto [position, first] : probe.neurons)
          values[first] = currents != nullptr ? currents[position] : 0;
      } else {
        for (const auto [position, first] : probe.neurons) values[first] = subgroup.read(position, *what);
      }
      ++values;
    }
  }
}

}  // namespace spikemux::sim
