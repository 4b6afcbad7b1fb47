// The neurons that the reference simulates: all of a model's, or a sample.
#pragma once

#include <numeric>

#include "simulator/model/model.hpp"

namespace spikemux::sim::reference {

/// Ascending neurons. The reference's arrays go by a neuron's *position* among them.
class Subset {
 public:
  explicit Subset(std::vector<SourceId> neurons) : neurons_(std::move(neurons)) {}
  explicit Subset(const Model& model) : neurons_(model.neurons()) {
    std::iota(neurons_.begin(), neurons_.end(), 0);
  }

  std::size_t size() const { return neurons_.size(); }
  SourceId operator[](std::size_t position) const { return neurons_[position]; }
  std::span<const SourceId> neurons() const { return neurons_; }

  /// That of the first neuron from this one on.
  std::size_t position_of(SourceId neuron) const {
    return std::ranges::lower_bound(neurons_, neuron) - neurons_.begin();
  }
  std::vector<SourceId> within(NeuronRange range) const {
    return {std::ranges::lower_bound(neurons_, range.first),
            std::ranges::lower_bound(neurons_, std::uint64_t{range.first} + range.size)};
  }

 private:
  std::vector<SourceId> neurons_;
};

}  // namespace spikemux::sim::reference
