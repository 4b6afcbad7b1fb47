// RowReplayer's work for a rule with a modulator. One synapse at a time goes through its source's spikes and
// the catch-ups.
#pragma once

#include <vector>

#include "simulator/dynamics/learning/catching_up.hpp"
#include "simulator/replay/learning_row.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {

/// For one type. Its arguments are RowReplayer's.
class ModulatedReplayer {
 public:
  ModulatedReplayer(const Model& model, const Modulation& modulation, const ReplayTargets& targets,
                    const PartSpikes& spikes, SynapseType type);

  void replay(const LearningRow& row);
  /// That row's, after the spikes.
  const SourceTrace& trace_after() const { return passages_.back().before; }

 private:
  /// A source's spike, with its traces after the one before, and as they have fallen since.
  struct Passage {
    SourceTrace before;
    Step step;
    AtSourceSpike seen = {};
  };

  /// One more follows them, with only the traces after the last.
  void list_passages(SourceId source, SourceTrace trace);
  Learned replay(std::uint32_t position, Step delay, Learned synapse) const;

  const ReplayTargets& targets_;
  const PartSpikes& spikes_;
  SynapseType type_;
  SteppedRule rule_;
  CatchingUp catching_up_;
  std::vector<Step> catch_ups_;
  std::vector<Passage> passages_;
  TraceBatch batch_;
  std::vector<Step> steps_;
};

}  // namespace spikemux::sim
