// The reference's STDP: every spike of every neuron is kept, and each synapse looks for itself.
#pragma once

#include <vector>

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/reference/subset.hpp"

namespace spikemux::sim::reference {

class Stdp {
 public:
  /// Its calls name a neuron by its position.
  Stdp(const Model& model, const Subset& subset);

  /// After the model was edited.
  void renew(const Model& model, const Subset& subset);
  /// Forgets the spikes of all neurons but those that are `kept`, which may be empty.
  void keep_spikes_of(const std::vector<bool>& kept);
  /// In step order.
  void note(Spike spike);

  /// The synapse after a spike sent at `step`. `trace` is from before that spike.
  Learned learn(const SynapseTypeSpec& type, const Modulation* modulation, const SourceTrace& trace,
                Step step, SourceId target, Step delay, Learned synapse) const;

  /// A synapse with a modulator, from the end of one step to that of another. Its source does not fire
  /// between.
  Learned drift(const SynapseTypeSpec& type, const Modulation& modulation, const SourceTrace& trace,
                Step from, Step to, SourceId target, Step delay, Learned synapse, WeightRange range) const;

 private:
  struct PastSpike {
    std::int64_t step;
    double trace;       ///< Just after it.
    double slow_trace;  ///< Just before it.
  };

  template <class Synapse>
  double learn_by(const Synapse& synapse, const SourceTrace& trace, Step step, SourceId target, Step delay,
                  double weight) const;
  template <class Rule>
  Learned follow(const Rule& rule, const SourceTrace& trace, Step step, SourceId target, Step delay,
                 Learned synapse) const;
  std::vector<PastSpike>::const_iterator first_after(SourceId target, std::int64_t step) const;
  /// Without the spikes of that step.
  double target_trace(SourceId target, std::int64_t step, Counting counting) const;

  double step_ms_;
  std::vector<double> trace_exponents_;
  std::vector<double> adding_exponents_;
  std::vector<double> slow_exponents_;
  std::vector<Counting> slow_countings_;
  std::vector<std::vector<PastSpike>> spikes_;
};

}  // namespace spikemux::sim::reference
