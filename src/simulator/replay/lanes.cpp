#include "simulator/dynamics/vectors/interleave_chains.hpp"
//
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/replay/lanes.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/replay/lanes.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/learning/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using stdp::d;
using stdp::fill_vectors;
using stdp::V;
constexpr std::size_t width = stdp::lanes;
constexpr hn::Rebind<std::int32_t, stdp::Doubles> as_many_ints;

/// Moves the chosen lanes on to their next gaps, whose ends and traces are still to be read.
HWY_INLINE void move_on(hn::Mask<stdp::Doubles> chosen, Lanes::Gaps& gaps, std::size_t i) {
  constexpr hn::RebindToUnsigned<stdp::Doubles> du;
  hn::Store(hn::IfThenElse(chosen, hn::Load(d, &gaps.ends[i]), hn::Load(d, &gaps.starts[i])), d,
            &gaps.starts[i]);
  auto* addresses = reinterpret_cast<std::uint64_t*>(&gaps.addresses[i]);
  const V stride = hn::IfThenElseZero(chosen, hn::BitCast(d, hn::Set(du, sizeof(Gap))));
  hn::Store(hn::Load(du, addresses) + hn::BitCast(du, stride), du, addresses);
}

HWY_INLINE void read_gaps(const Lanes::Gaps& gaps, std::size_t i, V& end, V& trace) {
  load_scattered_pairs(
      d, [&](std::size_t lane) { return gaps.addresses[i + lane]; }, end, trace);
}

HWY_INLINE hn::Mask<stdp::Doubles> is_targets_turn(const Lanes& lanes, std::size_t i) {
  return hn::Le(hn::Load(d, &lanes.targets.ends[i]), hn::Load(d, &lanes.sources.ends[i]));
}

bool has_own(const Lanes& lanes) { return lanes.rule != nullptr && lanes.rule->state.own; }

/// Whether the target's gap began with a spike after the source's last.
HWY_INLINE hn::Mask<stdp::Doubles> has_paired(const Lanes& lanes, std::size_t i) {
  const V start = hn::Load(d, &lanes.targets.starts[i]);
  return hn::And(hn::Gt(start, hn::Load(d, &lanes.sources.starts[i])),
                 hn::Gt(start, hn::Load(d, &lanes.delays[i])));
}

/// The handlers get all lanes, and only those that are due keep the result.
HWY_INLINE void to_columns(Lanes& lanes, std::size_t i) {
  constexpr hn::RebindToUnsigned<stdp::Doubles> du;
  RuleColumns& columns = lanes.columns;
  hn::Store(hn::Load(d, &lanes.weights[i]), d, &columns.weights[i]);
  hn::Store(hn::Load(d, &lanes.owns[i]), d, &columns.owns[i]);
  hn::Store(hn::ShiftRight<63>(hn::BitCast(du, hn::VecFromMask(d, has_paired(lanes, i)))), du,
            &columns.has_paired[i]);
}

HWY_INLINE void from_columns(hn::Mask<stdp::Doubles> is_due, Lanes& lanes, std::size_t i) {
  const RuleColumns& columns = lanes.columns;
  hn::Store(hn::IfThenElse(is_due, hn::Load(d, &columns.weights[i]), hn::Load(d, &lanes.weights[i])), d,
            &lanes.weights[i]);
  hn::Store(hn::IfThenElse(is_due, hn::Load(d, &columns.owns[i]), hn::Load(d, &lanes.owns[i])), d,
            &lanes.owns[i]);
}

/// Whether the target's spike in that step pairs with the source's last.
HWY_INLINE hn::Mask<stdp::Doubles> pairs(V step, const Lanes& lanes, std::size_t i) {
  return hn::And(hn::Le(step - hn::Load(d, &lanes.sources.starts[i]), hn::Set(d, lanes.rule->horizon)),
                 hn::Ne(hn::Load(d, &lanes.sources.traces[i]), hn::Zero(d)));
}

HWY_NOINLINE void potentiate(const SynapseTypeSpec& type, double /*step_ms*/, Lanes& lanes) {
  RuleColumns& columns = lanes.columns;
  const std::size_t size = lanes.size;
  const bool has_slow_target = lanes.rule->state.has_slow_target;
  for (std::size_t i = 0; i < size; i += width) {
    to_columns(lanes, i);
    const auto slow_at = [&](std::size_t lane) {
      return &lanes.targets.addresses[i + lane][lanes.slow_distances[i + lane]].end;
    };
    const V slow = has_slow_target ? load_scattered(d, slow_at) : hn::Zero(d);
    hn::Store(hn::IfThenElseZero(pairs(hn::Load(d, &lanes.targets.ends[i]), lanes, i), slow), d,
              &columns.slow_target_traces[i]);
  }
  const V exponent = hn::Set(d, lanes.rule->source_exponent);
  fill_vectors(columns.source_traces.values.data(), size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    const V step = hn::Load(d, &lanes.targets.ends[i]);
    const V trace = hn::IfThenElseZero(pairs(step, lanes, i), hn::Load(d, &lanes.sources.traces[i]));
    return decayed(d, trace, (step - hn::Load(d, &lanes.sources.starts[i])) * exponent);
  });
  columns.pass_target_spikes(type, size);
  for (std::size_t i = 0; i < size; i += width) {
    // One call stands for all spikes that do not pair.
    const auto is_repeat =
        hn::AndNot(pairs(hn::Load(d, &lanes.targets.starts[i]), lanes, i), has_paired(lanes, i));
    from_columns(hn::AndNot(is_repeat, is_targets_turn(lanes, i)), lanes, i);
  }
}

template <class Synapse>
HWY_NOINLINE void potentiate(const Synapse& synapse, double step_ms, Lanes& lanes) {
  const WeightRule<Synapse, stdp::Doubles> rule(synapse);
  const V source_exponent = hn::Set(d, trace_exponent(step_ms, synapse.tau_plus));
  const V horizon = hn::Set(d, stdp_horizon(synapse.tau_plus, step_ms));
  alignas(line_bytes) Lanes::Array<double> log_scales;
  fill_vectors(log_scales.data(), lanes.size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return rule.log_scale(hn::Load(d, &lanes.weights[i]));
  });
  fill_vectors(lanes.weights.data(), lanes.size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    const V age = hn::Load(d, &lanes.targets.ends[i]) - hn::Load(d, &lanes.sources.starts[i]);
    const V gain = hn::IfThenElseZero(hn::Le(age, horizon), hn::Load(d, &lanes.sources.traces[i]));
    const V term = decayed(d, gain, hn::Load(d, &log_scales[i]) + age * source_exponent);
    const V weight = hn::Load(d, &lanes.weights[i]);
    return hn::IfThenElse(is_targets_turn(lanes, i), rule.raised(weight, term), weight);
  });
}

/// The steps from each target's last spike to its source's next, from 0 up to some oldest.
struct alignas(line_bytes) Ages : Lanes::Array<std::int32_t> {};

/// A target's spike that the synapse sees at the very step of its source's has potentiated, but does not yet
/// count in the trace that depresses.
HWY_NOINLINE void look_behind_ties(const ReplayTargets& targets, std::size_t first, Lanes& lanes,
                                   Ages& ages) {
  for (std::size_t i = first; i < std::min(first + width, lanes.size); ++i) {
    if (ages[i] != 0) continue;
    const Gap* gap = lanes.targets.addresses[i];
    // The nearest spike's trace is at most 1 once it has fallen, so nothing cuts it again.
    lanes.targets.traces[i] = lanes.rule != nullptr && lanes.rule->state.target == Counting::nearest
                                  ? targets.trace_at(lanes.positions[i], gap, gap[-1].end, Counting::nearest)
                                  : targets.trace_before(lanes.positions[i], gap);
  }
}

/// For a lane that has passed a spike beyond the horizon. The target's further spikes before the source's
/// next change nothing, so a replay takes no turn for them, however long the source is silent.
HWY_NOINLINE void skip_unpaired(const ReplayTargets& targets, Lanes& lanes, std::size_t i) {
  const Gap* gap = lanes.targets.addresses[i];
  if (gap->trace == 0) return;  // No spike has begun it.
  gap = std::ranges::upper_bound(gap, std::to_address(targets.gaps_of(lanes.positions[i]).end()),
                                 lanes.sources.ends[i] - lanes.delays[i], {}, &Gap::end);
  lanes.targets.addresses[i] = gap;
  lanes.targets.starts[i] = gap[-1].end + lanes.delays[i];
}

HWY_NOINLINE void move_targets_on(const ReplayTargets& targets, double horizon, double oldest, Lanes& lanes,
                                  Ages& ages) {
  const std::size_t size = lanes.size;
  for (std::size_t i = 0; i < size; i += width) {
    move_on(is_targets_turn(lanes, i), lanes.targets, i);
    // A short way is quicker in turns.
    const V start = hn::Load(d, &lanes.targets.starts[i]);
    const auto is_far = hn::Gt(
        hn::Min(start - hn::Load(d, &lanes.sources.starts[i]), hn::Load(d, &lanes.sources.ends[i]) - start),
        hn::Set(d, horizon));
    if (HWY_LIKELY(hn::AllFalse(d, is_far))) continue;
    for (std::uint32_t far = bits_of(d, is_far, width); far != 0; far &= far - 1)
      skip_unpaired(targets, lanes, i + std::countr_zero(far));
  }
  for (std::size_t i = 0; i < size; i += width) {
    V end, trace;
    read_gaps(lanes.targets, i, end, trace);
    hn::Store(end + hn::Load(d, &lanes.delays[i]), d, &lanes.targets.ends[i]);
    hn::Store(trace, d, &lanes.targets.traces[i]);
    const V age = hn::Load(d, &lanes.sources.ends[i]) - hn::Load(d, &lanes.targets.starts[i]);
    // Only the gap before a target's first spike, whose trace is 0, may start later.
    hn::Store(hn::DemoteTo(as_many_ints, hn::Min(hn::Abs(age), hn::Set(d, oldest))), as_many_ints, &ages[i]);
    if (HWY_UNLIKELY(!hn::AllFalse(d, hn::Eq(age, hn::Zero(d))))) look_behind_ties(targets, i, lanes, ages);
  }
}

/// decay(i) gives the factor by which the targets' traces have fallen, from the i-th lane on.
template <class Synapse, class Decay>
HWY_NOINLINE void depress(const Synapse& synapse, Lanes& lanes, Decay decay) {
  const WeightRule<Synapse, stdp::Doubles> rule(synapse);
  for (std::size_t i = 0, size = lanes.size; i < size; i += width) {
    const auto is_due = hn::Lt(hn::Load(d, &lanes.sources.ends[i]), hn::Load(d, &lanes.targets.ends[i]));
    const V weight = hn::Load(d, &lanes.weights[i]);
    const V lowered = rule.lowered(weight, hn::Load(d, &lanes.targets.traces[i]) * decay(i));
    hn::Store(hn::IfThenElse(is_due, lowered, weight), d, &lanes.weights[i]);
    move_on(is_due, lanes.sources, i);
  }
}

template <class Decay>
HWY_NOINLINE void depress(const SynapseTypeSpec& type, Lanes& lanes, Decay decay) {
  RuleColumns& columns = lanes.columns;
  const std::size_t size = lanes.size, distance = lanes.fallen_distance;
  const V most = hn::Set(d, lanes.rule->state.target == Counting::all ? infinity : 1);
  for (std::size_t i = 0; i < size; i += width) {
    to_columns(lanes, i);
    V first, second;
    load_scattered_pairs(
        d, [&](std::size_t lane) { return lanes.sources.addresses[i + lane] + distance; }, first, second);
    hn::Store(first, d, &columns.source_traces.values[i]);
    hn::Store(second, d, &columns.second_source_traces.values[i]);
    hn::Store(hn::Min(hn::Load(d, &lanes.targets.traces[i]), most) * decay(i), d,
              &columns.target_traces.values[i]);
  }
  columns.pass_source_spikes(type, size);
  for (std::size_t i = 0; i < size; i += width) {
    const auto is_due = hn::Lt(hn::Load(d, &lanes.sources.ends[i]), hn::Load(d, &lanes.targets.ends[i]));
    from_columns(is_due, lanes, i);
    move_on(is_due, lanes.sources, i);
  }
}

/// Those that come before the next spike of the lane's source.
HWY_INLINE void pass_rounds(const ReplayedRounds& rounds, Lanes& lanes, std::size_t i) {
  lanes.weights[i] =
      rounds.pass(lanes.positions[i], lanes.rounds[i], lanes.sources.ends[i], lanes.weights[i]);
  lanes.round_steps[i] = rounds.step_of(lanes.rounds[i]);
}

HWY_NOINLINE void pass_due_rounds(const ReplayedRounds& rounds, Lanes& lanes) {
  for (std::size_t i = 0; i < lanes.size; i += width) {
    const auto is_due = hn::Lt(hn::Load(d, &lanes.round_steps[i]), hn::Load(d, &lanes.sources.ends[i]));
    for (std::uint32_t due = bits_of(d, is_due, width); due != 0; due &= due - 1)
      pass_rounds(rounds, lanes, i + std::countr_zero(due));
  }
}

/// Reads the sources' gaps, and lets the synapses leave that have passed their last spike.
HWY_NOINLINE void end_turn(const ReplayedRounds& rounds, Lanes& lanes) {
  const std::size_t size = lanes.size;
  std::size_t vacancies = 0;
  for (std::size_t i = 0; i < size; i += width) {
    V end, trace;
    read_gaps(lanes.sources, i, end, trace);
    hn::Store(end, d, &lanes.sources.ends[i]);
    hn::Store(trace, d, &lanes.sources.traces[i]);
    const std::uint32_t done = bits_of(d, hn::Eq(end, hn::Set(d, Gap::never)), width);
    const auto* which = reinterpret_cast<const std::int32_t*>(permutations<width>[done].data());
    hn::StoreU(hn::Load(as_many_ints, which) + hn::Set(as_many_ints, i), as_many_ints,
               &lanes.vacant[vacancies]);
    vacancies += hwy::PopCount(done);
  }
  if (rounds.any()) pass_due_rounds(rounds, lanes);
  while (vacancies > 0 && lanes.vacant[vacancies - 1] >= static_cast<std::int32_t>(size)) --vacancies;
  for (const std::int32_t i : std::span(lanes.vacant).first(vacancies))
    lanes.homes[i]->value = lanes.weights[i];
  for (const std::int32_t i : std::span(lanes.vacant).first(has_own(lanes) ? vacancies : 0))
    own_after(*lanes.homes[i]).value = lanes.owns[i];
  lanes.vacancies = vacancies;
}

void copy_lane(Lanes& lanes, std::size_t from, std::size_t to) {
  const auto copy = [=](auto&... arrays) { ((arrays[to] = arrays[from]), ...); };
  copy(lanes.weights, lanes.delays, lanes.homes, lanes.positions, lanes.rounds, lanes.round_steps, lanes.owns,
       lanes.slow_distances);
  for (Lanes::Gaps* gaps : {&lanes.sources, &lanes.targets})
    copy(gaps->addresses, gaps->starts, gaps->ends, gaps->traces);
}

/// No lane is vacant. `synapse` is a rule of pair STDP, or the type of a DeclaredRule.
template <class Synapse>
void take_turn_by(const Synapse& synapse, double step_ms, Step horizon, const ReplayTargets& targets,
                  Lanes& lanes) {
  for (std::size_t i = lanes.size; i % width != 0; ++i) copy_lane(lanes, 0, i);
  potentiate(synapse, step_ms, lanes);
  const std::span<const double> decays = targets.decays();
  Ages ages;
  move_targets_on(targets, horizon, decays.empty() ? INT32_MAX : static_cast<double>(decays.size() - 1),
                  lanes, ages);
  if (!decays.empty()) {
    depress(synapse, lanes, [&ages, table = decays.data()](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
      return load_scattered(d, [&](std::size_t lane) { return table + ages[i + lane]; });
    });
  } else {
    depress(synapse, lanes,
            [&, exponents = targets.exponents().data()](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
              const V exponent =
                  load_scattered(d, [&](std::size_t lane) { return exponents + lanes.positions[i + lane]; });
              return short_exp2(d, hn::PromoteTo(d, hn::Load(as_many_ints, &ages[i])) * exponent);
            });
  }
}

HWY_NOINLINE void take_turn(SynapseType type, double step_ms, const ReplayTargets& targets, Lanes& lanes) {
  visit_pair_stdp(targets.type(type), [&](const auto& synapse) {
    take_turn_by(synapse, step_ms, stdp_horizon(synapse.tau_plus, step_ms), targets, lanes);
  });
  if (lanes.rule != nullptr) take_turn_by(targets.type(type), step_ms, lanes.rule->horizon, targets, lanes);
  end_turn(targets.rounds(type), lanes);
}

/// The target's gap in which the synapse saw its source's last spike. The later ones have yet to potentiate.
HWY_INLINE const Gap* first_gap(const ReplayTargets& targets, const ReplayTargets::TargetGaps& target,
                                const WaitingSynapse& synapse) {
  // The first gap starts at 0, so the search ends there.
  const auto seen = std::max(
      0, static_cast<std::int32_t>(synapse.source[-1].end) - static_cast<std::int32_t>(synapse.delay));
  constexpr hn::CappedTag<std::int32_t, sizeof target / sizeof seen> some;
  std::size_t later = 0;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < target.before.size(); i += hn::Lanes(some)) {
    const auto is_later = hn::Gt(hn::Load(some, &target.before[i]), hn::Set(some, seen));
    later += hwy::PopCount(bits_of(some, is_later, std::min(hn::Lanes(some), target.before.size() - i)));
  }
  const Gap* gap = target.present - later;
  if (later == target.before.size()) [[unlikely]] {
    // Most searches end soon, but not that of a source which has long been silent.
    const Gap* const oldest = targets.gaps_of(synapse.target).data();
    constexpr std::ptrdiff_t near = 32;
    if (gap - oldest > near && gap[-near].end > seen)
      return std::ranges::upper_bound(oldest, gap, static_cast<double>(seen), {}, &Gap::end);
    while (gap[-1].end > seen) --gap;
  }
  return gap;
}

/// A target's gaps are asked for so many synapses ahead.
constexpr std::size_t lead = 24;

void fetch_gaps(const Gap* first) {
#pragma GCC unroll 4
  for (std::size_t line = 0; line < 3; ++line) prefetch(first - 1 + line * line_bytes / sizeof(Gap));
}

}  // namespace

void admit(SynapseType type, double step_ms, const ReplayTargets& targets,
           std::span<const WaitingSynapse> waiting, Lanes& lanes) {
  std::array<const Gap*, Lanes::most_waiting + lead> found;
  const ReplayTargets::TargetGaps* all = targets.gaps().data();
  for (std::size_t nth = 0; nth < waiting.size(); ++nth)
    found[nth] = first_gap(targets, all[waiting[nth].target], waiting[nth]);
  std::fill_n(&found[waiting.size()], lead, found[waiting.size() - 1]);
  std::for_each_n(found.begin(), lead, fetch_gaps);
  const ReplayedRounds& rounds = targets.rounds(type);
  const bool has_rounds = rounds.any(),
             has_slow_target = lanes.rule != nullptr && lanes.rule->state.has_slow_target;
  std::size_t vacancies = lanes.vacancies;
  for (std::size_t nth = 0; nth < waiting.size(); ++nth) {
    while (HWY_UNLIKELY(vacancies == 0)) {
      if (lanes.size < Lanes::capacity) {
        lanes.vacant[vacancies++] = static_cast<std::int32_t>(lanes.size++);
      } else {
        take_turn(type, step_ms, targets, lanes);
        vacancies = lanes.vacancies;
      }
    }
    WeightInRecord* weight = waiting[nth].weight;
    const Gap* source = waiting[nth].source;
    const double delay = static_cast<std::int32_t>(waiting[nth].delay);
    const Gap* target = found[nth];
    const std::size_t i = lanes.vacant[--vacancies];
    lanes.sources.addresses[i] = source;
    lanes.sources.starts[i] = source[-1].end;
    lanes.sources.ends[i] = source->end;
    lanes.sources.traces[i] = source->trace;
    lanes.targets.addresses[i] = target;
    lanes.targets.starts[i] = target[-1].end + delay;
    lanes.targets.ends[i] = target->end + delay;
    lanes.weights[i] = weight->value;
    lanes.delays[i] = delay;
    lanes.homes[i] = weight;
    lanes.positions[i] = waiting[nth].target;
    if (has_own(lanes)) lanes.owns[i] = own_after(*weight).value;
    if (has_slow_target) {
      lanes.slow_distances[i] = targets.distance_to_slow_traces(waiting[nth].target);
      const std::size_t ahead = std::min(nth + lead, waiting.size() - 1);
      fetch_gaps(found[ahead] + 1 + targets.distance_to_slow_traces(waiting[ahead].target));
    }
    if (has_rounds) {
      lanes.rounds[i] = 0;
      pass_rounds(rounds, lanes, i);
    }
    fetch_gaps(found[nth + lead]);
  }
  lanes.vacancies = vacancies;
}

void empty_lanes(SynapseType type, double step_ms, const ReplayTargets& targets, Lanes& lanes) {
  for (;;) {
    while (lanes.vacancies > 0) copy_lane(lanes, --lanes.size, lanes.vacant[--lanes.vacancies]);
    if (lanes.size == 0) return;
    take_turn(type, step_ms, targets, lanes);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(admit);
HWY_EXPORT(empty_lanes);

void admit(SynapseType type, double step_ms, const ReplayTargets& targets,
           std::span<const WaitingSynapse> waiting, Lanes& lanes) {
  if (!waiting.empty()) HWY_DYNAMIC_DISPATCH(admit)(type, step_ms, targets, waiting, lanes);
}

void empty_lanes(SynapseType type, double step_ms, const ReplayTargets& targets, Lanes& lanes) {
  HWY_DYNAMIC_DISPATCH(empty_lanes)(type, step_ms, targets, lanes);
}

}  // namespace spikemux::sim
#endif
