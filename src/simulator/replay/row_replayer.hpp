// Computes learned weights from their neurons' spikes, with the bits that the simulation gives.
//
// The simulation takes a spike through many synapses. A replay knows all spikes beforehand, and takes a
// synapse through many spikes: its weight is fetched once, and nothing is delivered.
#pragma once

#include "simulator/dynamics/learned_weight.hpp"
#include "simulator/replay/replay_sources.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {

/// Some learning synapses of one source and type.
struct LearningRow {
  SynapseType type = 0;
  SourceId source = 0;
  std::span<const std::uint32_t> targets;  ///< Positions.
  std::span<const Step> delays;
  LearnedWeights weights;
};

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
  /// Synapses that wait for others with about as many turns.
  struct WaitingSynapses {
    Lanes lanes{};
    std::array<LearnedWeight*, Lanes::size> weights{};
    std::uint32_t size = 0;
    std::uint32_t turns = 0;
  };

  /// Returns the first gap of the source's spikes in steps_.
  const Gap* add_source_gaps(SourceTrace trace);
  WaitingSynapses& group_for(std::uint32_t turns);
  void run(WaitingSynapses& group) const;

  const Model& model_;
  const ReplaySources& sources_;
  const ReplayTargets& targets_;
  const SpikeTrains& spikes_;

  SynapseType type_ = 0;  // of all that wait
  const StdpSynapse* rule_ = nullptr;
  std::vector<WaitingSynapses> groups_;
  std::vector<Gap> source_gaps_;  // It grows only while no synapse waits.
  std::vector<Step> steps_;
  std::vector<double> decays_;
};

}  // namespace spikemux::sim
