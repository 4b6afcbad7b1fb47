// An iaf_psc_alpha with a port for each entry of tau_syn. A port takes weights of either sign.
#if defined(SPIKEMUX_NEURONS_IAF_PSC_ALPHA_MULTISYNAPSE_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_PSC_ALPHA_MULTISYNAPSE_INL
#undef SPIKEMUX_NEURONS_IAF_PSC_ALPHA_MULTISYNAPSE_INL
#else
#define SPIKEMUX_NEURONS_IAF_PSC_ALPHA_MULTISYNAPSE_INL
#endif

#include "simulator/neurons/alpha_port-inl.hpp"
#include "simulator/neurons/integrate_and_fire-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafPscAlphaMultisynapse : IntegrateAndFire {
  static constexpr std::string_view name = "iaf_psc_alpha_multisynapse";
  static constexpr WeightEffect weight_effect = WeightEffect::current;
  static constexpr std::array parameters = {
      C_m, tau_m, t_ref, E_L, V_th, V_reset, V_m, I_e, V_min, tau_minus, tau_minus_triplet};

  struct EachPort : AlphaPort {
    static constexpr std::array<Recordable, 1> recordables = {{{"I_syn", "pA", current}}};

    static GivenCoefficients coefficients_for(double h,
                                              ParameterValues<IafPscAlphaMultisynapse::parameters> p,
                                              ParameterValues<parameters> own) {
      return propagators(h, p[tau_m], p[C_m], own[tau_syn], p.inexactness());
    }
  };

  enum Variable : std::size_t { variables = variable::common };
  static constexpr std::array recordables = {membrane_potential, EachPort::recordables[0].of_all_ports()};

  enum Coefficient : std::size_t { leak = membrane, lowest, step_ms, coefficients };

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    const MembranePropagators leaky(h, p[tau_m], p[C_m]);
    GivenCoefficients c = membrane_coefficients(p, leaky.current_gain);
    c[leak] = leaky.leak;
    c[lowest] = p[V_min] - p[E_L];
    c[step_ms] = h;
    return c;
  }

  template <class D, class C, class X, class Ports, class V = hn::Vec<D>>
  static HWY_INLINE V advance(D /*d*/, const C& c, X& x, const Arrivals<D>& input, const Ports& each_port) {
    const V h = c[step_ms];
    V potential = c[leak] * x[variable::potential] + input.bias;
    each_port([&](const auto& own, auto& y, V excitatory, V inhibitory) HWY_ATTR {
      potential = potential + EachPort::advance(own, y, h, excitatory + inhibitory);
    });
    return at_least(potential, c[lowest]);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
