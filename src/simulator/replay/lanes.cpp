#include "simulator/dynamics/interleave_chains.hpp"
// The line above must come first.

#include "simulator/replay/lanes.hpp"

#include "simulator/dynamics/neuron_parameters.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/replay/lanes.cpp"
#include <hwy/foreach_target.h>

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
/// A turn is one long chain of operations, so several vectors take it side by side.
constexpr std::size_t chains = 4;

struct Gaps {
  Numbers start;
  Numbers end;
  V trace;
};

#if HWY_TARGET == HWY_SCALAR
HWY_INLINE Gaps load_gaps(const Gap* const* gaps) {
  return {hn::Set(di, gaps[0]->start), hn::Set(di, gaps[0]->end), hn::Set(d, gaps[0]->trace)};
}
#else
/// Every second one of `gaps`, side by side.
template <class D>
HWY_INLINE hn::Vec<D> load_alternate(D whole, const Gap* const* gaps) {
  if constexpr (hn::MaxLanes(D()) <= 2) {
    return hn::Load(whole, reinterpret_cast<const double*>(gaps[0]));
  } else {
    const hn::Half<D> half;
    return hn::Combine(whole, load_alternate(half, gaps + hn::MaxLanes(half)), load_alternate(half, gaps));
  }
}

/// A load for each lane and two shuffles are several times faster than two gathers.
HWY_INLINE Gaps load_gaps(const Gap* const* gaps) {
  const V even = load_alternate(d, gaps);
  const V odd = load_alternate(d, gaps + 1);
  const auto steps = hn::BitCast(hn::RebindToUnsigned<Doubles>(), hn::InterleaveLower(d, even, odd));
  return {hn::And(hn::BitCast(di, steps), hn::Set(di, 0xffffffff)),
          hn::BitCast(di, hn::ShiftRight<32>(steps)), hn::InterleaveUpper(d, even, odd)};
}
#endif

/// For numbers from 0 to below 2^52. Others give anything.
HWY_INLINE V as_doubles(Numbers numbers) {
  return hn::Or(hn::BitCast(d, numbers), hn::Set(d, 0x1p52)) - hn::Set(d, 0x1p52);
}

HWY_INLINE void move_on(hn::Mask<decltype(di)> moves, const Gap** gaps) {
  auto* addresses = reinterpret_cast<std::int64_t*>(gaps);
  hn::Store(hn::Load(di, addresses) + hn::IfThenElseZero(moves, hn::Set(di, sizeof(Gap))), di, addresses);
}

/// What one turn does to a vector of weights, apart from the weights themselves.
struct Turn {
  V exponent;
  V factor;  ///< Of 2^exponent: the gain of a potentiation, or the target's trace.
  hn::Mask<Doubles> potentiates;
  hn::Mask<Doubles> depresses;
};

/// A target's spike that the synapse sees at the very step of its source's has potentiated, but does not yet
/// count in the trace that depresses. So those lanes look further back.
HWY_NOINLINE void look_behind_ties(const Lanes& lanes, std::size_t first, double* exponents,
                                   double* factors) {
  for (std::size_t i = 0; i < width; ++i) {
    const std::int64_t now =
        lanes.sources[first + i]->end - static_cast<std::int64_t>(lanes.delays[first + i]);
    const Gap* gap = lanes.targets[first + i];
    if (gap->start != now || gap->end == now) continue;
    while (gap->start == now && gap->trace != 0) --gap;
    exponents[i] = static_cast<double>(now - gap->start) * lanes.target_exponents[first + i];
    factors[i] = gap->trace;
  }
}

struct Constants {
  double lambda;
  double source_exponent;
  std::int64_t horizon;
};

HWY_INLINE Turn next_turn(const Constants& rule, Lanes& lanes, std::size_t first) {
  const Gaps source = load_gaps(&lanes.sources[first]);
  const Gaps target = load_gaps(&lanes.targets[first]);
  const Numbers delay = hn::BitCast(di, hn::Load(hn::RebindToUnsigned<Doubles>(), &lanes.delays[first]));
  const auto goes_on = hn::Lt(source.end, hn::Set(di, Gap::open));
  const auto source_is_next = hn::Gt(target.end + delay, source.end);
  const auto passes_source = hn::And(source_is_next, goes_on);
  const auto passes_target = hn::AndNot(source_is_next, goes_on);
  const Numbers age =
      hn::IfThenElse(source_is_next, source.end - (target.start + delay), target.end + delay - source.start);

  const auto by_source = hn::RebindMask(d, source_is_next);
  const V rate = hn::IfThenElse(by_source, hn::Load(d, &lanes.target_exponents[first]),
                                hn::Set(d, rule.source_exponent));
  const auto is_in_reach =
      hn::RebindMask(d, hn::AndNot(hn::Gt(age, hn::Set(di, rule.horizon)), passes_target));
  Turn turn{as_doubles(hn::Max(age, hn::Zero(di))) * rate,
            hn::IfThenElse(by_source, target.trace, hn::Set(d, rule.lambda) * source.trace),
            hn::AndNot(hn::Eq(source.trace, hn::Zero(d)), is_in_reach), hn::RebindMask(d, passes_source)};
  if (HWY_UNLIKELY(!hn::AllFalse(di, hn::And(passes_source, hn::Eq(age, hn::Zero(di)))))) {
    HWY_ALIGN double exponents[width];
    HWY_ALIGN double factors[width];
    hn::Store(turn.exponent, d, exponents);
    hn::Store(turn.factor, d, factors);
    look_behind_ties(lanes, first, exponents, factors);
    turn.exponent = hn::Load(d, exponents);
    turn.factor = hn::Load(d, factors);
  }
  move_on(passes_source, &lanes.sources[first]);
  move_on(passes_target, &lanes.targets[first]);
  return turn;
}

/// potentiated() and depressed(), with one exponential for both.
HWY_INLINE V after_turn(const Turn& turn, V weight, V mu, V depression_rate) {
  const V exponent =
      hn::IfThenElse(turn.potentiates, log_power(d, weight, mu) + turn.exponent, turn.exponent);
  const V term = decayed(d, turn.factor, exponent);
  return hn::IfThenElse(turn.depresses, depressed(d, weight, depression_rate, term),
                        hn::IfThenElse(turn.potentiates, weight + term, weight));
}

void take_turns(const StdpSynapse& rule, double step_ms, std::size_t turns, Lanes& lanes) {
  const Constants constants{rule.lambda, trace_exponent(step_ms, rule.tau_plus), stdp_horizon(rule, step_ms)};
  const V mu = hn::Set(d, rule.mu);
  const V depression_rate = hn::Set(d, rule.lambda * rule.alpha);
  for (; turns > 0; --turns) {
    for (std::size_t first = 0; first < Lanes::size; first += chains * width) {
      Turn next[chains];
      V weights[chains];
#pragma GCC unroll 8
      for (std::size_t i = 0; i < chains; ++i) next[i] = next_turn(constants, lanes, first + i * width);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < chains; ++i) {
        weights[i] = after_turn(next[i], hn::Load(d, &lanes.weights[first + i * width]), mu, depression_rate);
      }
#pragma GCC unroll 8
      for (std::size_t i = 0; i < chains; ++i) hn::Store(weights[i], d, &lanes.weights[first + i * width]);
    }
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(take_turns);

void take_turns(const StdpSynapse& rule, double step_ms, std::size_t turns, Lanes& lanes) {
  HWY_DYNAMIC_DISPATCH(take_turns)(rule, step_ms, turns, lanes);
}

}  // namespace spikemux::sim
#endif
