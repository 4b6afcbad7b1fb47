// A leaky integrate-and-fire neuron whose synaptic currents are alpha functions that peak at the weight, in
// pA.
#if defined(SPIKEMUX_NEURONS_IAF_PSC_ALPHA_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_PSC_ALPHA_INL
#undef SPIKEMUX_NEURONS_IAF_PSC_ALPHA_INL
#else
#define SPIKEMUX_NEURONS_IAF_PSC_ALPHA_INL
#endif

#include <numbers>

#include "simulator/neurons/integrate_and_fire-inl.hpp"
#include "simulator/neurons/propagators.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafPscAlpha : IntegrateAndFire {
  static constexpr std::string_view name = "iaf_psc_alpha";
  static constexpr WeightEffect weight_effect = WeightEffect::current;
  static constexpr std::array parameters = {
      C_m,     tau_m,      t_ref,      E_L,   V_th,      V_reset,           V_m,
      I_e,     tau_syn_ex, tau_syn_in, V_min, tau_minus, tau_minus_triplet, I_syn_ex,
      I_syn_in};

  enum Variable : std::size_t { ex_current = variable::common, in_current, ex_slope, in_slope, variables };
  static constexpr std::array<Recordable, 3> recordables = {
      {membrane_potential, {"I_syn_ex", "pA", ex_current}, {"I_syn_in", "pA", in_current}}};

  enum Coefficient : std::size_t {
    leak = membrane,
    lowest,
    step_ms,
    ex_decay,
    ex_current_gain,
    ex_slope_gain,
    ex_jump,  ///< From a weight to the slope.
    in_decay,
    in_current_gain,
    in_slope_gain,
    in_jump,
    coefficients
  };

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    const MembranePropagators leaky(h, p[tau_m], p[C_m]);
    const SynapticPropagators ex(h, p[tau_m], p[C_m], p[tau_syn_ex], p.inexactness().nest_alpha_charge);
    const SynapticPropagators in(h, p[tau_m], p[C_m], p[tau_syn_in], p.inexactness().nest_alpha_charge);
    GivenCoefficients c = membrane_coefficients(p, leaky.current_gain);
    c[leak] = leaky.leak;
    c[lowest] = p[V_min] - p[E_L];
    c[step_ms] = h;
    c[ex_decay] = ex.decay;
    c[ex_current_gain] = ex.current_gain;
    c[ex_slope_gain] = ex.slope_gain;
    c[ex_jump] = std::numbers::e / p[tau_syn_ex];
    c[in_decay] = in.decay;
    c[in_current_gain] = in.current_gain;
    c[in_slope_gain] = in.slope_gain;
    c[in_jump] = std::numbers::e / p[tau_syn_in];
    return c;
  }

  template <class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance(D /*d*/, const C& c, X& x, const Arrivals<D>& input) {
    const auto synaptic = (c[ex_slope_gain] * x[ex_slope] + c[ex_current_gain] * x[ex_current]) +
                          (c[in_slope_gain] * x[in_slope] + c[in_current_gain] * x[in_current]);
    x[ex_current] = c[ex_decay] * (x[ex_current] + c[step_ms] * x[ex_slope]);
    x[in_current] = c[in_decay] * (x[in_current] + c[step_ms] * x[in_slope]);
    x[ex_slope] = c[ex_decay] * x[ex_slope] + c[ex_jump] * input.excitatory;
    x[in_slope] = c[in_decay] * x[in_slope] + c[in_jump] * input.inhibitory;
    return at_least((c[leak] * x[variable::potential] + input.bias) + synaptic, c[lowest]);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
