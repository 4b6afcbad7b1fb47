// An iaf_psc_exp with a port for each entry of tau_syn. A port takes weights of either sign.
#if defined(SPIKEMUX_NEURONS_IAF_PSC_EXP_MULTISYNAPSE_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_PSC_EXP_MULTISYNAPSE_INL
#undef SPIKEMUX_NEURONS_IAF_PSC_EXP_MULTISYNAPSE_INL
#else
#define SPIKEMUX_NEURONS_IAF_PSC_EXP_MULTISYNAPSE_INL
#endif

#include "simulator/neurons/integrate_and_fire-inl.hpp"
#include "simulator/neurons/propagators.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafPscExpMultisynapse : IntegrateAndFire {
  static constexpr std::string_view name = "iaf_psc_exp_multisynapse";
  static constexpr WeightEffect weight_effect = WeightEffect::current;
  static constexpr std::array parameters = {C_m,     tau_m, t_ref, E_L,       V_th,
                                            V_reset, V_m,   I_e,   tau_minus, tau_minus_triplet};

  struct EachPort {
    static constexpr std::array parameters = {tau_syn};

    enum Variable : std::size_t { current, variables };
    static constexpr std::array<Recordable, 1> recordables = {{{"I_syn", "pA", current}}};

    enum Coefficient : std::size_t { decay, gain, coefficients };

    static GivenCoefficients coefficients_for(double h, ParameterValues<IafPscExpMultisynapse::parameters> p,
                                              ParameterValues<parameters> own) {
      const SynapticPropagators synapse(h, p[tau_m], p[C_m], own[tau_syn]);
      GivenCoefficients c;
      c[decay] = synapse.decay;
      c[gain] = synapse.current_gain;
      return c;
    }
  };

  enum Variable : std::size_t { variables = variable::common };
  static constexpr std::array recordables = {membrane_potential, EachPort::recordables[0].of_all_ports()};

  enum Coefficient : std::size_t { leak = membrane, coefficients };

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    const MembranePropagators leaky(h, p[tau_m], p[C_m]);
    GivenCoefficients c = membrane_coefficients(p, leaky.current_gain);
    c[leak] = leaky.leak;
    return c;
  }

  template <class D, class C, class X, class Ports, class V = hn::Vec<D>>
  static HWY_INLINE V advance(D /*d*/, const C& c, X& x, const Arrivals<D>& input, const Ports& each_port) {
    using P = EachPort;
    V potential = c[leak] * x[variable::potential] + input.bias;
    each_port([&](const auto& own, auto& y, V excitatory, V inhibitory) HWY_ATTR {
      potential = potential + own[P::gain] * y[P::current];
      y[P::current] = own[P::decay] * y[P::current] + (excitatory + inhibitory);
    });
    return potential;
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
