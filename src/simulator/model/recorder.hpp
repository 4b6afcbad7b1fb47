// What a run measures beside its spikes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "simulator/model/neuron_range.hpp"
#include "simulator/neurons/neuron_model.hpp"
#include "simulator/stimuli/signal.hpp"
#include "spikemux/types.hpp"

namespace spikemux::sim {

/// Reads the neurons' state at the end of a step. A sample's index is a position in `recordables`.
struct Multimeter {
  static constexpr std::string_view name = "multimeter";
  std::vector<const Recordable*> recordables;
};

/// Reads the weights of one type onto the neurons, once all spikes up to the step have passed. A sample's
/// source is the synapse's target, and its index counts that target's synapses of the type, by ascending
/// source and then as they were drawn. Weights that do not learn leave no samples, since the wiring has them.
struct WeightSampler {
  static constexpr std::string_view name = "weight_sampler";
  SynapseType type = 0;
};

/// Records each spike that passes a plastic synapse of one type onto the neurons, with the weight that it
/// delivers. Each such *event* is two samples of its target, in the step of the spike: the number of the
/// sender, and then the weight. A target's events of one step go by sender, and then by weight.
struct WeightRecorder {
  static constexpr std::string_view name = "weight_recorder";
  SynapseType type = 0;
  NeuronSet senders = {};
};

struct Recorder {
  /// The first step from `step` on in which it samples. Past max_step if there is none.
  std::uint64_t next_sample(std::uint64_t step) const {
    const std::uint64_t next =
        (std::max(step, std::uint64_t{start} + 1) + interval - 1) / interval * interval;
    return next <= stop ? next : std::uint64_t{max_step} + 1;
  }
  bool samples_in(Step step) const { return next_sample(step) == step; }

  std::string name;
  /// Sample::recorder. It follows from the name and from what an index means, so that a branch keeps its
  /// origin's samples exactly where they mean the same.
  std::uint32_t id = 0;
  std::variant<Multimeter, WeightSampler, WeightRecorder> model;
  std::size_t population = 0;  ///< But a WeightRecorder's neurons may be of several.
  NeuronSet neurons;
  Step interval = 1;
  Step start = 0;
  Step stop = max_step;
};

inline bool has_weight_recorder(std::span<const Recorder> recorders) {
  return std::ranges::any_of(
      recorders, [](const Recorder& each) { return std::holds_alternative<WeightRecorder>(each.model); });
}

}  // namespace spikemux::sim
