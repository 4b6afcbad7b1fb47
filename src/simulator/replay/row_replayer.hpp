// Computes learned weights from their neurons' spikes, with the bits that the simulation gives.
//
// The simulation takes a spike through many synapses. A replay knows all spikes beforehand, and takes a
// synapse through many spikes: its weight is fetched once, and nothing is delivered.
#pragma once

#include <map>
#include "simulator/replay/lanes.hpp"
#include "simulator/replay/modulated_replayer.hpp"

namespace spikemux::sim {

/// One worker's replay of one SpikeTrains. The targets must have taken those spikes, and the sources must not
/// have passed them yet.
class RowReplayer {
 public:
  /// Keeps all four references.
  RowReplayer(const Model& model, const ReplaySources& sources, const ReplayTargets& targets,
              const SpikeTrains& spikes)
      : model_(model), sources_(sources), targets_(targets), spikes_(spikes) {}

  /// Changes the row's weights, by the next finish() at the latest.
  void add(const LearningRow& row);
  void finish();

 private:
  /// A source's spikes, as they lie in source_gaps_.
  struct KnownSource {
    SourceId source = ~SourceId{0};
    std::uint32_t first_gap = 0;  ///< 0 if it has none.
  };

  KnownSource know(SynapseType type, SourceId source);
  /// Of the spikes in steps_.
  void add_source_gaps(SourceTrace trace);
  void add_declared_gaps(SourceTrace trace);
  void admit_waiting();

  const Model& model_;
  const ReplaySources& sources_;
  const ReplayTargets& targets_;
  const SpikeTrains& spikes_;

  std::map<SynapseType, ModulatedReplayer> modulated_;
  SynapseType type_ = 0;  // of all that wait
  // It has one of these two.
  std::optional<StdpTraceRule> rule_;
  std::optional<SteppedRule> declared_;
  Lanes lanes_{};
  std::array<WaitingSynapse, Lanes::most_waiting> waiting_{};
  std::size_t waiting_count_ = 0;
  std::vector<Gap> source_gaps_;  // It grows only while no synapse waits. See Lanes::fallen_distance.
  std::size_t used_gaps_ = 0;
  std::vector<KnownSource> known_ = std::vector<KnownSource>(replay_window);
  std::vector<Step> steps_;
  std::vector<double> decays_;
  TraceBatch batch_{model_.step_ms};
};

}  // namespace spikemux::sim
