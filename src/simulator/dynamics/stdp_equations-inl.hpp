// The rule of stdp_pl_synapse_hom, for any number of lanes. The reference uses it with one.
#if defined(SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL
#undef SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL
#else
#define SPIKEMUX_DYNAMICS_STDP_EQUATIONS_INL
#endif

#include "simulator/numerics/math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// trace * e^exponent, for an exponent <= 0. The decay ends where it can no longer show in a weight, which
/// keeps clear of denormal numbers.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V decayed(D d, V trace, V exponent) {
  const auto least = hn::Set(d, -200);
  return trace * exp(d, hn::IfThenElse(hn::Lt(exponent, least), least, exponent));
}

/// ln(weight^mu). Weights below the smallest normal number have the power of 0.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V log_power(D d, V weight, V mu) {
  const auto vanishes = hn::Lt(weight, hn::Set(d, std::numeric_limits<double>::min()));
  return mu * hn::IfThenElse(vanishes, hn::Set(d, -0x1p1000), log_of_normal(d, weight));
}

/// weight + gain * weight^mu * e^exponent, with one exp for both powers.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V potentiated(D d, V weight, V gain, V log_of_power, V exponent) {
  return weight + gain * exp(d, log_of_power + exponent);
}

/// `rate` is lambda * alpha. NaN stays, so that it ends the run instead of passing for a weight of 0.
template <class D, class V = hn::Vec<D>>
HWY_INLINE V depressed(D d, V weight, V rate, V target_trace) {
  const auto lowered = weight - rate * weight * target_trace;
  return hn::IfThenZeroElse(hn::Lt(lowered, hn::Zero(d)), lowered);
}

// The same for plain numbers.

inline double decayed(double trace, double exponent) {
  const hn::CappedTag<double, 1> d;
  return hn::GetLane(decayed(d, hn::Set(d, trace), hn::Set(d, exponent)));
}

inline double potentiated(double weight, double gain, double mu, double exponent) {
  const hn::CappedTag<double, 1> d;
  const auto w = hn::Set(d, weight);
  return hn::GetLane(
      potentiated(d, w, hn::Set(d, gain), log_power(d, w, hn::Set(d, mu)), hn::Set(d, exponent)));
}

inline double depressed(double weight, double rate, double target_trace) {
  const hn::CappedTag<double, 1> d;
  return hn::GetLane(depressed(d, hn::Set(d, weight), hn::Set(d, rate), hn::Set(d, target_trace)));
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
