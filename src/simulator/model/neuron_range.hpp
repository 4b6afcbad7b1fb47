// Neighbouring neurons, and choices among them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

struct NeuronRange {
  SourceId first = 0;
  std::uint32_t size = 0;
  bool contains(SourceId neuron) const { return neuron - first < size; }
};

/// How many neurons lie in both.
inline std::uint32_t overlap(NeuronRange a, NeuronRange b) {
  const SourceId first = std::max(a.first, b.first);
  return std::max(first, std::min(a.first + a.size, b.first + b.size)) - first;
}

/// Some neurons of one population.
struct NeuronSet {
  NeuronRange range;                  ///< The smallest that holds them.
  std::vector<SourceId> listed = {};  ///< Ascending. Empty if they fill the range.

  bool contains(SourceId neuron) const {
    return range.contains(neuron) && (listed.empty() || std::ranges::binary_search(listed, neuron));
  }
  std::size_t size() const { return listed.empty() ? range.size : listed.size(); }
  SourceId operator[](std::size_t nth) const { return listed.empty() ? range.first + nth : listed[nth]; }
  /// How many members are below `neuron`, which need not be one.
  std::size_t position_of(std::uint64_t neuron) const {
    if (!listed.empty()) return std::ranges::lower_bound(listed, neuron) - listed.begin();
    return std::min<std::uint64_t>(neuron - std::min<std::uint64_t>(neuron, range.first), range.size);
  }
};

}  // namespace spikemux::sim
