// The learned weights of a process's rows, as brief checkpoints need them: see spikemux/replay.hpp.
#pragma once

#include "simulator/engine/rows/network.hpp"
#include "simulator/engine/state/shortcuts.hpp"
#include "simulator/replay/replay_sources.hpp"

namespace spikemux::sim {

/// Gives every learning synapse the weight that `model` starts it with. That is the network's model, or its
/// origin's.
void draw_first_weights(const Model& model, Network& network, Workers& workers);

/// See Replayer::acts_on().
bool acts_on(const Model& model, SourceId source, Slices needed);

/// It keeps the sources' traces from one stage to the next, so that each is sent to all processes only once.
class WeightReplay {
 public:
  /// Collective. Changes nothing but the weights. `are_first` if those are as the network was built.
  void run_stage(Network& network, Communicator& communicator, Workers& workers, const Past& past,
                 bool are_first);

  /// Collective, after the last stage.
  void make_whole(Network& network, Communicator& communicator, Workers& workers, ItemReader& brief,
                  ItemWriter& whole) const;

 private:
  Step step_ = 0;  // of the last stage
  std::optional<ReplaySources> sources_;
  Shortcuts shortcuts_;
  LargeArray<double> list_room_;
};

/// This process's term of the sum of weight_digest() over all learning synapses.
Digest digest_of_weights(Network& network, Workers& workers, const SpikeHistory& history);

}  // namespace spikemux::sim
