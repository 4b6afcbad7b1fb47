// A leaky integrate-and-fire neuron whose synaptic currents jump by the weight, in pA, and then decay.
#if defined(SPIKEMUX_NEURONS_IAF_PSC_EXP_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_PSC_EXP_INL
#undef SPIKEMUX_NEURONS_IAF_PSC_EXP_INL
#else
#define SPIKEMUX_NEURONS_IAF_PSC_EXP_INL
#endif

#include "simulator/neurons/integrate_and_fire-inl.hpp"
#include "simulator/neurons/propagators.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafPscExp : IntegrateAndFire {
  static constexpr std::string_view name = "iaf_psc_exp";
  static constexpr WeightEffect weight_effect = WeightEffect::current;
  static constexpr std::array parameters = {C_m,        tau_m,      t_ref,     E_L,
                                            V_th,       V_reset,    V_m,       I_e,
                                            tau_syn_ex, tau_syn_in, tau_minus, tau_minus_triplet,
                                            I_syn_ex,   I_syn_in};

  enum Variable : std::size_t { ex_current = variable::common, in_current, variables };
  static constexpr std::array<Recordable, 3> recordables = {
      {membrane_potential, {"I_syn_ex", "pA", ex_current}, {"I_syn_in", "pA", in_current}}};

  enum Coefficient : std::size_t { leak = membrane, ex_decay, ex_gain, in_decay, in_gain, coefficients };

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    const MembranePropagators leaky(h, p[tau_m], p[C_m]);
    const SynapticPropagators ex(h, p[tau_m], p[C_m], p[tau_syn_ex]);
    const SynapticPropagators in(h, p[tau_m], p[C_m], p[tau_syn_in]);
    GivenCoefficients c = membrane_coefficients(p, leaky.current_gain);
    c[leak] = leaky.leak;
    c[ex_decay] = ex.decay;
    c[ex_gain] = ex.current_gain;
    c[in_decay] = in.decay;
    c[in_gain] = in.current_gain;
    return c;
  }

  template <class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance(D /*d*/, const C& c, X& x, const Arrivals<D>& input) {
    const auto synaptic = c[ex_gain] * x[ex_current] + c[in_gain] * x[in_current];
    x[ex_current] = c[ex_decay] * x[ex_current] + input.excitatory;
    x[in_current] = c[in_decay] * x[in_current] + input.inhibitory;
    return (c[leak] * x[variable::potential] + input.bias) + synaptic;
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
