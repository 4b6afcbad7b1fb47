// A leaky integrate-and-fire neuron whose potential jumps by the weight, in mV. Jumps in the refractory time
// are lost, or with refractory_input held until its end.
#if defined(SPIKEMUX_NEURONS_IAF_PSC_DELTA_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_PSC_DELTA_INL
#undef SPIKEMUX_NEURONS_IAF_PSC_DELTA_INL
#else
#define SPIKEMUX_NEURONS_IAF_PSC_DELTA_INL
#endif

#include "simulator/neurons/integrate_and_fire-inl.hpp"
#include "simulator/neurons/propagators.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafPscDelta : IntegrateAndFire {
  static constexpr std::string_view name = "iaf_psc_delta";
  static constexpr WeightEffect weight_effect = WeightEffect::potential;
  static constexpr std::array parameters = {
      C_m, tau_m, t_ref, E_L, V_th, V_reset, V_m, I_e, V_min, refractory_input, tau_minus, tau_minus_triplet};

  enum Variable : std::size_t { held_input = variable::common, variables };
  static constexpr std::array recordables = {membrane_potential};

  enum Coefficient : std::size_t { leak = membrane, leak_exponent, lowest, holds_input, coefficients };

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    const MembranePropagators leaky(h, p[tau_m], p[C_m]);
    GivenCoefficients c = membrane_coefficients(p, leaky.current_gain);
    c[leak] = leaky.leak;
    c[leak_exponent] = -h / p[tau_m];
    c[lowest] = p[V_min] - p[E_L];
    c[holds_input] = p[refractory_input];
    return c;
  }

  template <class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    const auto jump = input.excitatory + input.inhibitory;
    // As in NEST, what is held stays unused while a branch has refractory_input off.
    const auto is_on = hn::Gt(c[holds_input], hn::Zero(d));
    const auto synaptic = jump + hn::IfThenElseZero(is_on, x[held_input]);
    x[held_input] = hn::IfThenZeroElse(hn::AndNot(input.refractory, is_on), x[held_input]);
    const auto holds = hn::And(input.refractory, is_on);
    if (HWY_UNLIKELY(!hn::AllFalse(d, holds))) {
      const auto steps_left = x[variable::refractory_until] - input.step + hn::Set(d, 1);
      const auto held = x[held_input] + jump * exp(d, steps_left * c[leak_exponent]);
      x[held_input] = hn::IfThenElse(holds, held, x[held_input]);
    }
    return at_least((c[leak] * x[variable::potential] + input.bias) + synaptic, c[lowest]);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
