// The learning rules, for any number of lanes. The engine and the replay use many, and the reference one.
#if defined(SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL
#undef SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL
#else
#define SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL
#endif

#include "simulator/numerics/math-inl.hpp"
#include "simulator/synapses/list.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

// STDP spends most of its time on powers, but only for a weight's small changes. So they are taken to base 2
// and within 3e-12, in half the operations of exp and log. The polynomials interpolate at Chebyshev nodes.

inline constexpr double vanishing_exponent = -500;

/// 2^x, with 2^0 = 1 exactly. It is 0 from 2^-500 down, which keeps clear of denormal numbers, and ends at
/// 2^1023.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V short_exp2(D d, V x) {
  constexpr std::array series = {1.0,
                                 0.6931471805568324,
                                 0.24022650695888503,
                                 0.055504109063258665,
                                 0.00961812913523614,
                                 0.0013333478473685416,
                                 0.00015403475186530783,
                                 1.5303700711365693e-05,
                                 1.3250805517503065e-06};
  const hn::RebindToUnsigned<D> du;
  const V rounder = hn::Set(d, 0x1.8p52);  // adding it leaves the nearest whole number in the lowest bits
  const V capped = hn::Min(x, hn::Set(d, 1023));
  const V whole = capped + rounder;
  const V fraction = polynomial(d, capped - (whole - rounder), series);
  const V power = hn::BitCast(d, hn::BitCast(du, fraction) + hn::ShiftLeft<52>(hn::BitCast(du, whole)));
  return hn::IfThenElseZero(hn::Gt(x, hn::Set(d, vanishing_exponent)), power);
}

/// For a positive, normal x; some finite number for any other.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V short_log2(D d, V x) {
  constexpr std::array series = {2.885390081789987, 0.9617966734515485, 0.577083566004866, 0.4116737662377023,
                                 0.34071204156205};
  const hn::RebindToUnsigned<D> du;
  // x = 2^e m, with m between the roots of 1/2 and 2.
  constexpr std::uint64_t root_half = 0x3fe6a09e667f3bcd;
  const auto bits = hn::BitCast(du, x) + hn::Set(du, 0x3ff0000000000000 - root_half);
  const V e =
      hn::Or(hn::BitCast(d, hn::ShiftRight<52>(bits)), hn::Set(d, 0x1p52)) - hn::Set(d, 0x1p52 + 1023);
  const V m = hn::BitCast(d, hn::And(bits, hn::Set(du, 0x000fffffffffffff)) + hn::Set(du, root_half));
  const V s = (m - hn::Set(d, 1)) / (m + hn::Set(d, 1));
  return e + s * polynomial(d, s * s, series);
}

/// A trace after the time in which it falls by 2^exponent.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V decayed(D d, V trace, V exponent) {
  return trace * short_exp2(d, exponent);
}

/// log2(weight^mu). Weights below the smallest normal number have the power of 0.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V log_power(D d, V weight, V mu) {
  const auto vanishes = hn::Lt(weight, hn::Set(d, std::numeric_limits<double>::min()));
  return mu * hn::IfThenElse(vanishes, hn::Set(d, -0x1p100), short_log2(d, weight));
}

inline double decayed(double trace, double exponent) {
  const hn::CappedTag<double, 1> d;
  return hn::GetLane(decayed(d, hn::Set(d, trace), hn::Set(d, exponent)));
}

/// How a synapse model's weight changes.
///   log_scale(weight)         The log2 of a factor of its potentiation, which shares the trace's
///   exponential. raised(weight, term)      For a target's spike. The term is lambda * K, decayed and with
///   that factor. lowered(weight, trace)    For a source's spike, with the target's trace. is_beyond(weight)
///   If it is bounded: whether raised() would change it even with a term of 0.
template <class Synapse, class D>
struct WeightRule;

template <class D>
struct WeightRule<StdpSynapse, D> {
  using V = hn::Vec<D>;
  static constexpr D d{};

  HWY_INLINE explicit WeightRule(const StdpSynapse& synapse)
      : mu(hn::Set(d, synapse.mu)), rate(hn::Set(d, synapse.lambda * synapse.alpha)) {}

  HWY_INLINE V log_scale(V weight) const { return log_power(d, weight, mu); }
  HWY_INLINE V raised(V weight, V term) const { return weight + term; }
  /// NaN stays, so that it ends the run instead of passing for a weight of 0.
  HWY_INLINE V lowered(V weight, V trace) const {
    const V rest = weight - rate * weight * trace;
    return hn::IfThenZeroElse(hn::Lt(rest, hn::Zero(d)), rest);
  }

  V mu, rate;
};

/// A power with a fixed exponent. That of a negative number is NaN, unless the exponent is whole.
struct FixedPower {
  explicit FixedPower(double mu)
      : exponent(mu),
        of_minus_one(std::trunc(mu) != mu           ? std::numeric_limits<double>::quiet_NaN()
                     : std::trunc(mu / 2) == mu / 2 ? 1
                                                    : -1) {}

  template <class D, class V = hn::Vec<D>>
  HWY_INLINE V operator()(D d, V base) const {
    if (exponent == 0) return hn::Set(d, 1);
    if (exponent == 1) return base;
    const V size = short_exp2(d, log_power(d, hn::Abs(base), hn::Set(d, exponent)));
    return hn::IfThenElse(hn::Lt(base, hn::Zero(d)), size * hn::Set(d, of_minus_one), size);
  }

  double exponent;
  double of_minus_one;
};

/// A step that is NaN ends at the bound that it heads for.
template <class D>
struct WeightRule<BoundedStdpSynapse, D> {
  using V = hn::Vec<D>;
  static constexpr D d{};

  HWY_INLINE explicit WeightRule(const BoundedStdpSynapse& synapse)
      : bound(hn::Set(d, synapse.Wmax)),
        sign(hn::Set(d, synapse.Wmax < 0 ? -1 : 1)),
        rate(hn::Set(d, synapse.lambda * synapse.alpha)),
        rise(synapse.mu_plus),
        fall(synapse.mu_minus) {}

  HWY_INLINE V log_scale(V /*weight*/) const { return hn::Zero(d); }
  HWY_INLINE V raised(V weight, V term) const {
    const V sum = weight + bound * (rise(d, hn::Set(d, 1) - weight / bound) * term);
    return hn::IfThenElse(hn::Lt(sum * sign, bound * sign), sum, bound);
  }
  HWY_INLINE V lowered(V weight, V trace) const {
    const V rest = weight - bound * (rate * fall(d, weight / bound) * trace);
    return hn::IfThenElseZero(hn::Gt(rest * sign, hn::Zero(d)), rest);
  }
  HWY_INLINE hn::Mask<D> is_beyond(V weight) const { return hn::Gt(weight * sign, bound * sign); }

  V bound, sign, rate;
  FixedPower rise, fall;
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
