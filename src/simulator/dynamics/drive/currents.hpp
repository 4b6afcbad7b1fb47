// The stimuli's currents into a subgroup of neurons. Most change rarely, so one row serves many steps.
#pragma once

#include <memory>

#include "simulator/dynamics/drive/correlated_noise.hpp"
#include "simulator/dynamics/drive/stimulus_draws.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

class Currents {
 public:
  struct Row {
    const double* values;  ///< In pA, aligned and padded. Null if all are 0.
    std::int64_t last;     ///< It holds at least until this step.
  };

  Currents(const Model& model, std::size_t neurons) : model_(&model), neurons_(neurons) {}

  /// `targets` begin at the subgroup's neuron `first`. Currents are summed in the order of these calls.
  void add(const Stimulus& stimulus, std::span<const SourceId> targets, std::size_t first,
           StimulusSynapses synapses);

  /// Valid until the next call.
  Row at(Step step) {
    if (!holds_.contains(step)) sum_at(step);
    return {any_ ? sums_.data() : nullptr, holds_.last};
  }

  std::size_t bytes() const;
  /// For each target of a stimulus.
  static std::size_t target_bytes(const Current& current) {
    return plain_target_bytes + (current.is_correlated() ? CorrelatedNoise::target_bytes : 0);
  }

 private:
  static constexpr std::size_t plain_target_bytes = 3 * sizeof(double) + sizeof(Step) + sizeof(SourceId);

  struct Steps {
    bool contains(std::int64_t step) const { return first <= step && step <= last; }

    std::int64_t first = 0;
    std::int64_t last = -1;
  };

  struct Feed {
    const Stimulus* stimulus;
    std::vector<SourceId> targets;
    std::size_t first;
    StimulusSynapses synapses;
    std::vector<double> currents;  ///< With the weights ...
    Steps holds = {};              ///< ... in these steps.
    std::unique_ptr<CorrelatedNoise> correlated = {};
  };

  void sum_at(Step step);
  void renew(Feed& feed, Step step) const;

  const Model* model_;
  std::size_t neurons_;
  std::vector<Feed> feeds_;
  LargeArray<double> sums_;
  bool any_ = false;
  Steps holds_;
};

}  // namespace spikemux::sim
