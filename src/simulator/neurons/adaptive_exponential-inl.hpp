// The adaptive exponential neuron of Brette and Gerstner (2005), but for the shape of its conductances. It
// has the currents g_L Delta_T e^((V - V_th) / Delta_T) and -w, where tau_w dw/dt = a (V - E_L) - w.
//
// At the moment at which V reaches V_peak, it is reset and w grows by b, so a neuron may fire several times
// in a step. With a Delta_T of 0 that moment is the one at which it reaches V_th. But if it then rests, or is
// not reset below V_th, it gains nothing by the rest of the step, and fires at the step's end.
#if defined(SPIKEMUX_NEURONS_ADAPTIVE_EXPONENTIAL_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_ADAPTIVE_EXPONENTIAL_INL
#undef SPIKEMUX_NEURONS_ADAPTIVE_EXPONENTIAL_INL
#else
#define SPIKEMUX_NEURONS_ADAPTIVE_EXPONENTIAL_INL
#endif

#include <algorithm>

#include "simulator/neurons/conductance_neuron-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct AdaptiveExponential : ConductanceNeuron {
  static constexpr NeuronParameter V_peak = {"V_peak", 0};
  static constexpr NeuronParameter Delta_T = {"Delta_T", 2, not_negative};
  static constexpr NeuronParameter coupling = {"a", 4};
  static constexpr NeuronParameter adaptation_after_spike = {"b", 80.5};
  static constexpr NeuronParameter tau_w = {"tau_w", 144, positive};
  static constexpr std::array parameters = joined(
      std::array{C_m.with_default(281), g_L.with_default(30), t_ref.with_default(0), E_L.with_default(-70.6),
                 E_ex, E_in, V_th.with_default(-50.4), V_reset.with_default(-60), V_m.with_default(-70.6),
                 I_e, tau_syn_ex.with_default(0.2), tau_syn_in, tau_minus, tau_minus_triplet, V_peak, Delta_T,
                 coupling, adaptation_after_spike, tau_w},
      initial_values("g_ex", "g_in", "w"));
  static constexpr std::array<Below, 2> conditions = {
      {{V_reset, V_peak}, {.lower = V_th, .upper = V_peak, .may_equal = true}}};

  enum AdaptiveVariable : std::size_t { adaptation = own_variables, spikes, adaptive_variables };

  enum Coefficient : std::size_t {
    peak = own_coefficients,  ///< Where a neuron is reset within a step.
    onset,                    ///< V_th
    onset_current,
    sharpness,  ///< One over Delta_T, or 0 without an exponential current.
    sight,      ///< The rise over which a series follows that current.
    adaptation_rate,
    adaptation_slope,
    adaptation_jump,
    adaptation_ceiling,  ///< On the potential that w follows. It is V_reset if that is above the ceiling.
    coefficients
  };

  template <class P>
  static GivenCoefficients coefficients_for(double h, const P& p) {
    // So long before the potential would be infinite, it counts as at its peak. Then nothing overflows.
    constexpr double last_ms = 1e-7;
    GivenCoefficients c = conductance_coefficients(h, p);
    const bool explodes = p[g_L] * p[Delta_T] > 0;
    const double beyond_return =
        explodes ? p[V_th] + p[Delta_T] * math::log(p[C_m] / (p[g_L] * last_ms)) : infinity;
    const bool peaks_at_onset = p[Delta_T] == 0 && p[t_ref] == 0 && p[V_reset] < p[V_th];
    const bool resets_within = p[Delta_T] > 0 || peaks_at_onset;
    c[ceiling] = (peaks_at_onset ? p[V_th] : std::min(p[V_peak], beyond_return)) - p[E_L];
    c[onset] = c[threshold];
    if (resets_within) c[threshold] = infinity;
    c[peak] = resets_within ? c[ceiling] : infinity;
    c[onset_current] = p[g_L] * p[Delta_T];
    c[sharpness] = explodes ? 1 / p[Delta_T] : 0;
    c[sight] = explodes ? 8 * p[Delta_T] : infinity;
    c[adaptation_rate] = 1 / p[tau_w];
    c[adaptation_slope] = p[coupling];
    c[adaptation_jump] = p[adaptation_after_spike];
    c[adaptation_ceiling] =
        p.inexactness().lowered_reset ? c[ceiling] : std::max(c[ceiling], c[reset_potential]);
    return c;
  }

  template <class D, class V = hn::Vec<D>>
  class OwnCurrents {
   public:
    HWY_INLINE OwnCurrents(D d, const auto& c, const auto& x, V potential)
        : below_onset_(c[onset] - potential),
          adapted_to_(at_most(x[variable::potential], c[adaptation_ceiling])) {
      // The bound keeps the terms from being denormal numbers.
      upswing_.terms[0] =
          c[onset_current] * exp(d, at_least(hn::Neg(below_onset_ * c[sharpness]), hn::Set(d, -200)));
      adaptation_.terms[0] = x[adaptation];
      speed_ = upswing_.terms[0] * c[elastance];
    }

    /// The exponential's slope is itself times its exponent's.
    HWY_INLINE V added_to(V current, const auto& c, const Series<D>& potential, std::size_t k) {
      const D d;
      const auto order = static_cast<double>(k);
      if (k > 0) {
        exponent_slope_.terms[k - 1] = potential.terms[k] * (c[sharpness] * hn::Set(d, order));
        V sum = exponent_slope_.terms[0] * upswing_.terms[k - 1];
#pragma GCC unroll 16
        for (std::size_t j = 1; j < k; ++j) sum = sum + exponent_slope_.terms[j] * upswing_.terms[k - 1 - j];
        upswing_.terms[k] = sum * hn::Set(d, 1 / order);
      }
      adaptation_.terms[k + 1] =
          (c[adaptation_slope] * (k == 0 ? adapted_to_ : potential.terms[k]) - adaptation_.terms[k]) *
          (c[adaptation_rate] * hn::Set(d, 1 / (order + 1)));
      return current - adaptation_.terms[k] + upswing_.terms[k];
    }

    /// On the way up to a spike, an error only shifts its time, by the error over the speed.
    HWY_INLINE V widened(V tolerance) const { return tolerance + tolerance * hn::Set(D(), 0.1) * speed_; }

    /// From far below V_th, where the current is lost in the rounding, the series would not show it coming.
    HWY_INLINE V within_sight(const auto& c, V rise) const {
      return at_most(rise, at_least(below_onset_ - hn::Set(D(), 3) * c[sight], c[sight]));
    }

    HWY_INLINE void pass(auto& x, V time, hn::Mask<D> active) const {
      x[adaptation] = hn::IfThenElse(active, adaptation_.at(time), x[adaptation]);
    }

   private:
    V below_onset_;
    V adapted_to_;
    V speed_;  ///< In mV/ms, by the exponential current alone.
    Series<D> upswing_, exponent_slope_, adaptation_;
  };

  template <class D, class C, class X, class M>
  static HWY_INLINE void spike(D d, const C& c, X& x, M now) {
    x[variable::potential] = hn::IfThenElse(now, c[reset_potential], x[variable::potential]);
    x[adaptation] = hn::IfThenElse(now, x[adaptation] + c[adaptation_jump], x[adaptation]);
    x[spikes] = x[spikes] + hn::IfThenElseZero(now, hn::Set(d, 1));
  }

  template <class D, class C, class X, class M>
  static HWY_INLINE M interrupt(D d, const C& c, X& x, M active, M held) {
    const M now = hn::And(hn::AndNot(held, active), hn::Ge(x[variable::potential], c[peak]));
    if (HWY_LIKELY(hn::AllFalse(d, now))) return held;
    spike(d, c, x, now);
    const M rests = hn::Gt(c[refractory_steps], hn::Zero(d));
    // Without a rest, a neuron that is reset beyond return would fire without end.
    const M diverges = hn::And(hn::AndNot(rests, now), hn::Gt(c[adaptation_ceiling], c[ceiling]));
    x[variable::potential] = hn::IfThenElse(diverges, hn::NaN(d), x[variable::potential]);
    return hn::Or(held, hn::And(now, rests));
  }

  template <class Model, class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance_as(D d, const C& c, X& x, const Arrivals<D>& input) {
    x[spikes] = hn::Zero(d);
    return ConductanceNeuron::advance_as<Model>(d, c, x, input);
  }

  template <class C, class X, class D>
  static HWY_INLINE hn::Mask<D> fires(const C& c, X& x, hn::Vec<D> potential, const Arrivals<D>& input) {
    spike(D(), c, x, hn::AndNot(input.refractory, hn::Ge(potential, c[threshold])));
    return hn::Gt(x[spikes], hn::Zero(D()));
  }

  template <class C, class X, class M, class V>
  static HWY_INLINE void reset(const C& c, X& x, M fired, V step) {
    make_refractory(c, x, fired, step);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
