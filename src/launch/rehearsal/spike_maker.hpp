// Makes up a model's spikes. Each neuron fires at random, at a rate of its own that is lognormal within its
// population.
#pragma once

#include <random>

#include "launch/rehearsal/activity.hpp"

namespace spikemux::launch {

class SpikeMaker {
 public:
  /// Keeps the reference.
  explicit SpikeMaker(const sim::Model& model);

  /// In no order, and valid until the next call.
  std::span<const Spike> make(Interval interval, const Activity& activity);

 private:
  const sim::Model& model_;
  std::vector<std::uint64_t> strides_;  // by population: from a neuron to the next faster one
  std::mt19937_64 random_;
  std::vector<Spike> spikes_;
};

}  // namespace spikemux::launch
