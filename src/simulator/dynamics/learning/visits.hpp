// What NEST's Visits do to a script's dopamine synapses, paid by the event. See journal/dopamine.md.
//
// A visit ends a slice, and NEST delivers that slice's spikes afterwards. Each takes its synapses back to its
// own step. They keep the pairings of the rest of the slice, and then make those again.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/step_factors.hpp"
#include "simulator/dynamics/learning/synapses.hpp"

namespace spikemux::sim {

/// For one type that has visits. Any threads may use it at once.
class VisitsPairings {
 public:
  /// Keeps `modulation`. `type` has the present parameters.
  VisitsPairings(const SynapseTypeSpec& type, double step_ms, const Modulation& modulation);

  /// Makes added() faster, which pays after about as many pairings as a slice has steps.
  void tabulate();
  /// Whether it is what these would give.
  bool is_of(const SynapseTypeSpec& type, const Modulation& modulation) const;

  /// Adds them to a synapse that has been advanced to its source's spike in `step`. `source` is as after the
  /// spike before. `spikes` are the target's, ascending, and have all that came before that step.
  template <class Spikes, class StepOf = std::identity>
  Learned added(Learned synapse, const SourceTrace& source, Step step, Step delay, const Spikes& spikes,
                StepOf step_of = {}) const {
    const std::int64_t now = std::int64_t{step} - delay;
    const std::int64_t last = std::min(last_arrival(source, step) - delay, std::int64_t{step} - 1);
    auto spike = spikes.end();
    while (now < last && spike != spikes.begin() && std::invoke(step_of, spike[-1]) > now) --spike;
    for (; spike != spikes.end() && std::invoke(step_of, *spike) <= last; ++spike)
      add(synapse, source, step, static_cast<Step>(std::invoke(step_of, *spike) + delay));
    return synapse;
  }

 private:
  /// For the time from a source's spike to an arrival.
  struct Ahead {
    StepFactors factors;
    double own_growth;  ///< Backwards.
  };

  Ahead ahead(Step steps) const;
  /// The last step in which a target's spike that reaches the synapse is paired twice. At most `step` if
  /// none.
  std::int64_t last_arrival(const SourceTrace& source, Step step) const;
  void add(Learned& synapse, const SourceTrace& source, Step step, Step arrival) const;

  StdpDopamineSynapse rule_;
  Visits visits_;
  double step_ms_;
  Step horizon_;
  DeclaredModulator modulator_;
  const Modulation& modulation_;
  StepFactors one_step_;
  std::vector<Ahead> aheads_;  // from one step on
};

/// The step that a script's weights are of. With visits, that is the end of the last whole slice.
Step scripts_step(const SynapseTypeSpec& type, const Modulation& modulation);
/// The same for one synapse. A spike of that slice which has passed has taken it back.
Step scripts_step(const SynapseTypeSpec& type, const Modulation& modulation, const SourceTrace& source);
/// How far synapses may be caught up before a script changes them, if all spikes up to `passed` have passed.
Step settled_step(const SynapseTypeSpec& type, const Modulation& modulation, Step passed);

}  // namespace spikemux::sim
