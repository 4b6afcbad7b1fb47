// What all integrate-and-fire models share: threshold, reset and refractory time.
#if defined(SPIKEMUX_NEURONS_MEMBRANE_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_MEMBRANE_INL
#undef SPIKEMUX_NEURONS_MEMBRANE_INL
#else
#define SPIKEMUX_NEURONS_MEMBRANE_INL
#endif

#include "simulator/neurons/neuron_model.hpp"
#include "simulator/numerics/math-inl.hpp"
#include "simulator/numerics/math.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

// The equations serve any number of lanes; the reference uses one. In them, c[index] is a vector of a
// coefficient, and x[index] one of a variable.

/// What reaches the neurons in one step.
template <class D>
struct Arrivals {
  hn::Vec<D> step;
  hn::Vec<D> excitatory;  ///< The sum of the positive weights ...
  hn::Vec<D> inhibitory;  ///< ... and that of the negative ones.
  hn::Vec<D> bias;        ///< coefficient::current_gain times the current from I_e and stimuli.
  hn::Mask<D> refractory;
};

template <class Model, class D>
using Variables = std::array<hn::Vec<D>, Model::variables>;

inline constexpr Recordable membrane_potential = {"V_m", "mV", variable::potential, coefficient::resting};

/// The common coefficients, but for the bias. `p` gives a parameter's value.
template <class P>
GivenCoefficients membrane_coefficients(const P& p, double current_gain) {
  using Common = CommonParameters;
  GivenCoefficients c;
  c[coefficient::current_gain] = current_gain;
  c[coefficient::resting] = p[Common::E_L];
  c[coefficient::threshold] = p[Common::V_th] - p[Common::E_L];
  c[coefficient::reset] = p[Common::V_reset] - p[Common::E_L];
  c[coefficient::refractory_steps] = p[Common::t_ref];
  return c;
}

/// The bias while stimuli give a current. It has the bits of coefficient::bias where that is 0.
template <class C, class V>
HWY_INLINE V bias_with(const C& c, V current) {
  const V bias = c[coefficient::bias];
  return hn::IfThenElse(hn::Eq(current, hn::Zero(hn::DFromV<V>())), bias,
                        bias + c[coefficient::current_gain] * current);
}

template <class V>
HWY_INLINE V at_least(V value, V lowest) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3  // Only there is Max the comparison below, for NaN and zeros too.
  return hn::Max(lowest, value);
#else
  return hn::IfThenElse(hn::Lt(value, lowest), lowest, value);
#endif
}

/// Makes `step` and returns the lanes that reach the threshold. The caller passes them to fire().
template <class Model, class D, class C, class V = hn::Vec<D>>
HWY_INLINE hn::Mask<D> advance_neuron(D d, const C& c, Variables<Model, D>& x, V step, V excitatory,
                                      V inhibitory, V bias) {
  using variable::potential;
  const auto refractory = hn::Le(step, x[variable::refractory_until]);
  const V free_potential =
      Model::advance(d, c, x, Arrivals<D>{step, excitatory, inhibitory, bias, refractory});
  const V held = requires { Model::holds_at_reset; }
  ? c[coefficient::reset] : x[potential];
  x[potential] = hn::IfThenElse(refractory, held, free_potential);
  return hn::Ge(x[potential], c[coefficient::threshold]);
}

template <class C, class X, class M, class V>
HWY_INLINE void fire(const C& c, X& x, M fires, V step) {
  using variable::potential, variable::refractory_until;
  x[potential] = hn::IfThenElse(fires, c[coefficient::reset], x[potential]);
  x[refractory_until] = hn::IfThenElse(fires, step + c[coefficient::refractory_steps], x[refractory_until]);
}

/// Left alone, a silent neuron's variables would end as denormal numbers, which are slow, and stay there.
/// A tiny current becomes 0. A tiny potential keeps its sign, since the threshold may be 0.
template <class D>
HWY_INLINE hn::Vec<D> stop_decay(D d, std::size_t index, hn::Vec<D> value) {
  const auto tiny = hn::Set(d, 0x1p-500);
  const auto is_tiny = hn::And(hn::Lt(hn::Abs(value), tiny), hn::Gt(hn::Abs(value), hn::Zero(d)));
  return hn::IfThenElse(is_tiny, index == variable::potential ? hn::CopySign(tiny, value) : hn::Zero(d),
                        value);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
