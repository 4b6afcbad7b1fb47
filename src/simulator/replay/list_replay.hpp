// Replays the synapses of one type onto a few targets, for a reader that has them as lists by target.
//
// It holds one part at a time: each synapse carries its source's trace along, and the modulator is tabulated
// anew for these targets.
#pragma once

#include <vector>

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {

struct ListedSynapse {
  SourceId source = 0;
  Step delay = 0;
  Learned* learned = nullptr;
  SourceTrace trace;
  Step quiet_until = 0;  ///< Its source has no further spike up to that step.
};

class ListReplay {
 public:
  /// `lists` are by target, each by ascending source. All are as of the first stage that needs their slice,
  /// and the modulations as of the first of all. Keeps `model`, `targets` and `history`, which is theirs.
  ListReplay(const Model& model, SynapseType type, std::span<const SourceId> targets, SpikeHistory& history,
             std::vector<std::vector<ListedSynapse>> lists, Modulations modulations)
      : model_(model),
        type_(type),
        targets_(targets),
        history_(history),
        lists_(std::move(lists)),
        modulations_(std::move(modulations)) {}

  /// The history and the weights of `past.stored` must have been loaded from its base.
  void run_stage(const Past& past, const SpikeTrains& trains);

 private:
  void forget_spikes(Slices slices, Step undelivered);
  void replay_part(Slices slices, const PartSpikes& spikes, const ReplayTargets& targets);

  const Model& model_;
  SynapseType type_;
  std::span<const SourceId> targets_;
  SpikeHistory& history_;
  std::vector<std::vector<ListedSynapse>> lists_;
  Modulations modulations_;
};

}  // namespace spikemux::sim
