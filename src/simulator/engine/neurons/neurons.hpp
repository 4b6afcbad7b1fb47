// A process's neurons, in tiles that its workers take through the intervals.
#pragma once

#include <memory>

#include "simulator/dynamics/groups/neuron_group.hpp"
#include "simulator/engine/input/port_inputs.hpp"
#include "simulator/engine/layout/claims.hpp"
#include "simulator/engine/neurons/source_traces.hpp"
#include "simulator/engine/neurons/spikes_in_flight.hpp"

namespace spikemux::sim {

/// The earlier of two overflows, where step 0 means none.
inline Spike first_overflow(Spike a, Spike b) { return a.step == 0 || (b.step != 0 && b < a) ? b : a; }

class Neurons {
 public:
  /// Of one worker's last update.
  struct alignas(64) Results {
    std::vector<Spike> fired;
    Spike overflow;  ///< Its step is 0 if there was none.
  };

  Neurons(Network& network, Workers& workers, PortInputs& input);

  /// Before each update, while no worker is in one.
  void offer_tiles(Worker worker);
  /// Called by all workers. Each takes its own tiles, and then, where work is shared, those that are left.
  /// If the spikes `are_held`, note_sent() must follow before they are exchanged.
  void update(Worker worker, Interval interval, bool are_held = false);
  /// Each neuron's spikes come in step order, and `now` is the last step that was updated.
  void note_sent(Worker worker, std::span<const Spike> fired, Step now);
  /// Adds the spikes of the worker's last update to the history(), while no worker reads theirs. No synapse
  /// asks for them before the next update, since its delay is an interval or more.
  void complete_history(Worker worker);
  /// For the tiles of the worker's last update, and the interval after it. See NeuronGroup::draw_ahead.
  bool draw_ahead(Worker worker);
  const Results& results(Worker worker) const { return results_[worker]; }
  /// The worker's own go back to step 0.
  void reset(Worker worker);
  /// After the model was edited. A new tau_minus replaces the history().
  void renew(Workers& workers, const Renewal& renewal);
  /// Of one of this process's neurons.
  double read(SourceId neuron, const Recordable& what);

  NeuronGroup& tile_at(std::uint32_t position) { return *tiles_[position >> geometry_.tile_bits]; }
  std::span<const SourceId> neurons_of(std::uint32_t tile) const { return tile_neurons_[tile]; }
  /// Null if no synapse learns.
  SpikeHistory* history() const { return history_.get(); }
  SampleStore& samples() { return samples_; }
  SourceTraces& traces() { return traces_; }
  SpikesInFlight& in_flight() { return in_flight_; }
  std::size_t bytes() const;

 private:
  struct alignas(64) PerWorker {
    TraceBatch trace_batch;
    std::vector<std::uint32_t> tiles = {};
    std::uint32_t slowest = 0;  ///< Of those, in the last update.
    Interval next_interval = {};
    std::vector<NeuronGroup*> undrawn = {};  ///< Those of its last update that may still draw ahead.
    bool lacks_history = false;
    std::vector<InputRows> input = {};  ///< By port, of the tile that is being updated.
  };

  void deal_tiles();
  void update_tile(Worker worker, std::uint32_t tile, Interval interval);
  void renew_history();

  Network& network_;
  const InputGeometry& geometry_;
  PortInputs& input_;
  SampleStore samples_;
  std::vector<std::unique_ptr<NeuronGroup>> tiles_;
  std::vector<std::span<const SourceId>> tile_neurons_;
  Claims claims_;
  std::vector<PerWorker> workers_;
  std::vector<Results> results_;
  std::unique_ptr<SpikeHistory> history_;
  SourceTraces traces_;
  SpikesInFlight in_flight_;
  bool has_silent_ = has_silent_neurons(network_.model());
  bool has_visits_ = false;
};

}  // namespace spikemux::sim
