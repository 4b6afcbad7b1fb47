// Takes synapses that have a modulator through the time in which their sources are silent.
#pragma once

#include "simulator/dynamics/learning/learned_weight.hpp"
#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/rule_columns.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/dynamics/learning/visits.hpp"

namespace spikemux::sim {

inline Learned learned_at(WeightInRecord& weight) { return {weight.value, own_after(weight).value}; }
inline void store(Learned synapse, WeightInRecord& weight) {
  weight.value = synapse.weight;
  own_after(weight).value = synapse.own;
}

/// For one type. Any threads may use it at once.
class CatchingUp {
 public:
  /// Where a synapse lies.
  struct Ends {
    const SourceTrace& source;  ///< After its last spike.
    std::uint32_t target;       ///< A position in the history.
    Step delay;
  };

  /// Keeps the three references. `type` has the present parameters.
  CatchingUp(const SynapseTypeSpec& type, double step_ms, const Modulation& modulation,
             const SpikeHistory& history);

  /// The step that a stored synapse is of.
  Step stored_step(const SourceTrace& source) const {
    return std::max(source.last_step, modulation_.first());
  }

  /// From the end of step `from` to that of step `to`.
  Learned between(Step from, Step to, const Ends& ends, Learned synapse) const {
    return between(from, to, ends, synapse, range_);
  }
  /// As of scripts_step().
  Learned for_script(const Ends& ends, Learned stored) const { return for_script(ends, stored, range_); }
  /// See the free function.
  Learned leading_to(Learned wanted, const Ends& ends, Learned stored) const;
  /// A stored synapse's weight after the modulation's last step.
  double present_weight(const Ends& ends, Learned stored) const {
    return between(stored_step(ends.source), modulation_.last(), ends, stored).weight;
  }
  /// For a synapse that has reached its source's next spike, in `step`.
  Learned at_delivery(const Ends& ends, Step step, Learned synapse) const;

 private:
  Learned for_script(const Ends& ends, Learned stored, WeightRange range) const;
  Learned between(Step from, Step to, const Ends& ends, Learned synapse, WeightRange range) const;

  const SynapseTypeSpec& type_;
  SteppedRule rule_;
  WeightRange range_;
  const Modulation& modulation_;
  const SpikeHistory::Impl& history_;
  std::optional<VisitsPairings> visits_;
};

}  // namespace spikemux::sim
