#include "simulator/dynamics/learning/catching_up.hpp"

#include "simulator/dynamics/learning/spike_history.hpp"
#include "simulator/dynamics/learning/stdp_equations-inl.hpp"

namespace spikemux::sim {

CatchingUp::CatchingUp(const SynapseTypeSpec& type, double step_ms, const Modulation& modulation,
                       const SpikeHistory& history)
    : type_(type),
      rule_(declared_state(type).value(), step_ms),
      range_(rule_.state.modulator.value().range),
      modulation_(modulation),
      history_(history.impl()) {
  if (type.visits) visits_.emplace(type, step_ms, modulation);
}

Learned CatchingUp::for_script(const Ends& ends, Learned stored, WeightRange range) const {
  return between(stored_step(ends.source), scripts_step(type_, modulation_, ends.source), ends, stored,
                 range);
}

Learned CatchingUp::at_delivery(const Ends& ends, Step step, Learned synapse) const {
  synapse.weight = modulation_.delivered(synapse.weight, step);
  if (!visits_) return synapse;
  return visits_->added(synapse, ends.source, step, ends.delay, history_.past[ends.target].steps);
}

Learned CatchingUp::leading_to(Learned wanted, const Ends& ends, Learned stored) const {
  return sim::leading_to(wanted, stored, range_, [&](Learned synapse, WeightRange range) {
    return for_script(ends, synapse, range);
  });
}

Learned CatchingUp::between(Step from, Step to, const Ends& ends, Learned synapse, WeightRange range) const {
  const SourceTrace& source = ends.source;
  const std::int64_t delay = ends.delay, seen = from - delay;
  const std::int64_t last =
      std::min<std::int64_t>(to, std::int64_t{source.last_step} + rule_.pairing_steps(source)) - delay;
  if (seen < last && seen < history_.newest[ends.target].step) {
    const std::vector<std::int32_t>& steps = history_.past[ends.target].steps;
    const std::int32_t* end = steps.data() + steps.size();
    for (const std::int32_t* spike = first_after(steps.data(), end, seen); spike != end && *spike <= last;
         ++spike) {
      const auto step = static_cast<Step>(*spike + delay);
      modulation_.advance(synapse, std::exchange(from, step), step, range);
      const double trace =
          HWY_NAMESPACE::decayed(source.first, (step - source.last_step) * rule_.source_exponent);
      visit_declared(type_, [&](const auto& rule) { rule.at_target_spike(synapse, {trace}); });
    }
  }
  modulation_.advance(synapse, from, to, range);
  return synapse;
}

}  // namespace spikemux::sim
