// Computes learned weights from their neurons' spikes, with the bits that the simulation gives.
//
// The simulation takes a spike through many synapses. A replay knows all spikes beforehand, and takes a
// synapse through many spikes: its weight is fetched once, and nothing is delivered.
#pragma once

#include "simulator/replay/replay_sources.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {

/// Some learning synapses of one source and type.
struct LearningRow {
  SynapseType type = 0;
  SourceId source = 0;
  std::span<const std::uint32_t> targets;  ///< Positions.
  std::span<const Step> delays;
  double* weights = nullptr;
};

/// One worker's, for one SpikeTrains. The targets must have taken those, and the sources not yet passed them.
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
  struct Synapse {
    double* weight;
    const Gap* target_gap;
    std::uint32_t source_gap;  // in source_gaps_
    std::uint32_t target;
    Step delay;
    std::uint32_t turns;
  };

  void add_source_gaps(const SourceTrace& trace);
  void trace_sources(const StdpSynapse& rule);
  void find_target_gaps();
  void sort_by_turns();
  void run(const StdpSynapse& rule, std::span<const Synapse* const> synapses) const;

  const Model& model_;
  const ReplaySources& sources_;
  const ReplayTargets& targets_;
  const SpikeTrains& spikes_;

  // The batch.
  SynapseType type_ = 0;
  std::vector<Synapse> synapses_;
  std::vector<Gap> source_gaps_;
  std::vector<const Synapse*> sorted_;
  std::vector<double> decays_;
  std::vector<Step> steps_;
};

}  // namespace spikemux::sim
