#include "simulator/replay/lanes.hpp"

#include <utility>

#include "simulator/dynamics/neuron_parameters.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/replay/lanes.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"
#include "simulator/dynamics/stdp_equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Doubles = hn::CappedTag<double, 8>;
constexpr Doubles d;
constexpr hn::RebindToSigned<Doubles> di;
using V = hn::Vec<Doubles>;
using Numbers = hn::Vec<decltype(di)>;
constexpr std::size_t width = hn::MaxLanes(d);
constexpr std::size_t vectors = Lanes::size / width;

struct Gaps {
  V end;
  V trace;
};

#if HWY_TARGET == HWY_SCALAR
HWY_INLINE Gaps load_gaps(const Gap* const* gaps, std::ptrdiff_t offset) {
  return {hn::Set(d, gaps[0][offset].end), hn::Set(d, gaps[0][offset].trace)};
}
#else
/// Every second one of `gaps`, side by side.
template <class D>
HWY_INLINE hn::Vec<D> load_alternate(D whole, const Gap* const* gaps, std::ptrdiff_t offset) {
  if constexpr (hn::MaxLanes(D()) <= 2) {
    return hn::Load(whole, &gaps[0][offset].end);
  } else {
    const hn::Half<D> half;
    return hn::Combine(whole, load_alternate(half, gaps + hn::MaxLanes(half), offset),
                       load_alternate(half, gaps, offset));
  }
}

/// A load for each lane and two shuffles take a third of the time of two gathers.
HWY_INLINE Gaps load_gaps(const Gap* const* gaps, std::ptrdiff_t offset) {
  const V even = load_alternate(d, gaps, offset);
  const V odd = load_alternate(d, gaps + 1, offset);
  return {hn::InterleaveLower(d, even, odd), hn::InterleaveUpper(d, even, odd)};
}
#endif

/// The gap that one of the neurons is in, for each lane. A target's steps are those at which the synapse sees
/// them.
struct CurrentGaps {
  HWY_INLINE CurrentGaps() = default;
  HWY_INLINE CurrentGaps(const Gap* const* gaps, V delay) : start(load_gaps(gaps, -1).end + delay) {
    const Gaps present = load_gaps(gaps, 0);
    end = present.end + delay;
    trace = present.trace;
    hwy::CopyBytes<sizeof addresses>(gaps, &addresses);
  }

  V start;
  V end;
  V trace;
  Numbers addresses;
};

struct Constants {
  V source_exponent;
  V horizon;
};

/// What one turn does to a vector of weights, apart from the weights themselves.
struct Turn {
  V exponent;
  V factor;  ///< Of 2^exponent: the gain of a potentiation, or the target's trace.
  hn::Mask<Doubles> depresses;
  hn::Mask<Doubles> is_idle;  ///< The source has no further spike.
};

struct alignas(64) Ties {
  std::array<double, width> exponents;
  std::array<double, width> factors;
  std::array<double, width> steps;  ///< 0 in the other lanes.
  std::array<const Gap*, width> gaps;
};

/// For each lane, its last tie and the gap behind that. Two parrots may have millions of spikes in one.
struct KnownTies {
  std::array<double, width> steps{};
  std::array<const Gap*, width> gaps{};
};

/// A target's spike that the synapse sees at the very step of its source's has potentiated, but does not yet
/// count in the trace that depresses. So those lanes look further back.
HWY_NOINLINE void look_behind_ties(const double* target_exponents, Ties& lanes, KnownTies& known) {
  for (std::size_t i = 0; i < width; ++i) {
    const double now = lanes.steps[i];
    if (now == 0) continue;
    const Gap*& gap = known.gaps[i];
    if (std::exchange(known.steps[i], now) != now) gap = lanes.gaps[i];
    while (gap[-1].end == now) --gap;
    lanes.exponents[i] = (now - gap[-1].end) * target_exponents[i];
    lanes.factors[i] = gap->trace;
  }
}

HWY_INLINE Turn next_turn(const Constants& rule, const Lanes& lanes, std::size_t first, CurrentGaps& source,
                          CurrentGaps& target, KnownTies& known) {
  const V delay = hn::Load(d, &lanes.delays[first]);
  const auto by_source = hn::Gt(target.end, source.end);
  const V now = hn::Min(target.end, source.end);
  const V age = now - hn::IfThenElse(by_source, target.start, source.start);
  Turn turn{
      age * hn::IfThenElse(by_source, hn::Load(d, &lanes.target_exponents[first]), rule.source_exponent),
      hn::IfThenElse(by_source, target.trace, hn::IfThenElseZero(hn::Le(age, rule.horizon), source.trace)),
      by_source, hn::Eq(source.end, hn::Set(d, Gap::source_done))};
  if (HWY_UNLIKELY(!hn::AllFalse(d, hn::Eq(source.end, target.start)))) {
    Ties tied;
    hn::Store(turn.exponent, d, tied.exponents.data());
    hn::Store(turn.factor, d, tied.factors.data());
    hn::Store(hn::IfThenElseZero(hn::And(by_source, hn::Eq(now, target.start)), now - delay), d,
              tied.steps.data());
    hwy::CopyBytes<sizeof tied.gaps>(&target.addresses, &tied.gaps);
    look_behind_ties(&lanes.target_exponents[first], tied, known);
    turn.exponent = hn::Load(d, tied.exponents.data());
    turn.factor = hn::Load(d, tied.factors.data());
  }

  // Addresses pass through the same choices as doubles, so that no mask has to change its type.
  const auto choose = [&](Numbers of_source, Numbers of_target) SPIKEMUX_INLINE_LAMBDA {
    return hn::BitCast(di, hn::IfThenElse(by_source, hn::BitCast(d, of_source), hn::BitCast(d, of_target)));
  };
  const V stride =
      hn::IfThenElseZero(hn::Lt(now, hn::Set(d, Gap::target_done)), hn::BitCast(d, hn::Set(di, sizeof(Gap))));
  const Numbers addresses = choose(source.addresses, target.addresses) + hn::BitCast(di, stride);
  alignas(64) std::array<const Gap*, width> gaps;
  hwy::CopyBytes<sizeof gaps>(&addresses, &gaps);
  asm("" : "+m"(gaps));  // Reading them back is quicker than taking each out of the vector.
  const Gaps next = load_gaps(gaps.data(), 0);
  source.start = hn::IfThenElse(by_source, now, source.start);
  source.end = hn::IfThenElse(by_source, next.end, source.end);
  source.trace = hn::IfThenElse(by_source, next.trace, source.trace);
  source.addresses = choose(addresses, source.addresses);
  target.start = hn::IfThenElse(by_source, target.start, now);
  target.end = hn::IfThenElse(by_source, target.end, next.end + delay);
  target.trace = hn::IfThenElse(by_source, target.trace, next.trace);
  target.addresses = choose(target.addresses, addresses);
  return turn;
}

// These two raise or lower, with one exponential for both.

template <class Rule>
HWY_INLINE V whole_exponent(const Rule& rule, const Turn& turn, V weight) {
  return hn::IfThenElse(turn.depresses, turn.exponent, rule.log_scale(weight) + turn.exponent);
}

template <class Synapse>
HWY_INLINE V after_turn(const WeightRule<Synapse, Doubles>& rule, const Turn& turn, V weight) {
  const V term = decayed(d, turn.factor, turn.exponent);
  const V changed = hn::IfThenElse(turn.depresses, rule.lowered(weight, term), rule.raised(weight, term));
  return Synapse::is_bounded ? hn::IfThenElse(turn.is_idle, weight, changed) : changed;
}

template <class Synapse>
void take_turns_by(const Synapse& synapse, double step_ms, std::size_t turns, Lanes& lanes) {
  const WeightRule<Synapse, Doubles> rule(synapse);
  const Constants constants{hn::Set(d, trace_exponent(step_ms, synapse.tau_plus)),
                            hn::Set(d, stdp_horizon(synapse.tau_plus, step_ms))};
  CurrentGaps sources[vectors];
  CurrentGaps targets[vectors];
  KnownTies known[vectors];
  for (std::size_t i = 0; i < vectors; ++i) {
    sources[i] = {&lanes.sources[i * width], hn::Zero(d)};
    targets[i] = {&lanes.targets[i * width], hn::Load(d, &lanes.delays[i * width])};
  }
  // A turn is one long chain of operations. The processor overlaps several only if each loop has a short
  // piece of it.
  for (Turn next[vectors]; turns > 0; --turns) {
#pragma GCC unroll 1
    for (std::size_t i = 0; i < vectors; ++i)
      next[i] = next_turn(constants, lanes, i * width, sources[i], targets[i], known[i]);
#pragma GCC unroll 1
    for (std::size_t i = 0; i < vectors; ++i) {
      next[i].exponent = whole_exponent(rule, next[i], hn::Load(d, &lanes.weights[i * width]));
    }
#pragma GCC unroll 1
    for (std::size_t i = 0; i < vectors; ++i) {
      hn::Store(after_turn(rule, next[i], hn::Load(d, &lanes.weights[i * width])), d,
                &lanes.weights[i * width]);
    }
  }
}

}  // namespace

void take_turns(const SynapseTypeSpec& type, double step_ms, std::size_t turns, Lanes& lanes) {
  visit_learning(type, [&](const auto& synapse) { take_turns_by(synapse, step_ms, turns, lanes); });
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(take_turns);

void take_turns(const SynapseTypeSpec& type, double step_ms, std::size_t turns, Lanes& lanes) {
  HWY_DYNAMIC_DISPATCH(take_turns)(type, step_ms, turns, lanes);
}

}  // namespace spikemux::sim
#endif
