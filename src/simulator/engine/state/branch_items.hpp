// Turns the checkpoint of a branch's origin into one of the branch's own model, item by item as it is loaded.
//
// Most changes leave the state as it is. But a new initial value replaces a variable, a new gain scales
// learned weights, and the input on its way keeps the old gain. No checkpoint is ever saved at the step that
// was loaded, so the one of the origin's step always is the origin's.
#pragma once

#include "simulator/dynamics/groups/saved_neuron.hpp"
#include "simulator/dynamics/input/grid_change.hpp"
#include "simulator/engine/state/origin_synapses.hpp"
#include "simulator/engine/state/rewired_items.hpp"
#include "spikemux/run.hpp"

namespace spikemux::sim {

class BranchItems final : public ItemReader {
 public:
  static bool are_needed(const Model& model, Step step);

  /// Collective. Keeps `model` and `saved` by reference.
  BranchItems(const Model& model, const Placement& placement, Communicator& communicator, ItemReader& saved);

  void read(SourceId neuron, Bytes& item) override;
  Totals totals() const override { return saved_.totals(); }

 private:
  std::vector<Volley> gather_spikes_in_flight(const Placement& placement, Communicator& communicator);
  void write_new_neuron(SourceId id, ByteWriter& out) const;
  void set_neuron(SourceId id, SavedNeuron& neuron) const;
  void copy_traces(SourceId neuron, ByteReader& in, ByteWriter& out) const;

  const Model& model_;
  ItemReader& saved_;
  bool has_traces_;                         ///< In the origin.
  std::optional<OriginSynapses> synapses_;  ///< If they, their weights or the grid have changed.
  std::optional<RewiredItems> rewired_;     ///< Only a script adds or removes synapses.
};

}  // namespace spikemux::sim
