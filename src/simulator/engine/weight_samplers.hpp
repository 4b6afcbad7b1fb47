// The model's weight_samplers in one process.
#pragma once

#include "simulator/engine/network.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::sim {

class WeightSamplers {
 public:
  /// Finds their synapses, in one pass over each sampled type's rows.
  WeightSamplers(Network& network, Workers& workers);

  /// The first of `steps` in which one samples, in any process.
  std::optional<Step> first_sample(Interval steps) const;
  /// All spikes up to `step` must have been delivered, and none of a later one.
  void sample(Step step, std::vector<Sample>& samples) const;

 private:
  struct Synapse {
    SourceId target;
    std::uint32_t index;  ///< Sample::index. Until they are sorted, the source.
    const double* weight;
  };
  struct Sampler {
    const Recorder* recorder;
    std::vector<Synapse> synapses;
  };

  static std::vector<Synapse> find_synapses(Network& network, Workers& workers, SynapseType type,
                                            const NeuronSet& targets);

  std::vector<Sampler> samplers_;
};

}  // namespace spikemux::sim
