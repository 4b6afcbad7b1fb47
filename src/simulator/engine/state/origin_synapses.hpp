// The synapses of a branch's origin, with the gains that they had there. They are drawn anew for each neuron.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "simulator/dynamics/input/inherited_input.hpp"
#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/neurons/spikes_in_flight.hpp"
#include "simulator/engine/state/connection_lists.hpp"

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

  /// The connections that have spikes in flight, onto neurons that are drawn together.
  struct Group {
    std::vector<SourceId> neurons;
    std::vector<std::vector<Connection>> lists;  ///< With the weights that arrive.
  };

  /// Valid until the thread's next call.
  std::span<const Connection> fired_onto(SourceId neuron) const;
  double* planes_of(Step arrival, bool inhibitory, Sums& sums) const;
  /// `sums` are by port.
  void pass_spikes(SourceId neuron, std::span<Sums> sums) const;
  void add_totals(SourceId neuron, Sums& sums, std::vector<StepInput>& inputs) const;

  const Model& branch_;
  const Model& origin_;
  Step step_;
  InputGrid grid_;
  Model apart_;  ///< The origin with a type for each projection, so that a connection tells which it is of.
  std::vector<Volley> in_flight_;
  std::vector<bool> has_fired_;  ///< By source: whether it is among those.
  std::vector<SourceId> fired_;
  std::function<bool(SourceId)> wanted_;
  bool scales_;
  Wiring wiring_;
  std::uint32_t group_size_;
  mutable std::mutex mutex_;
  mutable std::map<std::thread::id, Group> last_groups_;
};

}  // namespace spikemux::sim
