// What a WeightRecorder sees, and how that becomes samples.
#pragma once

#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::sim {

struct WeightEvent {
  Step step = 0;
  std::uint32_t recorder = 0;
  SourceId target = 0;
  SourceId sender = 0;
  double weight = 0;
  std::uint64_t synapse = 0;  ///< Any number that tells those of one sender and target apart.
  std::uint32_t turn = 0;     ///< For move_to_samples(): the sender's earlier spikes in this step.
};

/// Whether it is a WeightRecorder that records this spike's passage through synapses of the type.
inline bool records(const Recorder& recorder, SynapseType type, Spike spike) {
  const auto* own = std::get_if<WeightRecorder>(&recorder.model);
  return own != nullptr && own->type == type && recorder.start < spike.step && spike.step <= recorder.stop &&
         own->senders.contains(spike.source);
}

/// Empties `events`, which must have all of their steps and targets. Their samples ascend.
/// Each synapse's events must be in the order in which they happened.
void move_to_samples(std::vector<WeightEvent>& events, std::vector<Sample>& samples);

}  // namespace spikemux::sim
