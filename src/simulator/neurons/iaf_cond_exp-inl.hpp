// A leaky integrate-and-fire neuron whose synaptic conductances jump by the weight's magnitude, in nS, and
// decay.
//
// The conductances are exact. The potential takes two stages in each step, and each solves its equation
// exactly for constant conductances. Those are weighted towards the step's start and its end so that the
// error is of fourth order (a commutator-free Magnus method). No conductance is too large for it: a stage
// only moves the potential towards its equilibrium. journal/conductances.md compares it with others.
#if defined(SPIKEMUX_NEURONS_IAF_COND_EXP_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#undef SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#else
#define SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#endif

#include <algorithm>

#include "simulator/neurons/membrane-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafCondExp : CommonParameters {
  static constexpr std::string_view name = "iaf_cond_exp";
  static constexpr WeightEffect weight_effect = WeightEffect::conductance;
  static constexpr NeuronParameter g_L = {"g_L", 16.6667, not_negative};
  static constexpr NeuronParameter E_ex = {"E_ex", 0};
  static constexpr NeuronParameter E_in = {"E_in", -85};
  static constexpr std::array parameters = {C_m,
                                            g_L,
                                            t_ref,
                                            E_L,
                                            E_ex,
                                            E_in,
                                            V_th,
                                            V_reset.with_default(-60),
                                            V_m,
                                            I_e,
                                            tau_syn_ex.with_default(0.2),
                                            tau_syn_in,
                                            tau_minus};

  enum Variable : std::size_t { g_ex = variable::common, g_in, variables };
  static constexpr std::array<Recordable, 3> recordables = {
      {membrane_potential, {"g_ex", "nS", g_ex}, {"g_in", "nS", g_in}}};

  /// A stage's *rate* is its conductance times its duration over C_m.
  enum Coefficient : std::size_t {
    leak_rate = coefficient::common,
    ex_reversal,
    ex_decay,
    ex_early,  ///< From the conductance at the step's start to its rate in the first stage ...
    ex_late,   ///< ... and in the second.
    in_reversal,
    in_decay,
    in_early,
    in_late,
    coefficients
  };

  /// How the integral of e^(-t / tau) over a step is divided between the stages.
  static std::array<double, 2> stage_shares(double h, double tau) {
    const double z = h / tau;
    const double integral = -tau * math::expm1(-z);
    // The mean of t / h lies so far before the middle of the step. The series avoids a cancellation.
    const double lead = z < 1e-3 ? z / 12 : 0.5 - 1 / z + 1 / math::expm1(z);
    const double late = std::max(0.5 - 2 * lead, 0.0);
    return {integral * (1 - late), integral * late};
  }

  static Coefficients coefficients_for(double h, ParameterValues<parameters> p) {
    const std::array ex = stage_shares(h, p[tau_syn_ex]);
    const std::array in = stage_shares(h, p[tau_syn_in]);
    Coefficients c = membrane_coefficients(p, h / 2 / p[C_m]);
    c[leak_rate] = p[g_L] * h / 2 / p[C_m];
    c[ex_reversal] = p[E_ex] - p[E_L];
    c[ex_decay] = math::exp(-h / p[tau_syn_ex]);
    c[ex_early] = ex[0] / p[C_m];
    c[ex_late] = ex[1] / p[C_m];
    c[in_reversal] = p[E_in] - p[E_L];
    c[in_decay] = math::exp(-h / p[tau_syn_in]);
    c[in_early] = in[0] / p[C_m];
    c[in_late] = in[1] / p[C_m];
    return c;
  }

  /// (1 - e^-rate) / rate. The choice of formula goes by the lane, so no neuron's bits depend on its
  /// neighbours.
  template <class D, class V = hn::Vec<D>>
  static HWY_INLINE V relaxation(D d, V rate) {
    constexpr std::array<double, 8> taylor = {1,        -1. / 2,   1. / 6,    -1. / 24,
                                              1. / 120, -1. / 720, 1. / 5040, -1. / 40320};
    const V series = polynomial(d, rate, taylor);
    const auto small = hn::Lt(rate, hn::Set(d, 0.125));
    if (HWY_LIKELY(hn::AllTrue(d, small))) return series;
    return hn::IfThenElse(small, series, hn::Neg(expm1(d, hn::Neg(rate))) / rate);
  }

  template <class D, class C, class V = hn::Vec<D>>
  static HWY_INLINE V stage(D d, const C& c, V v, V ex_rate, V in_rate, V bias) {
    const V rate = c[leak_rate] + ex_rate + in_rate;
    const V pull = bias + ex_rate * c[ex_reversal] + in_rate * c[in_reversal];
    return v + (pull - rate * v) * relaxation(d, rate);
  }

  template <class D, class C, class X, class V = hn::Vec<D>>
  static HWY_INLINE V advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    // As in NEST, a neuron that starts above the threshold moves as if it were at it.
    const V excess = at_least(x[variable::potential] - c[coefficient::threshold], hn::Zero(d));
    V v = x[variable::potential] - excess;
    v = stage(d, c, v, c[ex_early] * x[g_ex], c[in_early] * x[g_in], input.bias);
    v = stage(d, c, v, c[ex_late] * x[g_ex], c[in_late] * x[g_in], input.bias);
    x[g_ex] = c[ex_decay] * x[g_ex] + input.excitatory;
    x[g_in] = c[in_decay] * x[g_in] - input.inhibitory;
    return v + excess;
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
