// Brings what a script reads from all ranks to the first, and that one's orders to all.
#pragma once

#include "launch/serving/client.hpp"
#include "launch/serving/spike_summaries.hpp"
#include "simulator/changes/change_log.hpp"
#include "simulator/engine/engine.hpp"

namespace spikemux::launch {

/// Collective. All ranks but one must give nothing.
Bytes broadcast(Communicator& communicator, Bytes own);
/// Collective. Gives the `source`'s.
sim::LogPlace place_of(Communicator& communicator, Rank source, const sim::LogPlace& own);
/// Collective. Gives the first rank's order.
Order share(Communicator& communicator, Order own);

/// Each gather is collective, and gives the body of the answer on the first rank.
class Outbound {
 public:
  Outbound(Communicator& communicator, Worker workers) : communicator_(communicator), workers_(workers) {}

  void add(std::span<const Spike> recorded, std::span<const Sample> samples);
  /// Recorded or not.
  void add_fired(std::span<const Spike> fired, const Placement& placement, const sim::Model& model);
  bool has_enough() const { return spikes_.size() + samples_.size() > 1 << 16; }
  void clear();

  /// All that was added since the last call, which is up to `step`.
  Bytes gather_events(const sim::Model& model, Step step);
  /// These throw InputError before they communicate, if the question does not fit the model.
  Bytes gather_state(const sim::Model& model, const Placement& placement, sim::Engine& engine,
                     ByteView question);
  Bytes gather_traces(const sim::Model& model, const Placement& placement, sim::Engine& engine,
                      ByteView question);
  Bytes gather_weights(const sim::Model& model, sim::Engine& engine, ByteView question);
  /// As gather_weights(), with each synapse's trace in place of its weight.
  Bytes gather_own_traces(const sim::Model& model, sim::Engine& engine, ByteView question);

 private:
  template <Plain T>
  std::vector<T> gather(std::vector<T> own);
  /// What `read` gives for each neuron on its own rank, in their order.
  template <class Read>
  Bytes gather_by_neuron(const sim::NeuronSet& neurons, const Placement& placement, Read read);
  /// What `visit` gives to its argument on any worker, sorted by key().
  template <Plain T, class Visit>
  Bytes gather_by_synapse(Visit visit);

  Communicator& communicator_;
  Worker workers_;
  std::vector<Spike> spikes_;
  std::vector<Sample> samples_;
  SpikeSummaries summaries_;
  std::uint64_t fired_ = 0;
};

}  // namespace spikemux::launch
