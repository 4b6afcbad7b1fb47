// The model's weight_samplers in one process.
#pragma once

#include "simulator/dynamics/groups/sample_store.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// The first of `steps` in which some weight_sampler samples weights that learn. An exchange ends there.
std::optional<Step> first_weight_sample(const Model& model, Interval steps);

struct SampledEnds {
  const WeightInRecord* weight = nullptr;
  const SourceTrace* source = nullptr;
  std::uint32_t target = 0;
  Step delay = 0;
};

class WeightSamplers {
 public:
  /// Finds their synapses, in one pass over each sampled type's rows. Keeps all three references.
  WeightSamplers(Network& network, Workers& workers, SampleStore& store);

  /// Fills their frames. All spikes up to `step` must have been delivered, and none of a later one.
  void sample(Step step, const SpikeHistory& history);

 private:
  struct Sampler {
    const Recorder* recorder;
    SampleFrames* frames;                  ///< Null if this process has none of its synapses.
    std::vector<WeightInRecord*> weights;  ///< For each place of a frame.
    std::vector<SampledEnds> ends;         ///< The same, if the type has a modulator.
  };

  Network& network_;
  Workers& workers_;
  std::vector<Sampler> samplers_;
};

}  // namespace spikemux::sim
