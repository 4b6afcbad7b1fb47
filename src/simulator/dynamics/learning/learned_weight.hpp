// Learned weights that lie within their synapses' records.
#pragma once

#include <cstddef>

namespace spikemux::sim {

/// At any address.
struct [[gnu::packed, gnu::may_alias]] WeightInRecord {
  double value;
};

/// The Learned::own that follows a weight, if its rule has one.
inline WeightInRecord& own_after(WeightInRecord& weight) { return (&weight)[1]; }

/// Those of neighbouring synapses.
struct LearnedWeights {
  WeightInRecord& operator[](std::size_t i) const {
    return *reinterpret_cast<WeightInRecord*>(static_cast<std::byte*>(first) + i * stride);
  }

  void* first = nullptr;
  std::size_t stride = sizeof(double);
};

}  // namespace spikemux::sim
