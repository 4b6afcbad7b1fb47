// StdpKernel's last pass for a DeclaredRule: it takes the pairings that look_up() has found to the handlers.
#pragma once

#include "simulator/dynamics/learning/learned_weight.hpp"
#include "simulator/dynamics/learning/rule_columns.hpp"
#include "simulator/dynamics/learning/stdp_work.hpp"

namespace spikemux::sim {

class RuleChanges {
 public:
  /// Keeps the reference.
  explicit RuleChanges(StdpWork& work) : work_(work) {}

  /// In place of change_weights(), for a batch without row vectors.
  void change_weights(const SteppedRule& rule);

 private:
  /// slow_trace(i, target) gives the target's slow trace at the round's i-th pairing.
  template <class SlowTrace>
  void pass_round(const SteppedRule& rule, const Round& round, SlowTrace slow_trace);
  void pass_chains(const SteppedRule& rule);
  void pass_forgotten_spikes(const SteppedRule& rule);
  void let_source_traces_fall(const SteppedRule& rule);
  void pass_source_spikes(const SteppedRule& rule);
  /// With a modulator, these take the columns' synapses up to their spikes.
  void advance_to_targets(const SteppedRule& rule, const Round& round, std::size_t first, std::size_t size);
  void advance_to_sources(const SteppedRule& rule, std::size_t first, std::size_t size);
  void advance(const Modulation& modulation, WeightRange range, std::size_t column, Step from, Step to);
  /// Both between the lanes and the columns, around a target's spike.
  void load(std::span<const SynapseKey> keys);
  void store(std::span<const SynapseKey> keys);

  bool has_own() const { return work_.batch->synapses.doubles > 1; }
  WeightInRecord& weight_in_record(std::size_t lane) const {
    const StdpBatch& batch = *work_.batch;
    return LearnedWeights{batch.base + batch.synapses.address_bytes + work_.offsets[lane]}[0];
  }
  const SynapseTypeSpec& type() const { return *work_.batch->synapses.type; }

  StdpWork& work_;
  RuleColumns columns_;
  Column<std::uint8_t> has_paired_ = {};  // by lane
  Column<Step> steps_ = {};   // by lane, with a modulator: that of its last event, or 0 before the first
  Column<double> owns_ = {};  // by lane
  StdpBatch::Array<std::array<double, 2>> at_spike_ = {};  // by row: the source's traces, fallen
};

}  // namespace spikemux::sim
