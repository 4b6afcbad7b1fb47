#include "simulator/dynamics/learning/rule_columns.hpp"

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/equations/rule_equations.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/learning/rule_columns.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/learning/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

// The rules are copies, which the weights cannot alias. The compiler makes vectors of these loops.
template <class Rule>
HWY_NOINLINE void pass_targets_by(const Rule rule, RuleColumns& all, std::size_t size) {
  for (std::size_t i = 0; i < size; ++i) {
    Learned synapse = {all.weights[i], all.owns[i]};
    rule.at_target_spike(synapse,
                         {all.source_traces.values[i], all.slow_target_traces[i], all.has_paired[i] != 0});
    all.weights[i] = synapse.weight;
    all.owns[i] = synapse.own;
  }
}

template <class Rule>
HWY_NOINLINE void pass_sources_by(const Rule rule, RuleColumns& all, std::size_t size) {
  for (std::size_t i = 0; i < size; ++i) {
    Learned synapse = {all.weights[i], all.owns[i]};
    rule.at_source_spike(synapse, {all.source_traces.values[i], all.second_source_traces.values[i],
                                   all.target_traces.values[i], all.has_paired[i] != 0});
    all.weights[i] = synapse.weight;
    all.owns[i] = synapse.own;
  }
}

void pass_targets_by(const DefinedSynapse& rule, RuleColumns& all, std::size_t size) {
  run_handler(rule.compiled.equations->at_target_spike, all.weights.data(), all.owns.data(),
              {all.source_traces.values.data(), all.slow_target_traces.data()}, size);
}

void pass_sources_by(const DefinedSynapse& rule, RuleColumns& all, std::size_t size) {
  run_handler(rule.compiled.equations->at_source_spike, all.weights.data(), all.owns.data(),
              {all.source_traces.values.data(), all.second_source_traces.values.data(),
               all.target_traces.values.data()},
              size);
}

}  // namespace

void let_fall(FallingTraces& traces, std::size_t size) {
  stdp::fill_vectors(traces.values.data(), size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return decayed(stdp::d, hn::Load(stdp::d, &traces.values[i]), hn::Load(stdp::d, &traces.exponents[i]));
  });
}

void pass_targets(const SynapseTypeSpec& type, RuleColumns& columns, std::size_t size) {
  visit_declared(type, [&](const auto& rule) { pass_targets_by(rule, columns, size); });
}

void pass_sources(const SynapseTypeSpec& type, RuleColumns& columns, std::size_t size) {
  visit_declared(type, [&](const auto& rule) { pass_sources_by(rule, columns, size); });
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(let_fall);
HWY_EXPORT(pass_targets);
HWY_EXPORT(pass_sources);

void FallingTraces::fall(std::size_t size) { HWY_DYNAMIC_DISPATCH(let_fall)(*this, size); }

void RuleColumns::pass_target_spikes(const SynapseTypeSpec& type, std::size_t size) {
  HWY_DYNAMIC_DISPATCH(pass_targets)(type, *this, size);
}

void RuleColumns::pass_source_spikes(const SynapseTypeSpec& type, std::size_t size) {
  HWY_DYNAMIC_DISPATCH(pass_sources)(type, *this, size);
}

std::array<double, 2> SteppedRule::fallen(const SourceTrace& trace, Step step) const {
  const double steps = step - trace.last_step;
  return {HWY_NAMESPACE::decayed(trace.first, steps * source_exponent),
          HWY_NAMESPACE::decayed(trace.second, steps * second_source_exponent)};
}

SteppedRule::SteppedRule(const RuleState& declared, double step_ms)
    : state(declared),
      horizon(stdp_horizon(state.source.tau_ms, step_ms)),
      source_exponent(trace_exponent(step_ms, state.source.tau_ms)),
      second_source_exponent(state.second_source ? trace_exponent(step_ms, state.second_source->tau_ms) : 0) {
}

}  // namespace spikemux::sim
#endif
