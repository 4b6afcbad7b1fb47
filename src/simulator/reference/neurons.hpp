// The reference's neurons and stimuli, one at a time.
#pragma once

#include <vector>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/poisson.hpp"

namespace spikemux::sim::reference {

/// The weights that reach one neuron in one step, summed by sign. For a parrot, `excitatory` counts spikes.
struct Input {
  double excitatory = 0;
  double inhibitory = 0;
};

class Neurons {
 public:
  /// Keeps `model` by reference. Input from the network must stay below `limit`.
  Neurons(const Model& model, double limit);

  /// Makes one step and appends its spikes, ascending. Returns the first neuron whose input reached the
  /// limit, with the step; otherwise step 0.
  Spike advance(Step step, std::span<const Input> network, std::vector<Spike>& fired);

  /// In the order of variable::Index.
  std::span<const double> state(SourceId neuron) const { return neurons_[neuron].state; }

 private:
  struct Neuron {
    NeuronModel model;
    Coefficients coefficients;
    std::array<double, variable::most> state{};
  };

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

  double limit_;
  std::vector<Neuron> neurons_;
  std::vector<Generator> generators_;
  std::vector<Input> stimulated_;  ///< In the present step.
};

}  // namespace spikemux::sim::reference
