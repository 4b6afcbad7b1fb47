// Moves the potential of a neuron with two decaying conductances through at most 0.1 ms.
//
// That takes two stages, and each solves its equation exactly for constant conductances. Those are weighted
// towards the start and the end so that the error is of fourth order (a commutator-free Magnus method). No
// conductance is too large for it: a stage only moves the potential towards its equilibrium.
//
// Two things spoil that order, and get more stages. In NEST's equation a potential above the threshold moves
// as if it were at it, and a neuron that falls back within a step does not fire. And conductances may be so
// large that the potential follows their decay. All choices go by the lane, so no neuron's bits depend on its
// neighbours. journal/conductances.md compares this with other methods.
#if defined(SPIKEMUX_NEURONS_CONDUCTANCES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_CONDUCTANCES_INL
#undef SPIKEMUX_NEURONS_CONDUCTANCES_INL
#else
#define SPIKEMUX_NEURONS_CONDUCTANCES_INL
#endif

#include "simulator/neurons/equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// The part of a conductance's integral that goes into the second stage, if it falls by e^-`steepness`.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V late_share(D d, V steepness) {
  const V one = hn::Set(d, 1), half = hn::Set(d, 0.5);
  // Its mean time lies so far before the middle. The series avoids a cancellation.
  const V lead = hn::IfThenElse(hn::Lt(steepness, hn::Set(d, 1e-3)), steepness / hn::Set(d, 12),
                                half - one / steepness + one / expm1(d, steepness));
  return at_least(half - (lead + lead), hn::Zero(d));
}

/// (1 - e^-rate) / rate.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V relaxation(D d, V rate) {
  constexpr std::array<double, 8> taylor = {1,        -1. / 2,   1. / 6,    -1. / 24,
                                            1. / 120, -1. / 720, 1. / 5040, -1. / 40320};
  const V series = polynomial(d, rate, taylor);
  const auto small = hn::Lt(hn::Abs(rate), hn::Set(d, 0.125));
  if (HWY_LIKELY(hn::AllTrue(d, small))) return series;
  return hn::IfThenElse(small, series, hn::Neg(expm1(d, hn::Neg(rate))) / rate);
}

/// A span of time and all that acts in it. A *rate* is a conductance times a duration over C_m.
template <class D>
struct ConductanceSpan {
  using V = hn::Vec<D>;
  using M = hn::Mask<D>;

  struct Channel {
    V reversal;
    V early;  ///< The rate in the first stage ...
    V late;   ///< ... in the second ...
    V whole;  ///< ... and in both.
    V decay;
    V steepness;  ///< -log(decay)

    HWY_INLINE std::array<Channel, 2> halves(D d) const {
      const V half_steepness = hn::Set(d, 0.5) * steepness;
      const V fall = exp(d, hn::Neg(half_steepness)), share = late_share(d, half_steepness);
      const V first = whole / (hn::Set(d, 1) + fall), second = first * fall;
      return {{{reversal, first - first * share, first * share, first, fall, half_steepness},
               {reversal, second - second * share, second * share, second, fall, half_steepness}}};
    }
  };

  static constexpr double roughness = 5e-4;        ///< From here on, two stages are checked.
  static constexpr double lasting_error = 3.5e-5;  ///< In mV, to which the errors of many steps may add up.

  Channel ex, in;
  V leak;  ///< Of a stage, like the bias.
  V bias;
  V threshold;

  HWY_INLINE V total_rate() const { return leak + leak + ex.whole + in.whole; }

  /// In mV, for one step. An error fades at the total rate.
  HWY_INLINE V tolerance(D d) const {
    const V most = hn::Set(d, 4e-6), fading = hn::Set(d, lasting_error) * total_rate();
    return hn::IfThenElse(hn::Lt(fading, most), fading, most);
  }

  /// A stage, as if there were no threshold.
  HWY_INLINE V free_stage(D d, V v, V ex_rate, V in_rate) const {
    const V rate = leak + ex_rate + in_rate;
    return v + (pull(ex_rate, in_rate) - rate * v) * relaxation(d, rate);
  }

  /// How far the path may leave the ends of two stages that move it so much.
  static HWY_INLINE V bend(D d, V first, V second) { return hn::Set(d, 0.5) * hn::Abs(first - second); }

  /// Where the conductances are so large and fall so fast that two stages may miss the tolerance, or `times`
  /// that.
  HWY_INLINE M is_rough(D d, double times = 1) const {
    const V fall = ex.whole * ex.steepness + in.whole * in.steepness;
    return hn::Gt(total_rate() * fall, hn::Set(d, roughness * times));
  }

  /// The potential at the end, in the `wanted` lanes.
  HWY_INLINE V advance(D d, V v, M wanted) const {
    const V estimate = follow(d, v, wanted);
    const M rough = hn::And(wanted, is_rough(d));
    return hn::AllFalse(d, rough) ? estimate : refine(d, v, estimate, rough, tolerance(d), 0);
  }

 private:
  HWY_INLINE V pull(V ex_rate, V in_rate) const {
    return bias + ex_rate * ex.reversal + in_rate * in.reversal;
  }

  /// How far a stage moves a potential that stays on its side of the threshold.
  HWY_INLINE V movement(D d, V v, V ex_rate, V in_rate) const {
    const M above = hn::Ge(v, threshold);
    const V rate = leak + ex_rate + in_rate;
    const V slope = pull(ex_rate, in_rate) - rate * hn::IfThenElse(above, threshold, v);
    return hn::IfThenElse(above, slope, slope * relaxation(d, rate));
  }

  /// A stage that may cross the threshold, solved up to that moment and then on from it.
  HWY_INLINE V crossing_stage(D d, V v, V ex_rate, V in_rate) const {
    const V zero = hn::Zero(d);
    const V moved = v + movement(d, v, ex_rate, in_rate);
    const M crosses = hn::Xor(hn::Ge(v, threshold), hn::Ge(moved, threshold));
    if (hn::AllFalse(d, crosses)) return moved;
    const V rate = leak + ex_rate + in_rate;
    const V slope = movement(d, threshold, ex_rate, in_rate);
    const M falls = hn::And(crosses, hn::Ge(v, threshold));
    const M rises = hn::And(hn::And(crosses, hn::Gt(slope, zero)), hn::Gt(hn::Abs(rate), zero));
    const V fallen = (moved - threshold) * relaxation(d, rate * (moved - threshold) / slope);
    const V time_below = log1p(d, (threshold - v) * rate / slope) / rate;
    const V risen = slope * at_least(hn::Set(d, 1) - time_below, zero);
    return hn::IfThenElse(falls, threshold + fallen, hn::IfThenElse(rises, threshold + risen, moved));
  }

  /// Many short stages, each with its mean conductances.
  HWY_INLINE V near_threshold(D d, V v) const {
    constexpr int halvings = 5, stages = 1 << halvings;
    V ex_rate = ex.whole, in_rate = in.whole, ex_fall = ex.decay, in_fall = in.decay;
    for (int i = 0; i < halvings; ++i) {  // leaves the first stage's rates, and their fall in a stage
      ex_fall = hn::Sqrt(ex_fall);
      in_fall = hn::Sqrt(in_fall);
      ex_rate = ex_rate / (hn::Set(d, 1) + ex_fall);
      in_rate = in_rate / (hn::Set(d, 1) + in_fall);
    }
    const V share = hn::Set(d, 2.0 / stages);
    const ConductanceSpan brief{ex, in, share * leak, share * bias, threshold};
    for (int i = 0; i < stages; ++i) {
      v = brief.crossing_stage(d, v, ex_rate, in_rate);
      ex_rate = ex_rate * ex_fall;
      in_rate = in_rate * in_fall;
    }
    return v;
  }

  /// Two stages, or many where the path may touch the threshold.
  HWY_INLINE V follow(D d, V v, M wanted) const {
    const V first = movement(d, v, ex.early, in.early);
    const V second = movement(d, v + first, ex.late, in.late);
    const V next = v + first + second;
    const V lowest = hn::Min(hn::Min(v, v + first), next) - bend(d, first, second);
    const V highest = hn::Max(hn::Max(v, v + first), next) + bend(d, first, second);
    const M is_near = hn::And(wanted, hn::And(hn::Lt(lowest, threshold), hn::Gt(highest, threshold)));
    return hn::AllFalse(d, is_near) ? next : hn::IfThenElse(is_near, near_threshold(d, v), next);
  }

  /// Halves the span, again and again, until that no longer changes the `estimate` of its end.
  HWY_NOINLINE V refine(D d, V v, V estimate, M wanted, V allowed, int depth) const {
    // Under the strongest input, the potential lags its equilibrium by a part of a span, which must be this
    // short.
    constexpr int deepest_if_rough = 15, deepest = 8;
    const V half = hn::Set(d, 0.5);
    const std::array ex_halves = ex.halves(d), in_halves = in.halves(d);
    const ConductanceSpan first{ex_halves[0], in_halves[0], half * leak, half * bias, threshold};
    const ConductanceSpan second{ex_halves[1], in_halves[1], half * leak, half * bias, threshold};
    V middle = first.follow(d, v, wanted);
    V end = second.follow(d, middle, wanted);
    const auto differs = [&](V value)
                             HWY_ATTR { return hn::And(wanted, hn::Gt(hn::Abs(value - estimate), allowed)); };
    // Two estimates that are far off may agree by chance.
    const M rough = hn::And(wanted, is_rough(d, 8));
    const M in_doubt = depth < deepest ? hn::Or(differs(end), rough) : rough;
    if (depth < deepest_if_rough && !hn::AllFalse(d, in_doubt)) {
      middle = first.refine(d, v, middle, in_doubt, half * allowed, depth + 1);
      end = hn::IfThenElse(
          in_doubt,
          second.refine(d, middle, second.follow(d, middle, in_doubt), in_doubt, half * allowed, depth + 1),
          end);
    }
    return hn::IfThenElse(differs(end), end, estimate);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
