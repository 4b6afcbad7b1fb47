// The reference's stimuli, for one target at a time.
#pragma once

#include <map>
#include <vector>

#include "simulator/dynamics/drive/correlated_noise.hpp"
#include "simulator/dynamics/drive/modulated_counts.hpp"
#include "simulator/dynamics/drive/stimulus_draws.hpp"
#include "simulator/reference/subset.hpp"

namespace spikemux::sim::reference {

/// The weights that reach one port of a neuron in one step, summed by sign. For a parrot, `excitatory` counts
/// spikes.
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
  Stimuli(const Model& model, const Subset& subset);

  /// By port, and then by position. Currents count with the first port. The steps come in order, from 1, and
  /// may be repeated.
  std::span<const StimulusInput> input_at(Step step);

 private:
  /// A target's counts in the present block.
  struct Drawn {
    const Stretch* rate = nullptr;
    std::array<std::uint32_t, block_steps> counts{};
  };

  struct Noise {
    std::uint32_t draw = 0;
    double value = 0;
  };

  struct Generator {
    const Stimulus& stimulus;
    std::vector<SourceId> targets;  ///< Those within its range ...
    std::size_t first_position;     ///< ... and where they begin.
    StimulusSynapses synapses;
    TwinsDelays twins_delays;
    std::map<double, PoissonCounts> tables = {};  ///< By rate.
    std::vector<Drawn> drawn = {};
    std::vector<Noise> noise = {};
    std::vector<CorrelatedNoise> correlated = {};  ///< For each target.
  };

  void add(Generator& generator, const ListedSpikes& spikes, Step step);
  void add(Generator& generator, const PoissonSpikes& spikes, Step step);
  void add(Generator& generator, const ModulatedSpikes& spikes, Step step);
  void add(Generator& generator, const Current& current, Step step);
  void add_correlated(Generator& generator, const Current& current, Step step);
  void add_spikes(const Generator& generator, std::uint32_t nth, double factor);

  const Model& model_;
  std::size_t neurons_;
  std::vector<Generator> generators_;
  Step step_ = 0;
  std::vector<StimulusInput> stimulated_;  ///< In the present step.
};

}  // namespace spikemux::sim::reference
