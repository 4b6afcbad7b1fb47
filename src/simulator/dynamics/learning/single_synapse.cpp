#include "simulator/dynamics/learning/single_synapse.hpp"

#include "simulator/dynamics/learning/spike_history.hpp"
#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"

namespace spikemux::sim {
namespace {

namespace equations = HWY_NAMESPACE;

/// The target's spikes between two of the source. Steps are the target's: the source's less the delay.
class Between {
 public:
  Between(const SpikeHistory::Impl& history, const SinglePassage& passage, double tau_ms, double step_ms)
      : history_(history),
        target_(passage.target),
        steps_(history.past[target_].steps),
        origin_(std::int64_t{passage.before.last_step} - passage.delay),
        now_(std::int64_t{passage.step} - passage.delay),
        end_(count_until(now_, steps_.size())),
        first_(count_until(origin_, end_)),
        end_of_pairs_(
            passage.before.first == 0 ? first_ : count_until(origin_ + stdp_horizon(tau_ms, step_ms), end_)) {
  }

  /// Calls visit(age, nth) for each spike that meets a source's trace. The age counts steps from the origin.
  template <class Visit>
  void for_each_pairing(Visit visit) const {
    for (std::size_t nth = first_; nth < end_of_pairs_; ++nth)
      visit(static_cast<double>(steps_[nth] - origin_), nth);
  }
  bool has_unpaired() const { return end_of_pairs_ < end_; }
  double steps() const { return static_cast<double>(now_ - origin_); }
  double slow_trace(std::size_t nth) const { return history_.slow->of(target_)[nth]; }

  double target_trace(Counting counting) const {
    const std::size_t before = count_until(now_ - 1, end_);
    if (before == 0) return 0;
    const std::vector<double>& traces = history_.past[target_].traces;
    const double trace = counting == Counting::all ? traces[traces.size() - (steps_.size() - before) - 1] : 1;
    return equations::decayed(trace,
                              static_cast<double>(now_ - steps_[before - 1]) * history_.exponents[target_]);
  }

 private:
  /// Among the first so many spikes.
  std::size_t count_until(std::int64_t step, std::size_t spikes) const {
    if (spikes == 0 || steps_[spikes - 1] <= step) return spikes;
    return first_after(steps_.data(), steps_.data() + spikes, step) - steps_.data();
  }

  const SpikeHistory::Impl& history_;
  std::uint32_t target_;
  const std::vector<std::int32_t>& steps_;
  std::int64_t origin_;
  std::int64_t now_;
  std::size_t end_;
  std::size_t first_;
  std::size_t end_of_pairs_;
};

template <class Synapse>
double by_pairs(const Synapse& synapse, double step_ms, const Between& between, double source_trace,
                double before) {
  using Lane = hwy::HWY_NAMESPACE::CappedTag<double, 1>;
  const Lane d;
  const equations::WeightRule<Synapse, Lane> rule(synapse);
  auto weight = Set(d, before);
  between.for_each_pairing([&](double age, std::size_t /*nth*/) {
    const auto exponent = rule.log_scale(weight) + Set(d, age * trace_exponent(step_ms, synapse.tau_plus));
    weight = rule.raised(weight, equations::decayed(d, Set(d, synapse.lambda * source_trace), exponent));
  });
  if (between.has_unpaired()) weight = rule.raised(weight, Zero(d));
  return GetLane(rule.lowered(weight, Set(d, between.target_trace(Counting::all))));
}

template <class Rule>
void by_handlers(const Rule& rule, double step_ms, const Between& between, const SourceTrace& source,
                 Learned& synapse) {
  const RuleState state = rule.state();
  const auto aged = [&](double trace, const DeclaredTrace& declared, double age) {
    return equations::decayed(trace, age * trace_exponent(step_ms, declared.tau_ms));
  };
  bool has_paired = false;
  between.for_each_pairing([&](double age, std::size_t nth) {
    rule.at_target_spike(
        synapse, {aged(source.first, state.source, age), state.has_slow_target ? between.slow_trace(nth) : 0,
                  std::exchange(has_paired, true)});
  });
  if (between.has_unpaired()) rule.at_target_spike(synapse, {.has_paired = std::exchange(has_paired, true)});
  const double second = state.second_source ? aged(source.second, *state.second_source, between.steps()) : 0;
  rule.at_source_spike(synapse, {aged(source.first, state.source, between.steps()), second,
                                 between.target_trace(state.target), has_paired});
}

}  // namespace

Learned learn_singly(const SynapseTypeSpec& type, double step_ms, const SpikeHistory& history,
                     const SinglePassage& passage, Learned synapse) {
  const Between between(history.impl(), passage, tau_plus_of(type), step_ms);
  visit_pair_stdp(type, [&](const auto& rule) {
    synapse.weight = by_pairs(rule, step_ms, between, passage.before.first, synapse.weight);
  });
  visit_declared(type,
                 [&](const auto& rule) { by_handlers(rule, step_ms, between, passage.before, synapse); });
  return synapse;
}

}  // namespace spikemux::sim
