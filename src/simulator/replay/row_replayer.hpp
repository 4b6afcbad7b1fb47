// Computes learned weights from their neurons' spikes, with the bits that the simulation gives.
//
// The simulation takes a spike through many synapses. A replay knows all spikes beforehand, and takes a
// synapse through many spikes: its weight is fetched once, and nothing is delivered.
#pragma once

#include <map>
#include "simulator/replay/lanes.hpp"
#include "simulator/replay/modulated_replayer.hpp"

namespace spikemux::sim {

/// One worker's replay of one part. The targets and the modulations must have taken its spikes, and the rows'
/// traces must not have passed them yet.
class RowReplayer {
 public:
  /// Keeps all four references.
  RowReplayer(const Model& model, const Modulations& modulations, const ReplayTargets& targets,
              const PartSpikes& spikes)
      : model_(model), modulations_(modulations), targets_(targets), spikes_(spikes) {}

  /// Whether even the type's rows whose sources do not fire must be added.
  bool changes_all(SynapseType type) const {
    return targets_.rounds(type).any() || model_.synapse_types[type].transmitter;
  }
  /// Changes the row's weights, by the next finish() at the latest.
  void add(const LearningRow& row);
  /// For the row that was added last: its trace after the part's spikes.
  const SourceTrace& trace_after(const LearningRow& row) const;
  /// Likewise, unless changes_all(): see PartSpikes::quiet_until().
  Step quiet_until(const LearningRow& row);
  void finish();

 private:
  static constexpr GapPlace none = ~GapPlace{0};
  /// A source's spikes, as they lie in source_gaps_.
  struct KnownSource {
    SourceId source = ~SourceId{0};
    GapPlace first_gap = none;
  };

  /// What follows the part, for such a source.
  struct Afterwards {
    SourceTrace trace;
    Step quiet_until = 0;  ///< 0 until it is asked for.
  };

  KnownSource know(const LearningRow& row);
  /// Both pass the spikes in steps_ through the trace.
  void add_source_gaps(SourceTrace& trace);
  void add_declared_gaps(SourceTrace& trace);
  void add_gap(double trace, Step start, Step end);
  void admit_waiting();

  const Model& model_;
  const Modulations& modulations_;
  const ReplayTargets& targets_;
  const PartSpikes& spikes_;

  std::map<SynapseType, ModulatedReplayer> modulated_;
  SynapseType type_ = 0;  // of all that wait
  // It has one of these two.
  std::optional<StdpTraceRule> rule_;
  std::optional<SteppedRule> declared_;
  Lanes lanes_{};
  std::array<WaitingSynapse, Lanes::most_waiting> waiting_{};
  std::size_t waiting_count_ = 0;
  // Both grow only while no synapse waits.
  std::vector<Gap> source_gaps_;
  std::vector<std::array<double, 2>> fallen_traces_;
  std::size_t used_gaps_ = 0;
  std::vector<KnownSource> known_ = std::vector<KnownSource>(replay_window);
  std::vector<Afterwards> afterwards_ = std::vector<Afterwards>(replay_window);  // like those
  std::vector<Step> steps_;
  std::vector<double> decays_;
  TraceBatch batch_{model_.step_ms};
};

}  // namespace spikemux::sim
