// A numbered port whose weights, of either sign, are the peaks of alpha-shaped currents.
#if defined(SPIKEMUX_NEURONS_ALPHA_PORT_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_ALPHA_PORT_INL
#undef SPIKEMUX_NEURONS_ALPHA_PORT_INL
#else
#define SPIKEMUX_NEURONS_ALPHA_PORT_INL
#endif

#include <numbers>

#include "simulator/neurons/equations-inl.hpp"
#include "simulator/neurons/propagators.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct AlphaPort {
  static constexpr std::array parameters = {CommonParameters::tau_syn};

  enum Variable : std::size_t { current, slope, variables };

  enum Coefficient : std::size_t {
    decay,
    current_gain,
    slope_gain,
    jump,  ///< From a weight to the slope.
    coefficients
  };

  static GivenCoefficients propagators(double h, double tau_m, double capacitance, double tau_syn,
                                       Inexactness inexactness) {
    const SynapticPropagators synapse(h, tau_m, capacitance, tau_syn, inexactness.nest_alpha_charge);
    GivenCoefficients c;
    c[decay] = synapse.decay;
    c[current_gain] = synapse.current_gain;
    c[slope_gain] = synapse.slope_gain;
    c[jump] = std::numbers::e / tau_syn;
    return c;
  }

  /// Makes a step of `h` ms, and returns what that adds to the potential.
  template <class C, class Y, class V>
  static HWY_INLINE V advance(const C& c, Y& y, V h, V weights) {
    const V added = c[slope_gain] * y[slope] + c[current_gain] * y[current];
    y[current] = c[decay] * (y[current] + h * y[slope]);
    y[slope] = c[decay] * y[slope] + c[jump] * weights;
    return added;
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
