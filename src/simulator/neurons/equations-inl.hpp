// What the equations of all neuron models are written with.
#if defined(SPIKEMUX_NEURONS_EQUATIONS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_EQUATIONS_INL
#undef SPIKEMUX_NEURONS_EQUATIONS_INL
#else
#define SPIKEMUX_NEURONS_EQUATIONS_INL
#endif

#include "simulator/neurons/neuron_model.hpp"
#include "simulator/numerics/math-inl.hpp"
#include "simulator/numerics/math.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

// The equations serve any number of lanes; the reference uses one. In them, c[index] is a vector of a
// coefficient, and x[index] one of a variable.

/// What reaches the neurons in one step. A model with ports gets its weights port by port instead.
template <class D>
struct Arrivals {
  hn::Vec<D> step;
  hn::Vec<D> excitatory;  ///< The sum of the positive weights ...
  hn::Vec<D> inhibitory;  ///< ... and that of the negative ones.
  hn::Vec<D> current;     ///< From stimuli, in pA.
  hn::Vec<D> bias;        ///< coefficient::current_gain times that and I_e.
  hn::Mask<D> refractory;
};

/// Of a model, or of one of its ports.
template <class Part, class D>
using Variables = std::array<hn::Vec<D>, Part::variables>;

inline constexpr Recordable membrane_potential = {"V_m", "mV", variable::potential, coefficient::resting};
inline constexpr Recordable stimulus_current = {.name = "I", .unit = "pA", .is_next_current = true};

/// The bias while stimuli give a current. It has the bits of coefficient::bias where that is 0.
template <class C, class V>
HWY_INLINE V bias_with(const C& c, V current) {
  const V bias = c[coefficient::bias];
  return hn::IfThenElse(hn::Eq(current, hn::Zero(hn::DFromV<V>())), bias,
                        bias + c[coefficient::current_gain] * current);
}

/// For a call that all kernels share, however they hold their coefficients.
template <class Model, class C, class V>
HWY_INLINE std::array<V, Model::coefficients> copy_with_bias(const C& c, V bias) {
  std::array<V, Model::coefficients> copy;
#pragma GCC unroll 32
  for (std::size_t index = 0; index < copy.size(); ++index) copy[index] = c[index];
  copy[coefficient::bias] = bias;
  return copy;
}

template <class V>
HWY_INLINE V at_most(V value, V highest) {
  return hn::IfThenElse(hn::Gt(value, highest), highest, value);
}

template <class V>
HWY_INLINE V at_least(V value, V lowest) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3  // Only there is Max the comparison below, for NaN and zeros too.
  return hn::Max(lowest, value);
#else
  return hn::IfThenElse(hn::Lt(value, lowest), lowest, value);
#endif
}

/// Makes `step` and returns the lanes that fire. The caller passes them to Model::reset(). For a model with
/// ports it adds a function, which calls its argument with each port's coefficients, variables and two sums.
template <class Model, class D, class C, class... Ports, class V = hn::Vec<D>>
HWY_INLINE hn::Mask<D> advance_neuron(D d, const C& c, Variables<Model, D>& x, V step, V excitatory,
                                      V inhibitory, V current, V bias, const Ports&... each_port) {
  const Arrivals<D> input{step,    excitatory, inhibitory,
                          current, bias,       hn::Le(step, x[variable::refractory_until])};
  return Model::fires(c, x, Model::advance(d, c, x, input, each_port...), input);
}

template <class Model>
constexpr bool may_fire_again = requires {
  Model::spikes;
};
template <class Model>
constexpr bool may_fail = requires {
  Model::may_fail;
};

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
