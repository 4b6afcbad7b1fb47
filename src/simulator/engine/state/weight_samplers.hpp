// The model's weight_samplers in one process.
#pragma once

#include "simulator/dynamics/groups/sample_store.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// The first of `steps` in which some weight_sampler samples weights that learn. An exchange ends there.
std::optional<Step> first_weight_sample(const Model& model, Interval steps);

class WeightSamplers {
 public:
  /// Finds their synapses, in one pass over each sampled type's rows. Keeps all three references.
  WeightSamplers(Network& network, Workers& workers, SampleStore& store);

  /// Fills their frames. All spikes up to `step` must have been delivered, and none of a later one.
  void sample(Step step);

 private:
  struct Sampler {
    const Recorder* recorder;
    SampleFrames* frames;                        ///< Null if this process has none of its synapses.
    std::vector<const WeightInRecord*> weights;  ///< For each place of a frame.
  };

  Workers& workers_;
  std::vector<Sampler> samplers_;
};

}  // namespace spikemux::sim
