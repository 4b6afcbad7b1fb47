// Pending input in its smallest form: the spikes whose input has not all arrived.
//
// Static synapses give a spike the same input whenever it passes them. So a checkpoint of a model that has no
// others holds each neuron's last few spikes instead of its pending sums, and loading it passes them again.
// A model that learns keeps them for its BriefInput.
#pragma once

#include <functional>
#include <vector>

#include "simulator/model/model.hpp"
#include "simulator/replay/stored_neuron.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::sim {

/// Whether such a synapse still tells what its source's last spike has delivered.
inline bool can_pass_again(const SynapseTypeSpec& type) { return learns(type) || !has_trace(type); }

/// A source's spikes in one step. A parrot may fire millions.
struct Volley {
  SourceId source = 0;
  Step step = 0;
  std::uint32_t count = 1;
  friend auto operator<=>(const Volley&, const Volley&) = default;
};

/// The last spikes of a process's neurons, each for as long as its source's longest delay. Workers may add
/// and load at the same time.
class SpikesInFlight {
 public:
  /// It keeps none unless spikes_give_input(), or the model learns.
  SpikesInFlight(const Model& model, Worker workers);

  /// Forgets all. No delay in any process is longer than `longest_delay`.
  void restart(Step longest_delay);
  /// Adds spikes up to step `now`.
  void add(Worker worker, std::span<const Spike> fired, Step now);

  /// Those whose input may arrive after step `now`, by source.
  std::vector<Volley> list(Step now) const;
  /// Writes one neuron's part of such a list.
  static void save(std::span<const Volley> list, SourceId neuron, Step now, ByteWriter& out);
  /// Takes what save() has written.
  static std::vector<Volley> read(SourceId neuron, Step now, ByteReader& in);
  void load(Worker worker, SourceId neuron, Step now, ByteReader& in);

 private:
  /// Of the sources from `first` up to the next one's.
  struct Reach {
    SourceId first;
    Step longest_delay;
  };
  struct alignas(64) List {
    std::vector<Volley> volleys;
    std::size_t size_when_pruned = 0;
  };

  bool has_arrived(Volley volley, Step now) const;

  std::vector<Reach> reaches_;
  Step longest_delay_ = 0;
  std::vector<List> lists_;  // by worker
};

/// Collective: shows all processes' volleys, a bounded number at a time. Those and `own` are by source.
void gather_volleys(Communicator& communicator, std::span<const Volley> own,
                    const std::function<void(std::span<const Volley>)>& visit);
/// The same, all at once.
std::vector<Volley> all_volleys(Communicator& communicator, std::span<const Volley> own);

}  // namespace spikemux::sim
