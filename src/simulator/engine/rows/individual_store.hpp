// What the synapses of an individual row type have for themselves, by slot. Its arrays begin as zeros, so
// they take memory and time only where something is written.
#pragma once

#include <bit>
#include <cstdint>
#include <map>

#include "simulator/synapses/synapse_model.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// Of one parameter.
class OwnValues {
 public:
  explicit OwnValues(std::size_t slots) : inverted_(slots, RaggedEnd::small_pages) {}

  bool has(std::size_t slot) const { return inverted_[slot] != 0; }
  double at(std::size_t slot) const { return std::bit_cast<double>(~inverted_[slot]); }
  void set(std::size_t slot, double value) { inverted_[slot] = ~std::bit_cast<std::uint64_t>(value); }

 private:
  LargeArray<std::uint64_t> inverted_;  // All ones would be NaN, so 0 is free to stand for none.
};

struct IndividualStore {
  /// Null until the synapse has passed a spike with a parameter of its own that shapes the trace.
  const SourceTrace* own_trace(std::size_t slot) const {
    return traces.size() > 0 && traces[slot].last_step != 0 ? &traces[slot] : nullptr;
  }

  std::map<std::size_t, OwnValues> values;  ///< By the position of each individual parameter.
  LargeArray<SourceTrace> traces;           ///< Empty unless the type has_own_traces().
};

}  // namespace spikemux::sim
