#include "simulator/reference/stdp.hpp"

#include <algorithm>
#include <utility>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/learning/visits.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"

namespace spikemux::sim::reference {

namespace equations = sim::HWY_NAMESPACE;

Stdp::Stdp(const Model& model, const Subset& subset) : step_ms_(model.step_ms) { renew(model, subset); }

void Stdp::renew(const Model& model, const Subset& subset) {
  spikes_.resize(subset.size());
  trace_exponents_ = trace_exponents(model, subset.neurons());
  adding_exponents_ = trace_exponents(model, subset.neurons(), TraceUse::adding);
  slow_exponents_ = trace_exponents(model, subset.neurons(), TraceUse::slow);
  slow_countings_ = slow_countings(model, subset.neurons());
}

void Stdp::keep_spikes_of(const std::vector<bool>& kept) {
  for (std::size_t neuron = 0; neuron < spikes_.size(); ++neuron) {
    if (kept.empty() || !kept[neuron]) spikes_[neuron].clear();
  }
}

void Stdp::note(Spike spike) {
  std::vector<PastSpike>& past = spikes_[spike.source];
  if (past.empty()) return past.push_back({spike.step, 1, 0});
  const PastSpike last = past.back();
  const auto gap = static_cast<double>(spike.step - last.step);
  const double slow = slow_countings_[spike.source] == Counting::all ? last.slow_trace + 1 : 1;
  past.push_back({spike.step, equations::decayed(last.trace, gap * adding_exponents_[spike.source]) + 1,
                  equations::decayed(slow, gap * slow_exponents_[spike.source])});
}

Learned Stdp::drift(const SynapseTypeSpec& type, const Modulation& modulation, const SourceTrace& trace,
                    Step from, Step to, SourceId target, Step delay, Learned synapse,
                    WeightRange range) const {
  const RuleState state = declared_state(type).value();
  for (auto spike = first_after(target, std::int64_t{from} - delay);
       trace.first != 0 && spike != spikes_[target].end(); ++spike) {
    const auto step = static_cast<Step>(spike->step + delay);
    const Step age = step - trace.last_step;
    if (step > to || age > stdp_horizon(state.source.tau_ms, step_ms_)) break;
    modulation.advance(synapse, std::exchange(from, step), step, range);
    const double seen = equations::decayed(trace.first, age * trace_exponent(step_ms_, state.source.tau_ms));
    visit_declared(type, [&](const auto& rule) { rule.at_target_spike(synapse, {seen}); });
  }
  modulation.advance(synapse, from, to, range);
  return synapse;
}

Learned Stdp::learn(const SynapseTypeSpec& type, const Modulation* modulation, const SourceTrace& trace,
                    Step step, SourceId target, Step delay, Learned synapse) const {
  if (modulation != nullptr) {
    const Step from = std::max(trace.last_step, modulation->first());
    const WeightRange range = modulator_of(type).value().range;
    synapse = drift(type, *modulation, trace, from, step, target, delay, synapse, range);
    synapse.weight = modulation->delivered(synapse.weight, step);
    if (type.visits) {
      synapse = VisitsPairings(type, step_ms_, *modulation)
                    .added(synapse, trace, step, delay, spikes_[target], &PastSpike::step);
    }
  }
  visit_pair_stdp(type, [&](const auto& rule) {
    synapse.weight = learn_by(rule, trace, step, target, delay, synapse.weight);
  });
  visit_declared(type,
                 [&](const auto& rule) { synapse = follow(rule, trace, step, target, delay, synapse); });
  return synapse;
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
  auto spike = first_after(target, previous);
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

  return GetLane(rule.lowered(lane(weight), lane(target_trace(target, now, Counting::all))));
}

template <class Rule>
Learned Stdp::follow(const Rule& rule, const SourceTrace& trace, Step step, SourceId target, Step delay,
                     Learned synapse) const {
  const RuleState state = rule.state();
  const std::int64_t previous = std::int64_t{trace.last_step} - delay;
  const std::int64_t now = std::int64_t{step} - delay;
  const auto at = [&](std::int64_t time, const DeclaredTrace& declared, double value) {
    const double exponent = trace_exponent(step_ms_, declared.tau_ms);
    return equations::decayed(value, static_cast<double>(time - previous) * exponent);
  };

  bool has_paired = false;
  for (auto spike = first_after(target, previous);
       !state.modulator && spike != spikes_[target].end() && spike->step <= now; ++spike) {
    const bool pairs =
        trace.first != 0 && spike->step - previous <= stdp_horizon(state.source.tau_ms, step_ms_);
    AtTargetSpike seen = {.has_paired = std::exchange(has_paired, true)};
    if (pairs) seen.source_trace = at(spike->step, state.source, trace.first);
    if (pairs && state.has_slow_target) seen.slow_target_trace = spike->slow_trace;
    rule.at_target_spike(synapse, seen);
    if (!pairs) break;
  }
  rule.at_source_spike(synapse, {at(now, state.source, trace.first),
                                 state.second_source ? at(now, *state.second_source, trace.second) : 0,
                                 target_trace(target, now, state.target), has_paired});
  return synapse;
}

std::vector<Stdp::PastSpike>::const_iterator Stdp::first_after(SourceId target, std::int64_t step) const {
  // The spike is nearly always among the last few, but there may be any number in one step.
  const std::vector<PastSpike>& past = spikes_[target];
  std::size_t reach = 1;
  while (reach < past.size() && past[past.size() - reach].step > step) reach *= 2;
  const auto from = past.end() - static_cast<std::ptrdiff_t>(std::min(reach, past.size()));
  return std::ranges::upper_bound(from, past.end(), step, {}, &PastSpike::step);
}

double Stdp::target_trace(SourceId target, std::int64_t step, Counting counting) const {
  const std::reverse_iterator before(first_after(target, step - 1));
  if (before == spikes_[target].rend()) return 0;
  return equations::decayed(counting == Counting::all ? before->trace : 1,
                            static_cast<double>(step - before->step) * trace_exponents_[target]);
}

}  // namespace spikemux::sim::reference
