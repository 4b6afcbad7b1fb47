#include "simulator/numerics/interleave_chains.hpp"
//
#include "simulator/replay/lanes.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/replay/lanes.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/replay/chosen_doubles-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using stdp::ChosenDoubles;
using stdp::d;
using stdp::fill_vectors;
using stdp::ints;
using stdp::load_as_doubles;
using stdp::Numbers;
using stdp::V;
using Which = hn::Mask<stdp::Ints>;
/// Steps and places go so many lanes at a time, and the arithmetic takes those in `halves`.
constexpr std::size_t width = stdp::int_lanes;
constexpr std::size_t half_width = stdp::lanes;
constexpr std::size_t halves = width / half_width;

template <class T>
HWY_INLINE Numbers numbers_at(const Lanes::Array<T>& array, std::size_t i) {
  return hn::Load(ints, reinterpret_cast<const std::int32_t*>(&array[i]));
}

HWY_INLINE void move_on(Which chosen, Lanes::Array<GapPlace>& places, std::size_t i) {
  const Numbers old = numbers_at(places, i);
  hn::Store(hn::IfThenElse(chosen, old + hn::Set(ints, place_of_gap(1)), old), ints,
            reinterpret_cast<std::int32_t*>(&places[i]));
}

/// Calls visit(half, first lane) for those from the i-th lane on.
template <class Visit>
HWY_INLINE void for_halves(std::size_t i, Visit visit) {
#pragma GCC unroll 2
  for (std::size_t half = 0; half < halves; ++half) visit(half, i + half * half_width);
}

/// The gaps of `width` lanes.
struct Gaps {
  HWY_INLINE Gaps(const Gap* first, const GapPlace* places) {
    V steps[halves];
    for_halves(0, [&](std::size_t half, std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      load_scattered_pairs(
          d, [&](std::size_t lane) { return gap_at(first, places[at + lane]); }, traces[half], steps[half]);
    });
    split_halves(ints, steps[0], steps[halves - 1], starts, ends);
  }

  V traces[halves];
  Numbers starts;
  Numbers ends;
};

/// A bit for each lane.
class LaneBits {
 public:
  /// Both for the vector from the i-th lane on.
  HWY_INLINE void set(std::size_t i, Which which) {
    words_[i / width] = static_cast<std::uint16_t>(bits_of(ints, which, width));
  }
  HWY_INLINE ChosenDoubles of(std::size_t i, std::size_t half) const {
    return ChosenDoubles(words_[i / width] >> half * half_width);
  }

 private:
  std::array<std::uint16_t, Lanes::capacity / width> words_;
};

/// What one pass of a turn leaves for the next.
struct alignas(line_bytes) Turn {
  /// By lane: the source's gap. Its start is as it was read, and its end less the delay.
  Lanes::Array<GapPlace> sources;
  Lanes::Array<std::int32_t> marked_starts;
  Lanes::Array<std::int32_t> source_ends;
  Lanes::Array<double> source_traces;
  /// By lane: the target's trace, and the steps in which it falls until the source's spike.
  Lanes::Array<double> target_traces;
  Lanes::Array<std::int32_t> target_ages;

  /// Only for the lanes that are `packed`, side by side. Those are the steps in which the source's trace
  /// falls.
  Lanes::Array<std::int32_t> ages;
  /// For pair STDP: first the weight, and then the factor by which the source's trace gives its term.
  Lanes::Array<double> factors;

  LaneBits potentiate;  ///< Only where it differs from the next.
  LaneBits packed;
  LaneBits depress;
};

HWY_INLINE Numbers source_starts(Numbers marked, const Lanes& lanes, std::size_t i) {
  return hn::AndNot(hn::Set(ints, Lanes::last_gap), marked) - numbers_at(lanes.delays, i);
}

bool has_own(const Lanes& lanes) { return lanes.rule != nullptr && lanes.rule->state.own; }

/// Those that come before that step.
HWY_INLINE void pass_rounds(const ReplayedRounds& rounds, Lanes& lanes, std::size_t i, double step) {
  lanes.weights[i] = rounds.pass(lanes.positions[i], lanes.rounds[i], step, lanes.weights[i]);
  lanes.round_steps[i] =
      static_cast<std::int32_t>(std::min<double>(rounds.step_of(lanes.rounds[i]), max_step));
}

/// Those before each source's next spike.
HWY_NOINLINE void pass_due_rounds(const ReplayedRounds& rounds, Lanes& lanes) {
  for (std::size_t i = 0; i < lanes.size; i += width) {
    const Which is_due =
        hn::Lt(numbers_at(lanes.round_steps, i), Gaps(lanes.source_gaps, &lanes.sources[i]).ends);
    for (std::uint32_t due = bits_of(ints, is_due, width); due != 0; due &= due - 1) {
      const std::size_t lane = i + std::countr_zero(due);
      pass_rounds(rounds, lanes, lane, gap_at(lanes.source_gaps, lanes.sources[lane])->end);
    }
  }
}

/// For lanes that have passed a spike beyond the horizon. The target's further spikes before the source's
/// next change nothing, so a replay takes no turn for them, however long the source is silent.
HWY_NOINLINE void skip_unpaired(const ReplayTargets& targets, const Turn& turn, std::size_t first,
                                std::uint32_t which, Lanes& lanes) {
  for (; which != 0; which &= which - 1) {
    const std::size_t i = first + std::countr_zero(which);
    const Gap* gap = std::ranges::upper_bound(targets.gap(lanes.targets[i]),
                                              std::to_address(targets.gaps_of(lanes.positions[i]).end()),
                                              turn.source_ends[i], {}, &Gap::end);
    lanes.targets[i] = place_of_gap(gap - targets.gap(0));
  }
}

/// The lanes of one vector, before their targets move on.
struct AtTargetSpikes {
  std::size_t first;
  std::size_t packed;  ///< So many of the earlier lanes are.
  const V* source_traces;
  Numbers source_starts;
  Which is_due;
  Which is_beyond;  ///< The horizon.
};

/// Reads the sources' gaps, and moves the targets on whose spikes are due. pack(AtTargetSpikes) chooses some
/// of those. Returns their number.
template <class Pack>
HWY_NOINLINE std::size_t move_targets_on(const ReplayTargets& targets, Lanes& lanes, Turn& turn, Pack pack) {
  const Numbers reach = hn::Set(ints, static_cast<std::int32_t>(lanes.horizon));
  // A short way is quicker in turns.
  const Numbers long_way = hn::Set(ints, static_cast<std::int32_t>(std::min(2 * lanes.horizon, max_step)));
  const Gap* const source_gaps = lanes.source_gaps;
  std::size_t packed = 0;
  for (std::size_t i = 0, size = lanes.size; i < size; i += width) {
    const Gaps sources(source_gaps, &lanes.sources[i]);
    const Numbers starts = source_starts(sources.starts, lanes, i);
    const Numbers ends = sources.ends - numbers_at(lanes.delays, i);
    const Numbers steps = numbers_at(lanes.target_ends, i);
    const Numbers ages = steps - starts;
    hn::Store(sources.starts, ints, &turn.marked_starts[i]);
    hn::Store(ends, ints, &turn.source_ends[i]);
    for_halves(i, [&](std::size_t half, std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      hn::Store(sources.traces[half], d, &turn.source_traces[at]);
    });
    const Which is_due = hn::Not(hn::Gt(steps, ends));
    const Which is_beyond = hn::Gt(ages, reach);

    const Which is_packed = pack(AtTargetSpikes{i, packed, sources.traces, starts, is_due, is_beyond});
    turn.packed.set(i, is_packed);
    const ChosenInts chosen(ints, is_packed);
    chosen.store(ages, &turn.ages[packed]);
    packed += chosen.count();

    move_on(is_due, lanes.targets, i);
    const Which is_far = hn::And(is_beyond, hn::Gt(ends - steps, long_way));
    if (HWY_UNLIKELY(!hn::AllFalse(ints, is_far)))
      skip_unpaired(targets, turn, i, bits_of(ints, hn::And(is_due, is_far), width), lanes);
  }
  hn::StoreU(hn::Zero(ints), ints, &turn.ages[packed]);
  return packed;
}

/// Writes values(half, first lane) of the chosen lanes from `to` on, and then anything.
template <class Values>
HWY_INLINE void pack_doubles(Which chosen, std::size_t i, double* to, Values values) {
  const std::uint32_t bits = bits_of(ints, chosen, width);
  for_halves(i, [&](std::size_t half, std::size_t at) SPIKEMUX_INLINE_LAMBDA {
    const ChosenDoubles some(bits >> half * half_width);
    some.store(values(half, at), to);
    to += some.count();
  });
}

HWY_INLINE void pack_doubles(Which chosen, std::size_t i, double* to, const Lanes::Array<double>& values) {
  pack_doubles(chosen, i, to,
               [&](std::size_t, std::size_t at) SPIKEMUX_INLINE_LAMBDA { return hn::Load(d, &values[at]); });
}

/// Works out the turn's factors.
template <class Synapse>
HWY_NOINLINE void potentiate(const Synapse& synapse, const ReplayTargets& targets, Lanes& lanes, Turn& turn) {
  const std::size_t size =
      move_targets_on(targets, lanes, turn, [&](const AtTargetSpikes& at) SPIKEMUX_INLINE_LAMBDA {
        const Which pairs = hn::AndNot(at.is_beyond, at.is_due);
        if constexpr (Synapse::is_bounded) {
          // Even a spike that does not pair brings a weight within its bound.
          turn.potentiate.set(at.first, at.is_due);
        } else {
          pack_doubles(pairs, at.first, &turn.factors[at.packed], lanes.weights);
        }
        return pairs;
      });
  hn::StoreU(hn::Set(d, 1), d, &turn.factors[size]);
  const WeightRule<Synapse, stdp::Doubles> rule(synapse);
  const V source_exponent = hn::Set(d, lanes.source_exponent);
  fill_vectors(turn.factors.data(), size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return rule.log_scale(hn::Load(d, &turn.factors[i])) + load_as_doubles(&turn.ages[i]) * source_exponent;
  });
  fill_vectors(turn.factors.data(), size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return short_exp2(d, hn::Load(d, &turn.factors[i]));
  });
}

/// Whether the target's gap began with a spike after the source's last.
HWY_INLINE Which has_paired(Numbers source_starts, const Lanes& lanes, std::size_t i) {
  return hn::Gt(numbers_at(lanes.target_starts, i), hn::Max(source_starts, hn::Zero(ints)));
}

/// As RuleColumns::has_paired has it.
HWY_INLINE V ones_in(ChosenDoubles which) {
  return hn::IfThenElseZero(which.mask(), hn::BitCast(d, hn::Set(hn::RebindToUnsigned<stdp::Doubles>(), 1)));
}

HWY_INLINE void store_bits(V values, std::uint64_t* to) {
  constexpr hn::RebindToUnsigned<stdp::Doubles> du;
  hn::Store(hn::BitCast(du, values), du, to);
}

/// Leaves the raised weights in the lanes' columns.
HWY_NOINLINE void potentiate(const SynapseTypeSpec& type, const ReplayTargets& targets, Lanes& lanes,
                             Turn& turn) {
  RuleColumns& columns = lanes.columns;
  alignas(line_bytes) Lanes::Array<double> paired, gains;
  alignas(line_bytes) Lanes::Array<std::int32_t> places;
  const Numbers reach = hn::Set(ints, static_cast<std::int32_t>(lanes.horizon));
  const std::size_t size =
      move_targets_on(targets, lanes, turn, [&](const AtTargetSpikes& at) SPIKEMUX_INLINE_LAMBDA {
        const auto is_zero = [&](std::size_t half) SPIKEMUX_INLINE_LAMBDA {
          return hn::VecFromMask(d, hn::Eq(at.source_traces[half], hn::Zero(d)));
        };
        Numbers never_pairs, same;
        split_halves(ints, is_zero(0), is_zero(halves - 1), never_pairs, same);
        // One call stands for all spikes that do not pair.
        const Which is_later = has_paired(at.source_starts, lanes, at.first);
        const Which was_beyond = hn::Gt(numbers_at(lanes.target_starts, at.first) - at.source_starts, reach);
        const Which chosen =
            hn::AndNot(hn::And(is_later, hn::Or(was_beyond, hn::MaskFromVec(never_pairs))), at.is_due);
        ChosenInts(ints, chosen).store(numbers_at(lanes.targets, at.first), &places[at.packed]);
        pack_doubles(chosen, at.first, &columns.weights[at.packed], lanes.weights);
        pack_doubles(chosen, at.first, &columns.owns[at.packed], lanes.owns);
        pack_doubles(chosen, at.first, &gains[at.packed], turn.source_traces);
        pack_doubles(
            chosen, at.first, &paired[at.packed],
            [later = bits_of(ints, is_later, width)](std::size_t half, std::size_t)
                SPIKEMUX_INLINE_LAMBDA { return ones_in(ChosenDoubles(later >> half * half_width)); });
        return chosen;
      });
  hn::StoreU(hn::Zero(ints), ints, &places[size]);
  hn::StoreU(hn::Zero(d), d, &paired[size]);
  hn::StoreU(hn::Zero(d), d, &gains[size]);

  const auto pairs = [&, horizon = hn::Set(d, lanes.horizon)](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return hn::And(hn::Le(load_as_doubles(&turn.ages[i]), horizon),
                   hn::Ne(hn::Load(d, &gains[i]), hn::Zero(d)));
  };
  const bool has_slow_target = lanes.rule->state.has_slow_target;
  for (std::size_t i = 0; i < size; i += half_width) {
    store_bits(hn::Load(d, &paired[i]), &columns.has_paired[i]);
    const auto slow_at = [&](std::size_t lane) {
      return targets.slow_trace(static_cast<GapPlace>(places[i + lane]));
    };
    const V slow = has_slow_target ? load_scattered(d, slow_at) : hn::Zero(d);
    hn::Store(hn::IfThenElseZero(pairs(i), slow), d, &columns.slow_target_traces[i]);
  }
  const V exponent = hn::Set(d, lanes.source_exponent);
  fill_vectors(columns.source_traces.values.data(), size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return decayed(d, hn::IfThenElseZero(pairs(i), hn::Load(d, &gains[i])),
                   load_as_doubles(&turn.ages[i]) * exponent);
  });
  columns.pass_target_spikes(type, size);
}

/// A target's spike that the synapse sees at the very step of its source's has potentiated, but does not yet
/// count in the trace that depresses.
HWY_NOINLINE void look_behind_ties(const ReplayTargets& targets, const Lanes& lanes, std::size_t first,
                                   std::uint32_t which, Turn& turn) {
  for (; which != 0; which &= which - 1) {
    const std::size_t i = first + std::countr_zero(which);
    const Gap* gap = targets.gap(lanes.targets[i]);
    // The nearest spike's trace is at most 1 once it has fallen, so nothing cuts it again.
    turn.target_traces[i] =
        targets.trace_at(lanes.positions[i], gap, gap->start,
                         lanes.rule != nullptr ? lanes.rule->state.target : Counting::all);
  }
}

/// Reads the targets' gaps, and moves the sources on whose spikes are due. The lanes that pass their last one
/// become vacant. No age is above `oldest`.
template <bool is_declared>
HWY_NOINLINE void move_sources_on(const ReplayTargets& targets, std::uint32_t oldest, Lanes& lanes,
                                  Turn& turn) {
  constexpr hn::RebindToUnsigned<stdp::Ints> unsigned_ints;
  const Gap* const target_gaps = targets.gap(0);
  const std::size_t size = lanes.size;
  std::size_t vacancies = 0;
  Numbers numbers = hn::Iota(ints, 0);
  for (std::size_t i = 0; i < size; i += width, numbers += hn::Set(ints, width)) {
    const Gaps gaps(target_gaps, &lanes.targets[i]);
    if constexpr (is_declared) {
      hn::Store(gaps.starts, ints, &lanes.target_starts[i]);
      hn::Store(numbers_at(lanes.sources, i), ints, reinterpret_cast<std::int32_t*>(&turn.sources[i]));
    }
    hn::Store(gaps.ends, ints, &lanes.target_ends[i]);
    for_halves(i, [&](std::size_t half, std::size_t at)
                      SPIKEMUX_INLINE_LAMBDA { hn::Store(gaps.traces[half], d, &turn.target_traces[at]); });
    const Numbers steps = numbers_at(turn.source_ends, i);
    // Only the gap before a target's first spike, whose trace is 0, may start later.
    const auto ages =
        hn::Min(hn::BitCast(unsigned_ints, steps - gaps.starts), hn::Set(unsigned_ints, oldest));
    const Which is_due = hn::Lt(steps, gaps.ends);
    hn::Store(hn::IfThenElseZero(is_due, hn::BitCast(ints, ages)), ints, &turn.target_ages[i]);
    turn.depress.set(i, is_due);
    move_on(is_due, lanes.sources, i);
    const ChosenInts done(ints, hn::And(is_due, hn::Lt(numbers_at(turn.marked_starts, i), hn::Zero(ints))));
    done.store(numbers, &lanes.vacant[vacancies]);
    vacancies += done.count();
    if (const Which is_tie = hn::Eq(steps, gaps.starts); HWY_UNLIKELY(!hn::AllFalse(ints, is_tie)))
      look_behind_ties(targets, lanes, i, bits_of(ints, is_tie, width), turn);
  }
  while (vacancies > 0 && lanes.vacant[vacancies - 1] >= static_cast<std::int32_t>(size)) --vacancies;
  lanes.vacancies = vacancies;
}

/// Both first end the potentiation. decay(i) gives the factor by which the targets' traces have
/// fallen, from the i-th lane on.
template <class Synapse, class Decay>
HWY_NOINLINE void depress(const Synapse& synapse, Lanes& lanes, const Turn& turn, Decay decay) {
  const WeightRule<Synapse, stdp::Doubles> rule(synapse);
  const double* factors = turn.factors.data();
  for (std::size_t i = 0, size = lanes.size; i < size; i += width) {
    for_halves(i, [&](std::size_t half, std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      const ChosenDoubles pairing = turn.packed.of(i, half);
      V term = hn::Load(d, &turn.source_traces[at]) * pairing.load(factors, hn::Zero(d));
      factors += pairing.count();
      if constexpr (Synapse::is_bounded) term = hn::IfThenElseZero(pairing.mask(), term);
      V weight = hn::Load(d, &lanes.weights[at]);
      weight = hn::IfThenElse((Synapse::is_bounded ? turn.potentiate.of(i, half) : pairing).mask(),
                              rule.raised(weight, term), weight);
      const V lowered = rule.lowered(weight, hn::Load(d, &turn.target_traces[at]) * decay(at));
      hn::Store(hn::IfThenElse(turn.depress.of(i, half).mask(), lowered, weight), d, &lanes.weights[at]);
    });
  }
}

template <class Decay>
HWY_NOINLINE void depress(const SynapseTypeSpec& type, Lanes& lanes, const Turn& turn, Decay decay) {
  RuleColumns& columns = lanes.columns;
  const std::size_t size = lanes.size;
  for (std::size_t i = 0, packed = 0; i < size; i += width) {
    for_halves(i, [&](std::size_t half, std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      const ChosenDoubles some = turn.packed.of(i, half);
      hn::Store(some.load(&columns.weights[packed], hn::Load(d, &lanes.weights[at])), d, &lanes.weights[at]);
      hn::Store(some.load(&columns.owns[packed], hn::Load(d, &lanes.owns[at])), d, &lanes.owns[at]);
      packed += some.count();
    });
  }
  // The handler gets all lanes, and only those that are due keep the result.
  const V most = hn::Set(d, lanes.rule->state.target == Counting::all ? infinity : 1);
  for (std::size_t i = 0; i < size; i += width) {
    const Numbers starts = source_starts(numbers_at(turn.marked_starts, i), lanes, i);
    const std::uint32_t later = bits_of(ints, has_paired(starts, lanes, i), width);
    for_halves(i, [&](std::size_t half, std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      hn::Store(hn::Load(d, &lanes.weights[at]), d, &columns.weights[at]);
      hn::Store(hn::Load(d, &lanes.owns[at]), d, &columns.owns[at]);
      store_bits(ones_in(ChosenDoubles(later >> half * half_width)), &columns.has_paired[at]);
      V first, second;
      load_scattered_pairs(
          d, [&](std::size_t lane) { return gap_at(lanes.fallen_traces, turn.sources[at + lane]); }, first,
          second);
      hn::Store(first, d, &columns.source_traces.values[at]);
      hn::Store(second, d, &columns.second_source_traces.values[at]);
      hn::Store(hn::Min(hn::Load(d, &turn.target_traces[at]), most) * decay(at), d,
                &columns.target_traces.values[at]);
    });
  }
  columns.pass_source_spikes(type, size);
  for (std::size_t i = 0; i < size; i += width) {
    for_halves(i, [&](std::size_t half, std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      const auto is_due = turn.depress.of(i, half).mask();
      hn::Store(hn::IfThenElse(is_due, hn::Load(d, &columns.weights[at]), hn::Load(d, &lanes.weights[at])), d,
                &lanes.weights[at]);
      hn::Store(hn::IfThenElse(is_due, hn::Load(d, &columns.owns[at]), hn::Load(d, &lanes.owns[at])), d,
                &lanes.owns[at]);
    });
  }
}

void copy_lane(Lanes& lanes, std::size_t from, std::size_t to) {
  const auto copy = [=](auto&... arrays) { ((arrays[to] = arrays[from]), ...); };
  copy(lanes.sources, lanes.targets, lanes.target_ends, lanes.delays, lanes.weights, lanes.homes,
       lanes.positions, lanes.rounds, lanes.round_steps, lanes.target_starts, lanes.owns);
}

/// `synapse` is a rule of pair STDP, or the type of a DeclaredRule.
template <class Synapse>
void take_turn_by(const Synapse& synapse, const ReplayTargets& targets, Lanes& lanes) {
  Turn turn;
  potentiate(synapse, targets, lanes, turn);
  const std::span<const double> decays = targets.decays();
  move_sources_on<std::is_same_v<Synapse, SynapseTypeSpec>>(
      targets, decays.empty() ? max_step : static_cast<std::uint32_t>(decays.size() - 1), lanes, turn);
  if (!decays.empty()) {
    depress(synapse, lanes, turn, [&turn, table = decays.data()](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
      return load_scattered(d, [&](std::size_t lane) { return table + turn.target_ages[i + lane]; });
    });
  } else {
    depress(synapse, lanes, turn,
            [&, exponents = targets.exponents().data()](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
              const V exponent =
                  load_scattered(d, [&](std::size_t lane) { return exponents + lanes.positions[i + lane]; });
              return short_exp2(d, load_as_doubles(&turn.target_ages[i]) * exponent);
            });
  }
}

/// No lane is vacant.
HWY_NOINLINE void take_turn(SynapseType type, const ReplayTargets& targets, Lanes& lanes) {
  for (std::size_t i = lanes.size; i % width != 0; ++i) copy_lane(lanes, 0, i);
  const ReplayedRounds& rounds = targets.rounds(type);
  if (rounds.any()) pass_due_rounds(rounds, lanes);
  visit_pair_stdp(targets.type(type), [&](const auto& synapse) { take_turn_by(synapse, targets, lanes); });
  if (lanes.rule != nullptr) take_turn_by(targets.type(type), targets, lanes);

  const std::span leaving = std::span(lanes.vacant).first(lanes.vacancies);
  for (const std::int32_t i : leaving.first(rounds.any() ? leaving.size() : 0))
    pass_rounds(rounds, lanes, i, ReplayedRounds::never);
  for (const std::int32_t i : leaving) lanes.homes[i]->value = lanes.weights[i];
  for (const std::int32_t i : leaving.first(has_own(lanes) ? leaving.size() : 0))
    own_after(*lanes.homes[i]).value = lanes.owns[i];
}

/// The target's gap in which the synapse saw its source's last spike, if that began before all of
/// TargetGaps::before.
HWY_NOINLINE GapPlace early_gap(const ReplayTargets& targets, const WaitingSynapse& synapse,
                                GapPlace latest) {
  // The first gap starts at 0, so the search ends there.
  const std::int32_t seen = std::max(0, synapse.seen);
  // Most searches end soon, but not that of a source which has long been silent.
  const Gap* gap = targets.gap(latest);
  const Gap* const oldest = targets.gaps_of(synapse.target).data();
  constexpr std::ptrdiff_t near = 32;
  if (gap - oldest > near && gap[-near].end > seen)
    gap = std::ranges::upper_bound(oldest, gap, seen, {}, &Gap::end);
  while (gap->start > seen) --gap;
  return place_of_gap(gap - targets.gap(0));
}

/// Finds each target's gap in which the synapse saw its source's last spike. The later ones have yet to
/// potentiate.
HWY_NOINLINE void find_first_gaps(const ReplayTargets& targets, std::span<const WaitingSynapse> waiting,
                                  GapPlace* found) {
  using TargetGaps = ReplayTargets::TargetGaps;
  constexpr std::size_t listed = std::tuple_size_v<decltype(TargetGaps::before)>;
  constexpr hn::CappedTag<std::int32_t, sizeof(TargetGaps) / sizeof(std::int32_t)> some;
  const TargetGaps* const all = targets.gaps().data();
  std::array<std::uint32_t, Lanes::most_waiting> early;
  std::size_t early_count = 0;
  for (std::uint32_t nth = 0; nth < waiting.size(); ++nth) {
    const TargetGaps& target = all[waiting[nth].target];
    std::size_t later = 0;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < listed; i += hn::Lanes(some)) {
      const auto is_later = hn::Gt(hn::Load(some, &target.before[i]), hn::Set(some, waiting[nth].seen));
      later += hwy::PopCount(bits_of(some, is_later, std::min(hn::Lanes(some), listed - i)));
    }
    found[nth] = target.present - place_of_gap(later);
    early[early_count] = nth;
    early_count += later == listed ? 1 : 0;
  }
  for (const std::uint32_t nth : std::span(early).first(early_count)) {
    prefetch(targets.gap(found[nth]));
    prefetch(reinterpret_cast<const std::byte*>(targets.gap(found[nth])) - line_bytes);
  }
  for (const std::uint32_t nth : std::span(early).first(early_count))
    found[nth] = early_gap(targets, waiting[nth], found[nth]);
}

/// A target's gaps are asked for so many synapses ahead.
constexpr std::size_t lead = 24;

void fetch_gaps(const Gap* first) {
#pragma GCC unroll 4
  for (std::size_t line = 0; line < 3; ++line) prefetch(first + line * line_bytes / sizeof(Gap));
}

}  // namespace

void admit(SynapseType type, const ReplayTargets& targets, std::span<const WaitingSynapse> waiting,
           Lanes& lanes) {
  std::array<GapPlace, Lanes::most_waiting + lead> found;
  const Gap* const gaps = targets.gap(0);
  find_first_gaps(targets, waiting, found.data());
  std::fill_n(&found[waiting.size()], lead, found[waiting.size() - 1]);
  for (std::size_t nth = 0; nth < lead; ++nth) fetch_gaps(gap_at(gaps, found[nth]));
  const ReplayedRounds& rounds = targets.rounds(type);
  for (std::size_t nth = 0; nth < waiting.size();) {
    for (; lanes.vacancies < waiting.size() - nth && lanes.size < Lanes::capacity; ++lanes.size)
      lanes.vacant[lanes.vacancies++] = static_cast<std::int32_t>(lanes.size);
    while (lanes.vacancies == 0) take_turn(type, targets, lanes);
    const std::size_t count = std::min(lanes.vacancies, waiting.size() - nth);
    const std::span taken(&lanes.vacant[lanes.vacancies -= count], count);
    for (std::size_t next = nth; const std::size_t i : taken) {
      const WaitingSynapse& synapse = waiting[next];
      lanes.sources[i] = synapse.source;
      lanes.targets[i] = found[next];
      lanes.target_ends[i] = gap_at(gaps, found[next])->end;
      lanes.delays[i] = static_cast<std::int32_t>(synapse.delay);
      lanes.weights[i] = synapse.weight->value;
      lanes.homes[i] = synapse.weight;
      lanes.positions[i] = synapse.target;
      fetch_gaps(gap_at(gaps, found[next++ + lead]));
    }
    for (std::size_t next = nth; const std::size_t i : taken.first(lanes.rule != nullptr ? count : 0)) {
      lanes.target_starts[i] = gap_at(gaps, lanes.targets[i])->start;
      if (has_own(lanes)) lanes.owns[i] = own_after(*lanes.homes[i]).value;
      if (lanes.rule->state.has_slow_target) {
        const double* slow = targets.slow_trace(found[next++ + lead]);
        prefetch(slow);
        prefetch(slow + line_bytes / sizeof(double));
      }
    }
    for (const std::size_t i : taken.first(rounds.any() ? count : 0)) {
      lanes.rounds[i] = 0;
      pass_rounds(rounds, lanes, i, 0);
    }
    nth += count;
  }
}

void empty_lanes(SynapseType type, const ReplayTargets& targets, Lanes& lanes) {
  for (;;) {
    while (lanes.vacancies > 0) copy_lane(lanes, --lanes.size, lanes.vacant[--lanes.vacancies]);
    if (lanes.size == 0) return;
    take_turn(type, targets, lanes);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(admit);
HWY_EXPORT(empty_lanes);

void admit(SynapseType type, const ReplayTargets& targets, std::span<const WaitingSynapse> waiting,
           Lanes& lanes) {
  if (!waiting.empty()) HWY_DYNAMIC_DISPATCH(admit)(type, targets, waiting, lanes);
}

void empty_lanes(SynapseType type, const ReplayTargets& targets, Lanes& lanes) {
  HWY_DYNAMIC_DISPATCH(empty_lanes)(type, targets, lanes);
}

}  // namespace spikemux::sim
#endif
