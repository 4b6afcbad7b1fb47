// Izhikevich's neuron (2003): dV/dt = 0.04 V^2 + 5 V + 140 - U + I and dU/dt = a (b V - U). At V_th, V
// becomes c and U grows by d. It has no refractory time.
//
// With consistent_integration, a step is one of Euler's, and V jumps by the weights. Without, V makes two
// half steps, in which the weights add to I, and U follows the new V. The equations amplify a rounding error,
// so terms are added in NEST's order.
#if defined(SPIKEMUX_NEURONS_IZHIKEVICH_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IZHIKEVICH_INL
#undef SPIKEMUX_NEURONS_IZHIKEVICH_INL
#else
#define SPIKEMUX_NEURONS_IZHIKEVICH_INL
#endif

#include <limits>

#include "simulator/neurons/equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct Izhikevich : CommonParameters {
  static constexpr std::string_view name = "izhikevich";
  static constexpr WeightEffect weight_effect = WeightEffect::potential;
  static constexpr NeuronParameter recovery_rate = {"a", 0.02};
  static constexpr NeuronParameter sensitivity = {"b", 0.2};
  static constexpr NeuronParameter potential_after_spike = {"c", -65};
  static constexpr NeuronParameter recovery_after_spike = {"d", 8};
  static constexpr NeuronParameter consistent_integration = {"consistent_integration", 1, flag};
  static constexpr std::array parameters = {
      recovery_rate,
      sensitivity,
      potential_after_spike,
      recovery_after_spike,
      V_th.with_default(30),
      NeuronParameter{V_min.name, std::numeric_limits<double>::lowest(), any, V_min.key, -infinity},
      V_m,
      NeuronParameter::initial("U_m", -14),
      I_e,
      consistent_integration,
      tau_minus,
      tau_minus_triplet};
  static constexpr std::array<Below, 0> conditions = {};

  enum Variable : std::size_t { recovery = variable::common, variables };
  static constexpr std::array<Recordable, 2> recordables = {{membrane_potential, {"U_m", "mV", recovery}}};

  enum Coefficient : std::size_t {
    step_ms = coefficient::common,
    recovery_share,  ///< a, times the step.
    recovery_slope,
    threshold,
    lowest,
    reset_potential,
    recovery_jump,
    is_consistent,
    coefficients
  };

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    GivenCoefficients c;
    c[coefficient::current_gain] = 1;
    c[coefficient::resting] = 0;
    c[step_ms] = h;
    c[recovery_share] = h * p[recovery_rate];
    c[recovery_slope] = p[sensitivity];
    c[threshold] = p[V_th];
    c[lowest] = p[V_min];
    c[reset_potential] = p[potential_after_spike];
    c[recovery_jump] = p[recovery_after_spike];
    c[is_consistent] = p[consistent_integration];
    return c;
  }

  template <class D, class C, class X, class V = hn::Vec<D>>
  static HWY_INLINE V advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    const V start = x[variable::potential], u = x[recovery], weights = input.excitatory + input.inhibitory;
    const auto slope_at = [&](V v) HWY_ATTR {
      return hn::Set(d, 0.04) * v * v + hn::Set(d, 5) * v + hn::Set(d, 140) - u + input.current +
             c[coefficient::bias];
    };
    const V slope = slope_at(start);
    V end = start + (c[step_ms] * slope + weights), followed = start;
    if (const auto halves = hn::Eq(c[is_consistent], hn::Zero(d)); !hn::AllFalse(d, halves)) {
      const V half = c[step_ms] * hn::Set(d, 0.5);
      const V middle = start + half * (slope + weights);
      end = hn::IfThenElse(halves, middle + half * (slope_at(middle) + weights), end);
      followed = hn::IfThenElse(halves, end, start);
    }
    x[recovery] = u + c[recovery_share] * (c[recovery_slope] * followed - u);
    return at_least(end, c[lowest]);
  }

  template <class C, class X, class D>
  static HWY_INLINE hn::Mask<D> fires(const C& c, X& x, hn::Vec<D> potential, const Arrivals<D>& /*input*/) {
    x[variable::potential] = potential;
    return hn::Ge(potential, c[threshold]);
  }

  template <class C, class X, class M, class V>
  static HWY_INLINE void reset(const C& c, X& x, M fired, V /*step*/) {
    x[variable::potential] = hn::IfThenElse(fired, c[reset_potential], x[variable::potential]);
    x[recovery] = hn::IfThenElse(fired, x[recovery] + c[recovery_jump], x[recovery]);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
