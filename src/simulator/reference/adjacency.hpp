// The reference's wiring: a list of synapses for each source.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/reference/source_numbers.hpp"
#include "simulator/reference/subset.hpp"
#include "simulator/wiring/wiring.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim::reference {

struct Synapse {
  std::uint32_t target;  ///< Its position.
  float weight;          ///< A static synapse's effective weight.
  std::uint16_t delay;
  std::uint16_t type;
};
static_assert(sizeof(Synapse) == 12 && max_delay_steps <= UINT16_MAX && max_synapse_types <= UINT16_MAX &&
              most_ports <= UINT8_MAX);

struct SynapseState {
  SourceTrace trace;
  double weight;
  bool is_double;
};

/// So many synapses ahead, the memory that they will write is fetched.
inline constexpr std::size_t prefetch_distance = 32;

/// Whether the type's synapses have a SynapseState.
inline bool has_state(const Model& model, const InputGrid& grid, SynapseType type) {
  return has_trace(model.synapse_types[type]) || grid.has_doubles(type);
}

class Adjacency {
 public:
  Adjacency(const Model& model, const InputGrid& grid, const Wiring& wiring, const Subset& targets);

  bool has_synapses(SourceId source) const { return numbers_.contains(source); }

  std::span<const Synapse> synapses_of(SourceId source) const {
    return {synapses_.data() + starts_[numbers_[source]].synapse,
            synapses_.data() + starts_[numbers_[source + 1]].synapse};
  }
  /// A state for each of the source's synapses that has one, in their order.
  SynapseState* states_of(SourceId source) { return states_.data() + starts_[numbers_[source]].state; }

  /// The Learned::own of one of those. Null if no rule of the model has any.
  double* own_of(const SynapseState& state) {
    return owns_.size() == 0 ? nullptr : &owns_[&state - states_.data()];
  }
  /// For one of those of synapses_of().
  Port port_of(const Synapse& synapse) const {
    return ports_.size() == 0 ? 0 : ports_[&synapse - synapses_.data()];
  }

  std::uint64_t size() const { return starts_.back().synapse; }
  Step max_delay() const { return max_delay_; }

 private:
  struct Position {
    std::uint64_t synapse = 0;
    std::uint64_t state = 0;
  };

  void allocate(const Model& model, const InputGrid& grid, const Wiring& wiring,
                std::span<const SourceId> neurons);
  /// `next` has each source's next free position.
  void place(const Model& model, const InputGrid& grid, const ConnectionBatch& batch,
             std::span<Position> next);

  SourceNumbers numbers_;
  std::vector<Position> starts_;  ///< By those numbers.
  LargeArray<Synapse> synapses_;
  LargeArray<std::uint8_t> ports_;  ///< By synapse. Empty if no neuron has several.
  LargeArray<SynapseState> states_;
  LargeArray<double> owns_;  ///< By state.
  Step max_delay_ = 1;
};

}  // namespace spikemux::sim::reference
