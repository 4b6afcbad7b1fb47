// RowReplayer's work for a DeclaredRule. In a *turn*, each synapse in a lane passes its target's next spike
// if that is due, and then its source's if that is.
#pragma once

#include "simulator/dynamics/learning/catching_up.hpp"
#include "simulator/dynamics/learning/rule_columns.hpp"
#include "simulator/replay/learning_row.hpp"
#include "simulator/replay/replay_sources.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {

/// Its calls are RowReplayer's.
class RuleReplayer {
 public:
  RuleReplayer(const Model& model, const ReplaySources& sources, const ReplayTargets& targets,
               const SpikeTrains& spikes)
      : model_(model), sources_(sources), targets_(targets), spikes_(spikes), batch_(model.step_ms) {}

  void add(const LearningRow& row);
  void finish();

 private:
  /// A source's spike, with its traces after the one before.
  struct Passage {
    SourceTrace before;
    Step step;
  };
  /// A source's passages. One more lies at the `end`, with only the traces after them.
  struct KnownSource {
    SourceId source = ~SourceId{0};
    std::uint32_t first = 0;
    std::uint32_t end = 0;
  };
  struct Lane {
    WeightInRecord* home;
    Learned learned;
    const Gap* target;  ///< It ends with the first spike that the synapse has yet to see.
    double delay;
    std::uint32_t position;
    std::uint32_t passage;
    std::uint32_t end;
    std::uint32_t round;  ///< The next of the ReplayedRounds.
    bool has_paired;
  };

  KnownSource know(SynapseType type, SourceId source);
  /// With a modulator, one synapse at a time goes through its source's spikes and the catch-ups.
  void replay_modulated(const LearningRow& row, KnownSource known);
  void take_turn();
  void pass_target_spikes();
  void pass_source_spikes();
  /// Those before its source's next spike.
  void pass_rounds(Lane& lane) const;
  /// Both between a chosen lane and its column. The first returns the lane.
  Lane& load(std::size_t i);
  void store(std::size_t size);
  bool is_targets_turn(const Lane& lane) const {
    return lane.target->end + lane.delay <= passages_[lane.passage].step;
  }

  const Model& model_;
  const ReplaySources& sources_;
  const ReplayTargets& targets_;
  const SpikeTrains& spikes_;

  SynapseType type_ = 0;  // of all lanes
  std::optional<SteppedRule> rule_;
  std::optional<CatchingUp> catching_up_;  // if it has a modulator
  std::vector<Step> catch_ups_;
  std::vector<Lane> lanes_;
  RuleColumns columns_;
  std::array<Lane*, RuleColumns::capacity> chosen_{};  // by column
  std::vector<Passage> passages_;
  std::vector<KnownSource> known_ = std::vector<KnownSource>(replay_window);
  TraceBatch batch_;
  std::vector<Step> steps_;
};

}  // namespace spikemux::sim
