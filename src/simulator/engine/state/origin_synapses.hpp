// The synapses of a branch's origin, with the gains that they had there. They are drawn anew for each neuron.
#pragma once

#include <map>

#include "simulator/dynamics/input/inherited_input.hpp"
#include "simulator/engine/state/redrawn_synapses.hpp"

namespace spikemux::sim {

/// Any number of threads may call it, for the neurons that are `wanted`.
class OriginSynapses {
 public:
  /// `in_flight` has the spikes in flight of all processes, by source. If there are any, it goes on asking
  /// `wanted`.
  OriginSynapses(const Model& branch, const std::function<bool(SourceId)>& wanted,
                 std::vector<Volley> in_flight);

  /// Multiplies each of a neuron's learned weights by its projection's learned_scalings().
  void scale(SourceId neuron, std::span<double> learned) const;

  /// Reads the pending sums of the neuron's item, and adds them and the spikes in flight to `inputs`, by
  /// port.
  void add_input(SourceId neuron, ByteReader& sums, std::vector<std::vector<StepInput>>& inputs) const;

 private:
  /// By step of arrival: the excitatory sum's planes, then the inhibitory one's.
  using Sums = std::map<Step, std::vector<double>>;

  double* planes_of(Step arrival, bool inhibitory, Sums& sums) const;
  void add_totals(SourceId neuron, Sums& sums, std::vector<StepInput>& inputs) const;

  const Model& branch_;
  const Model& origin_;
  Step step_;
  InputGrid grid_;
  Model apart_;  ///< The origin with a type for each projection, so that a connection tells which it is of.
  bool scales_;
  Wiring wiring_;  ///< Of the learning synapses, if their weights are scaled.
  RedrawnSynapses in_flight_;
};

}  // namespace spikemux::sim
