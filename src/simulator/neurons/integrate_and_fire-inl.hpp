// The spike rule that the integrate-and-fire models share: a threshold, a reset and a refractory time.
#if defined(SPIKEMUX_NEURONS_INTEGRATE_AND_FIRE_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_INTEGRATE_AND_FIRE_INL
#undef SPIKEMUX_NEURONS_INTEGRATE_AND_FIRE_INL
#else
#define SPIKEMUX_NEURONS_INTEGRATE_AND_FIRE_INL
#endif

#include "simulator/neurons/equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IntegrateAndFire : CommonParameters {
  static constexpr std::array<Below, 1> conditions = {{{V_reset, V_th}}};

  /// A model's own coefficients begin at `membrane`.
  enum MembraneCoefficient : std::size_t {
    threshold = coefficient::common,
    reset_potential,
    refractory_steps,
    membrane
  };

  /// Those above and the common ones, but for the bias. `p` gives a parameter's value.
  template <class P>
  static GivenCoefficients membrane_coefficients(const P& p, double current_gain) {
    GivenCoefficients c;
    c[coefficient::current_gain] = current_gain;
    c[coefficient::resting] = p[E_L];
    c[threshold] = p[V_th] - p[E_L];
    c[reset_potential] = p[V_reset] - p[E_L];
    c[refractory_steps] = p[t_ref];
    return c;
  }

  /// A refractory neuron stays where it is.
  template <class C, class X, class D>
  static HWY_INLINE hn::Mask<D> fires(const C& c, X& x, hn::Vec<D> potential, const Arrivals<D>& input) {
    x[variable::potential] = hn::IfThenElse(input.refractory, x[variable::potential], potential);
    return hn::Ge(x[variable::potential], c[threshold]);
  }

  template <class C, class X, class M, class V>
  static HWY_INLINE void reset(const C& c, X& x, M fired, V step) {
    x[variable::potential] = hn::IfThenElse(fired, c[reset_potential], x[variable::potential]);
    make_refractory(c, x, fired, step);
  }

  template <class C, class X, class M, class V>
  static HWY_INLINE void make_refractory(const C& c, X& x, M fired, V step) {
    using variable::refractory_until;
    x[refractory_until] = hn::IfThenElse(fired, step + c[refractory_steps], x[refractory_until]);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
