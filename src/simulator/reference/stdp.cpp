#include "simulator/reference/stdp.hpp"

#include <algorithm>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"

namespace spikemux::sim::reference {

namespace equations = sim::HWY_NAMESPACE;

Stdp::Stdp(const Model& model, const Subset& subset) : step_ms_(model.step_ms), spikes_(subset.size()) {
  renew(model, subset);
}

void Stdp::renew(const Model& model, const Subset& subset) {
  trace_exponents_ = trace_exponents(model, subset.neurons());
  adding_exponents_ = trace_exponents(model, subset.neurons(), TraceUse::adding);
}

void Stdp::note(Spike spike) {
  std::vector<PastSpike>& past = spikes_[spike.source];
  const PastSpike last = past.empty() ? PastSpike{0, 0} : past.back();
  const double exponent = static_cast<double>(spike.step - last.step) * adding_exponents_[spike.source];
  past.push_back({spike.step, equations::decayed(last.trace, exponent) + 1});
}

double Stdp::learn(const SynapseTypeSpec& type, const SourceTrace& trace, Step step, SourceId target,
                   Step delay, double weight) const {
  visit_learning(
      type, [&](const auto& synapse) { weight = learn_by(synapse, trace, step, target, delay, weight); });
  return weight;
}

template <class Synapse>
double Stdp::learn_by(const Synapse& synapse, const SourceTrace& trace, Step step, SourceId target,
                      Step delay, double weight) const {
  using OneLane = hwy::HWY_NAMESPACE::CappedTag<double, 1>;
  const equations::WeightRule<Synapse, OneLane> rule(synapse);
  const auto lane = [](double value) { return Set(OneLane(), value); };
  const std::vector<PastSpike>& past = spikes_[target];
  // The synapse sees the target's spikes `delay` late, so it compares them with its own less the delay.
  const std::int64_t previous = std::int64_t{trace.last_step} - delay;
  const std::int64_t now = std::int64_t{step} - delay;
  // The spike is nearly always among the last few, but there may be any number in one step.
  const auto first_after = [&](std::int64_t time) {
    std::size_t reach = 1;
    while (reach < past.size() && past[past.size() - reach].step > time) reach *= 2;
    const auto from = past.end() - static_cast<std::ptrdiff_t>(std::min(reach, past.size()));
    return std::ranges::upper_bound(from, past.end(), time, {}, &PastSpike::step);
  };

  auto spike = first_after(previous);
  const std::int64_t last = std::min(now, previous + stdp_horizon(synapse.tau_plus, step_ms_));
  for (; trace.first != 0 && spike != past.end() && spike->step <= last; ++spike) {
    const double exponent =
        static_cast<double>(spike->step - previous) * trace_exponent(step_ms_, synapse.tau_plus);
    const double term =
        equations::decayed(synapse.lambda * trace.first, GetLane(rule.log_scale(lane(weight))) + exponent);
    weight = GetLane(rule.raised(lane(weight), lane(term)));
  }
  // The source's trace is 0 for any others.
  if (spike != past.end() && spike->step <= now) weight = GetLane(rule.raised(lane(weight), lane(0)));

  const std::reverse_iterator before(first_after(now - 1));
  const double target_trace =
      before == past.rend() ? 0
                            : equations::decayed(before->trace, static_cast<double>(now - before->step) *
                                                                    trace_exponents_[target]);
  return GetLane(rule.lowered(lane(weight), lane(target_trace)));
}

}  // namespace spikemux::sim::reference
