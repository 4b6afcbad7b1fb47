// Passes spikes in flight through a model that has not been built, such as a branch's origin. Its synapses
// are drawn anew for each neuron.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/neurons/spikes_in_flight.hpp"
#include "simulator/engine/state/connection_lists.hpp"

namespace spikemux::sim {

/// Any number of threads may call it, for the neurons that are `wanted`.
class RedrawnSynapses {
 public:
  using Add = std::function<void(Port port, Step arrival, double weight)>;

  /// `in_flight` has the spikes of all processes, by source. If there are any, it goes on asking `wanted`.
  /// Keeps both references.
  RedrawnSynapses(const Model& model, const InputGrid& grid, const std::function<bool(SourceId)>& wanted,
                  std::vector<Volley> in_flight);

  /// Gives `add` what pass_again() would bring the neuron after step `now`. `learned` is its list of weights.
  void pass(SourceId neuron, Step now, std::span<const double> learned, const Add& add) const;

 private:
  /// The static connections that have spikes in flight, onto neurons that are drawn together.
  struct Group {
    std::vector<SourceId> neurons;
    std::vector<std::vector<Connection>> lists;  ///< With the weights that arrive.
  };

  /// Valid until the thread's next call.
  std::span<const Connection> static_onto(SourceId neuron) const;
  std::vector<Connection> learning_onto(SourceId neuron, std::span<const double> learned) const;

  const Model& model_;
  const InputGrid& grid_;
  std::vector<Volley> in_flight_;
  std::vector<bool> has_fired_;  ///< By source: whether it is among those.
  std::vector<SourceId> fired_;
  std::function<bool(SourceId)> wanted_;
  Wiring static_;
  Wiring learning_;
  std::uint32_t group_size_;
  mutable std::mutex mutex_;
  mutable std::map<std::thread::id, Group> last_groups_;
};

}  // namespace spikemux::sim
