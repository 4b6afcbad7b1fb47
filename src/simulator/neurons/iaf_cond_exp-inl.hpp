// A leaky integrate-and-fire neuron whose synaptic conductances jump by the weight's magnitude, in nS, and
// decay.
//
// The conductances are exact. The potential takes two stages in each step, and each solves its equation
// exactly for constant conductances. Those are weighted towards the step's start and its end so that the
// error is of fourth order (a commutator-free Magnus method). No conductance is too large for it: a stage
// only moves the potential towards its equilibrium. A step above 0.1 ms is made of substeps that are no
// longer. journal/conductances.md compares this with other methods.
#if defined(SPIKEMUX_NEURONS_IAF_COND_EXP_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#undef SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#else
#define SPIKEMUX_NEURONS_IAF_COND_EXP_INL
#endif

#include <algorithm>
#include <cmath>

#include "simulator/neurons/membrane-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafCondExp : CommonParameters {
  static constexpr std::string_view name = "iaf_cond_exp";
  static constexpr WeightEffect weight_effect = WeightEffect::conductance;
  /// As in NEST, a refractory neuron follows a V_reset that a branch changes. The other models stay where
  /// they are.
  static constexpr bool holds_at_reset = true;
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
                                            tau_minus,
                                            NeuronParameter::initial("g_ex"),
                                            NeuronParameter::initial("g_in")};

  enum Variable : std::size_t { g_ex = variable::common, g_in, variables };
  static constexpr std::array<Recordable, 3> recordables = {
      {membrane_potential, {"g_ex", "nS", g_ex}, {"g_in", "nS", g_in}}};

  /// A stage's *rate* is its conductance times its duration over C_m. All of these are for one substep.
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
    substeps,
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
    c[ex_early] = ex[0] / p[C_m];
    c[ex_late] = ex[1] / p[C_m];
    c[in_reversal] = p[E_in] - p[E_L];
    c[in_decay] = math::exp(-h / p[tau_syn_in]);
    c[in_early] = in[0] / p[C_m];
    c[in_late] = in[1] / p[C_m];
    c[substeps] = count;
    return c;
  }

  /// (1 - e^-rate) / rate. The choice of formula goes by the lane, so no neuron's bits depend on its
  /// neighbours.
  template <class D, class V = hn::Vec<D>>
  static HWY_INLINE V relaxation(D d, V rate) {
    constexpr std::array<double, 8> taylor = {1,        -1. / 2,   1. / 6,    -1. / 24,
                                              1. / 120, -1. / 720, 1. / 5040, -1. / 40320};
    const V series = polynomial(d, rate, taylor);
    const auto small = hn::Lt(hn::Abs(rate), hn::Set(d, 0.125));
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
  static HWY_INLINE V advance_undivided(D d, const C& c, X& x, const Arrivals<D>& input) {
    // As in NEST, a neuron that starts above the threshold moves as if it were at it.
    const V excess = at_least(x[variable::potential] - c[coefficient::threshold], hn::Zero(d));
    V v = x[variable::potential] - excess;
    v = stage(d, c, v, c[ex_early] * x[g_ex], c[in_early] * x[g_in], input.bias);
    v = stage(d, c, v, c[ex_late] * x[g_ex], c[in_late] * x[g_in], input.bias);
    x[g_ex] = c[ex_decay] * x[g_ex] + input.excitatory;
    x[g_in] = c[in_decay] * x[g_in] - input.inhibitory;
    return v + excess;
  }

  // In NEST's equation a potential above the threshold moves as if it were at it. A neuron can rise above
  // it and fall back within a long step, and then does not fire, so substeps must follow that exactly.

  /// How far a stage moves a potential that stays on its side of the threshold.
  template <class D, class C, class V = hn::Vec<D>>
  static HWY_INLINE V movement(D d, const C& c, V v, V ex_rate, V in_rate, V leak, V bias) {
    const auto above = hn::Ge(v, c[coefficient::threshold]);
    const V rate = leak + ex_rate + in_rate;
    const V pull = bias + ex_rate * c[ex_reversal] + in_rate * c[in_reversal];
    const V slope = pull - rate * hn::IfThenElse(above, c[coefficient::threshold], v);
    return hn::IfThenElse(above, slope, slope * relaxation(d, rate));
  }

  /// A stage that may cross the threshold, solved up to that moment and then on from it.
  template <class D, class C, class V = hn::Vec<D>>
  static HWY_INLINE V crossing_stage(D d, const C& c, V v, V ex_rate, V in_rate, V leak, V bias) {
    const V threshold = c[coefficient::threshold], zero = hn::Zero(d);
    const V moved = v + movement(d, c, v, ex_rate, in_rate, leak, bias);
    const auto crosses = hn::Xor(hn::Ge(v, threshold), hn::Ge(moved, threshold));
    if (hn::AllFalse(d, crosses)) return moved;
    const V rate = leak + ex_rate + in_rate;
    const V slope = movement(d, c, threshold, ex_rate, in_rate, leak, bias);
    const auto falls = hn::And(crosses, hn::Ge(v, threshold));
    const auto rises = hn::And(hn::And(crosses, hn::Gt(slope, zero)), hn::Gt(hn::Abs(rate), zero));
    const V fallen = (moved - threshold) * relaxation(d, rate * (moved - threshold) / slope);
    const V time_below = log1p(d, (threshold - v) * rate / slope) / rate;
    const V risen = slope * at_least(hn::Set(d, 1) - time_below, zero);
    return hn::IfThenElse(falls, threshold + fallen, hn::IfThenElse(rises, threshold + risen, moved));
  }

  /// A substep near the threshold, where the kink in the equation spoils the two stages' order. It takes
  /// many short stages, each with its mean conductances. The rates are those of the whole substep.
  template <class D, class C, class V = hn::Vec<D>>
  static HWY_INLINE V near_threshold(D d, const C& c, V v, V ex_rate, V in_rate, V bias) {
    constexpr int halvings = 5, stages = 1 << halvings;
    V ex_fall = c[ex_decay], in_fall = c[in_decay];
    for (int i = 0; i < halvings; ++i) {  // leaves the first stage's rates, and their fall in a stage
      ex_fall = hn::Sqrt(ex_fall);
      in_fall = hn::Sqrt(in_fall);
      ex_rate = ex_rate / (hn::Set(d, 1) + ex_fall);
      in_rate = in_rate / (hn::Set(d, 1) + in_fall);
    }
    const V share = hn::Set(d, 2.0 / stages);
    for (int i = 0; i < stages; ++i) {
      v = crossing_stage(d, c, v, ex_rate, in_rate, share * c[leak_rate], share * bias);
      ex_rate = ex_rate * ex_fall;
      in_rate = in_rate * in_fall;
    }
    return v;
  }

  /// From the potential and the two conductances to those after a step. It is a call with copies, so
  /// that all kernels share its code.
  template <class D, class V = hn::Vec<D>>
  static HWY_NOINLINE std::array<V, 3> make_substeps(D d, const std::array<V, coefficients>& c,
                                                     const std::array<V, 3>& start, hn::Mask<D> refractory) {
    auto [v, ex, in] = start;
    const V leak = c[leak_rate], bias = c[coefficient::bias], threshold = c[coefficient::threshold];
    for (auto left = static_cast<int>(hn::GetLane(c[substeps])); left > 0; --left) {
      const V first = movement(d, c, v, c[ex_early] * ex, c[in_early] * in, leak, bias);
      const V second = movement(d, c, v + first, c[ex_late] * ex, c[in_late] * in, leak, bias);
      V next = v + first + second;
      const V bend = hn::Set(d, 0.5) * hn::Abs(first - second);  // more than the path leaves these points by
      const V lowest = hn::Min(hn::Min(v, v + first), next) - bend;
      const V highest = hn::Max(hn::Max(v, v + first), next) + bend;
      const auto is_near =
          hn::AndNot(refractory, hn::And(hn::Lt(lowest, threshold), hn::Gt(highest, threshold)));
      if (!hn::AllFalse(d, is_near)) {
        const V ex_rate = (c[ex_early] + c[ex_late]) * ex, in_rate = (c[in_early] + c[in_late]) * in;
        next = hn::IfThenElse(is_near, near_threshold(d, c, v, ex_rate, in_rate, bias), next);
      }
      v = next;
      ex = stop_decay(d, g_ex, c[ex_decay] * ex);
      in = stop_decay(d, g_in, c[in_decay] * in);
    }
    return {v, ex, in};
  }

  template <class D, class C, class X, class V = hn::Vec<D>>
  static HWY_INLINE V advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    if (hn::GetLane(c[substeps]) == 1) return advance_undivided(d, c, x, input);
    std::array<V, coefficients> copy;
    for (std::size_t index = 0; index < coefficients; ++index) copy[index] = c[index];
    copy[coefficient::bias] = input.bias;
    const auto [v, ex, in] =
        make_substeps(d, copy, {x[variable::potential], x[g_ex], x[g_in]}, input.refractory);
    x[g_ex] = ex + input.excitatory;
    x[g_in] = in - input.inhibitory;
    return v;
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
