// A leaky integrate-and-fire neuron with alpha-shaped conductances. Each peaks at the weight's magnitude, in
// nS, after its time constant.
#if defined(SPIKEMUX_NEURONS_IAF_COND_ALPHA_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_COND_ALPHA_INL
#undef SPIKEMUX_NEURONS_IAF_COND_ALPHA_INL
#else
#define SPIKEMUX_NEURONS_IAF_COND_ALPHA_INL
#endif

#include "simulator/neurons/conductance_neuron-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafCondAlpha : ConductanceNeuron {
  static constexpr std::string_view name = "iaf_cond_alpha";
  static constexpr std::array parameters =
      joined(std::array{C_m, g_L, t_ref, E_L, E_ex, E_in, V_th, V_reset.with_default(-60), V_m, I_e,
                        tau_syn_ex.with_default(0.2), tau_syn_in, tau_minus, tau_minus_triplet},
             initial_values("g_ex", "g_in", "dg_ex", "dg_in"));

  enum Variable : std::size_t { dg_ex = own_variables, dg_in, refractory_ms, variables };
  static constexpr std::array<Recordable, 6> recordables = {{membrane_potential,
                                                             {"g_ex", "nS", g_ex},
                                                             {"g_in", "nS", g_in},
                                                             {"dg_ex", "nS/ms", dg_ex},
                                                             {"dg_in", "nS/ms", dg_in},
                                                             {"t_ref_remaining", "ms", refractory_ms}}};

  enum Coefficient : std::size_t { coefficients = own_coefficients };
  static constexpr std::array<Channel, 2> channels = {{{ex_channel, g_ex, dg_ex}, {in_channel, g_in, dg_in}}};

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    return conductance_coefficients(h, p);
  }

  template <class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    x[refractory_ms] = at_least(x[variable::refractory_until] - input.step, hn::Zero(d)) * c[step_ms];
    return advance_as<IafCondAlpha>(d, c, x, input);
  }

  template <class C, class X, class M, class V>
  static HWY_INLINE void reset(const C& c, X& x, M fired, V step) {
    IntegrateAndFire::reset(c, x, fired, step);
    x[refractory_ms] = hn::IfThenElse(fired, c[refractory_steps] * c[step_ms], x[refractory_ms]);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
