// The reference's stimuli, for one target at a time.
#pragma once

#include <vector>

#include "simulator/dynamics/poisson.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim::reference {

/// The weights that reach one neuron in one step, summed by sign. For a parrot, `excitatory` counts spikes.
struct Input {
  double excitatory = 0;
  double inhibitory = 0;
};

struct StimulusInput : Input {
  double current = 0;  ///< In pA. It acts throughout the step.
};

class Stimuli {
 public:
  /// Keeps `model` by reference.
  explicit Stimuli(const Model& model);

  /// By neuron. The steps come in order, from 1.
  std::span<const StimulusInput> input_at(Step step);

 private:
  struct Generator {
    const Stimulus& stimulus;
    std::vector<double> weights;
    std::vector<Step> delays;
    Step max_delay;
    PoissonCounts poisson;
    std::vector<std::array<std::uint32_t, block_steps>>
        drawn;  ///< Each target's counts in the present block.
  };

  void add_stimulus(Generator& generator, Step step);

  std::vector<bool> is_parrot_;
  std::vector<Generator> generators_;
  std::vector<StimulusInput> stimulated_;  ///< In the present step.
};

std::vector<SourceId> all_of(NeuronRange range);

}  // namespace spikemux::sim::reference
