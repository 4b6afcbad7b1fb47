#include "simulator/reference/stdp.hpp"

#include <algorithm>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/stdp_equations-inl.hpp"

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

double Stdp::learn(const StdpSynapse& rule, const SourceTrace& trace, Step step, SourceId target, Step delay,
                   double weight) const {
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

  if (trace.first != 0) {
    const std::int64_t last = std::min(now, previous + stdp_horizon(rule, step_ms_));
    auto spike = first_after(previous);
    for (; spike != past.end() && spike->step <= last; ++spike) {
      const double exponent =
          static_cast<double>(spike->step - previous) * trace_exponent(step_ms_, rule.tau_plus);
      weight = equations::potentiated(weight, rule.lambda * trace.first, rule.mu, exponent);
    }
  }

  const std::reverse_iterator before(first_after(now - 1));
  const double target_trace =
      before == past.rend() ? 0
                            : equations::decayed(before->trace, static_cast<double>(now - before->step) *
                                                                    trace_exponents_[target]);
  return equations::depressed(weight, rule.lambda * rule.alpha, target_trace);
}

}  // namespace spikemux::sim::reference
