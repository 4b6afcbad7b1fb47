// A leaky integrate-and-fire neuron whose synaptic conductances jump by the weight's magnitude, in nS, and
// decay.
//
// The conductances are exact, and conductances-inl.hpp moves the potential. A step above 0.1 ms is made of
// substeps that are no longer.
#if defined(SPIKEMUX_NEURONS_IAF_COND_EXP_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#undef SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#else
#define SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#endif

#include <algorithm>
#include <cmath>

#include "simulator/neurons/conductances-inl.hpp"
#include "simulator/neurons/integrate_and_fire-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafCondExp : IntegrateAndFire {
  static constexpr std::string_view name = "iaf_cond_exp";
  static constexpr WeightEffect weight_effect = WeightEffect::conductance;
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
                                            tau_minus,
                                            tau_minus_triplet,
                                            NeuronParameter::initial("g_ex"),
                                            NeuronParameter::initial("g_in")};

  enum Variable : std::size_t { g_ex = variable::common, g_in, variables };
  static constexpr std::array<Recordable, 3> recordables = {
      {membrane_potential, {"g_ex", "nS", g_ex}, {"g_in", "nS", g_in}}};

  /// A stage's *rate* is its conductance times its duration over C_m. All of these are for one substep.
  enum Coefficient : std::size_t {
    leak_rate = membrane,
    ex_reversal,
    ex_decay,
    ex_steepness,
    ex_early,  ///< From the conductance at the step's start to its rate in the first stage ...
    ex_late,   ///< ... and in the second.
    in_reversal,
    in_decay,
    in_steepness,
    in_early,
    in_late,
    substeps,
    coefficients
  };

  /// How the integral of e^(-t / tau) over a step is divided between the stages.
  static std::array<double, 2> stage_shares(double h, double tau) {
    const double z = h / tau;
    const double integral = -tau * math::expm1(-z);
    const hn::CappedTag<double, 1> d;
    const double late = hn::GetLane(late_share(d, hn::Set(d, z)));
    return {integral * (1 - late), integral * late};
  }

  static GivenCoefficients coefficients_for(double step_ms, ParameterValues<parameters> p) {
    constexpr double longest_substep_us = 100;
    const double count = std::ceil(std::round(1000 * step_ms) / longest_substep_us);
    const double h = step_ms / count;
    const std::array ex = stage_shares(h, p[tau_syn_ex]);
    const std::array in = stage_shares(h, p[tau_syn_in]);
    GivenCoefficients c = membrane_coefficients(p, h / 2 / p[C_m]);
    c[leak_rate] = p[g_L] * h / 2 / p[C_m];
    c[ex_reversal] = p[E_ex] - p[E_L];
    c[ex_decay] = math::exp(-h / p[tau_syn_ex]);
    c[ex_steepness] = h / p[tau_syn_ex];
    c[ex_early] = ex[0] / p[C_m];
    c[ex_late] = ex[1] / p[C_m];
    c[in_reversal] = p[E_in] - p[E_L];
    c[in_decay] = math::exp(-h / p[tau_syn_in]);
    c[in_steepness] = h / p[tau_syn_in];
    c[in_early] = in[0] / p[C_m];
    c[in_late] = in[1] / p[C_m];
    c[substeps] = count;
    return c;
  }

  /// A substep that begins with these conductances.
  template <class D, class C, class V = hn::Vec<D>>
  static HWY_INLINE ConductanceSpan<D> substep(D /*d*/, const C& c, V ex, V in, V bias) {
    return {{c[ex_reversal], c[ex_early] * ex, c[ex_late] * ex, (c[ex_early] + c[ex_late]) * ex, c[ex_decay],
             c[ex_steepness]},
            {c[in_reversal], c[in_early] * in, c[in_late] * in, (c[in_early] + c[in_late]) * in, c[in_decay],
             c[in_steepness]},
            c[leak_rate],
            bias,
            c[threshold]};
  }

  /// From the potential and the two conductances to those after a step. It is a call with copies, so
  /// that all kernels share its code.
  template <class D, class V = hn::Vec<D>>
  static HWY_NOINLINE std::array<V, 3> make_substeps(D d, const std::array<V, coefficients>& c,
                                                     const std::array<V, 3>& start, hn::Mask<D> wanted) {
    auto [v, ex, in] = start;
    for (auto left = static_cast<int>(hn::GetLane(c[substeps])); left > 0; --left) {
      v = substep(d, c, ex, in, c[coefficient::bias]).advance(d, v, wanted);
      ex = stop_decay(d, g_ex, c[ex_decay] * ex);
      in = stop_decay(d, g_in, c[in_decay] * in);
    }
    return {v, ex, in};
  }

  template <class D, class C, class X, class V = hn::Vec<D>>
  static HWY_INLINE std::array<V, 3> call_substeps(D d, const C& c, const X& x, V bias, hn::Mask<D> wanted) {
    return make_substeps(d, copy_with_bias<IafCondExp>(c, bias), {x[variable::potential], x[g_ex], x[g_in]},
                         wanted);
  }

  /// Two stages that ignore the threshold nearly always do. A neuron that they take above it fires in any
  /// case, since the equation pulls less on one that is there.
  template <class D, class C, class X, class V = hn::Vec<D>>
  static HWY_INLINE V advance_undivided(D d, const C& c, X& x, const Arrivals<D>& input) {
    using Span = ConductanceSpan<D>;
    const Span step = substep(d, c, x[g_ex], x[g_in], input.bias);
    const V excess = at_least(x[variable::potential] - step.threshold, hn::Zero(d));
    const V start = x[variable::potential] - excess;
    const V middle = step.free_stage(d, start, step.ex.early, step.in.early);
    const V end = step.free_stage(d, middle, step.ex.late, step.in.late);
    const V highest = hn::Max(hn::Max(start, middle), end) + Span::bend(d, middle - start, end - middle);
    const auto may_fall_back = hn::Or(hn::Gt(excess, hn::Zero(d)),
                                      hn::And(hn::Gt(highest, step.threshold), hn::Lt(end, step.threshold)));
    const auto in_doubt = hn::AndNot(input.refractory, hn::Or(may_fall_back, step.is_rough(d)));
    V v = end + excess;
    if (HWY_UNLIKELY(!hn::AllFalse(d, in_doubt))) {
      const V exact = call_substeps(d, c, x, input.bias, in_doubt)[0];
      v = hn::IfThenElse(hn::And(in_doubt, hn::Gt(hn::Abs(exact - v), step.tolerance(d))), exact, v);
    }
    x[g_ex] = c[ex_decay] * x[g_ex] + input.excitatory;
    x[g_in] = c[in_decay] * x[g_in] - input.inhibitory;
    return v;
  }

  template <class D, class C, class X, class V = hn::Vec<D>>
  static HWY_INLINE V advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    if (hn::GetLane(c[substeps]) == 1) return advance_undivided(d, c, x, input);
    const auto [v, ex, in] = call_substeps(d, c, x, input.bias, hn::Not(input.refractory));
    x[g_ex] = ex + input.excitatory;
    x[g_in] = in - input.inhibitory;
    return v;
  }

  /// As in NEST, a refractory neuron follows a V_reset that a branch changes.
  template <class C, class X, class D>
  static HWY_INLINE hn::Mask<D> fires(const C& c, X& x, hn::Vec<D> potential, const Arrivals<D>& input) {
    x[variable::potential] = c[reset_potential];
    return IntegrateAndFire::fires(c, x, potential, input);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
