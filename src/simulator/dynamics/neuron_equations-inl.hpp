// One step of an integrate-and-fire neuron, for any number of lanes. The reference uses it with one.
#if defined(SPIKEMUX_DYNAMICS_NEURON_EQUATIONS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_NEURON_EQUATIONS_INL
#undef SPIKEMUX_DYNAMICS_NEURON_EQUATIONS_INL
#else
#define SPIKEMUX_DYNAMICS_NEURON_EQUATIONS_INL
#endif

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/numerics/math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// Indexed by variable::Index. A model uses the first variable::count(model).
template <class D>
using NeuronLanes = std::array<hn::Vec<D>, variable::most>;

/// The weights that arrive in one step, summed by sign.
template <class D>
struct Arrivals {
  hn::Vec<D> excitatory;
  hn::Vec<D> inhibitory;
};

// Below, c[coefficient::Index] gives a vector.

/// Returns the synaptic currents' share of the new v, and then advances them.
template <class D, class C>
HWY_INLINE hn::Vec<D> advance_exp_currents(const C& c, NeuronLanes<D>& x, const Arrivals<D>& input) {
  using namespace coefficient;
  using namespace variable;
  const auto share = c[ex_current_gain] * x[ex_current] + c[in_current_gain] * x[in_current];
  x[ex_current] = c[ex_decay] * x[ex_current] + input.excitatory;
  x[in_current] = c[in_decay] * x[in_current] + input.inhibitory;
  return share;
}

template <class D, class C>
HWY_INLINE hn::Vec<D> advance_alpha_currents(const C& c, NeuronLanes<D>& x, const Arrivals<D>& input) {
  using namespace coefficient;
  using namespace variable;
  const auto share = (c[ex_slope_gain] * x[ex_slope] + c[ex_current_gain] * x[ex_current]) +
                     (c[in_slope_gain] * x[in_slope] + c[in_current_gain] * x[in_current]);
  x[ex_current] = c[ex_decay] * (x[ex_current] + c[step_ms] * x[ex_slope]);
  x[in_current] = c[in_decay] * (x[in_current] + c[step_ms] * x[in_slope]);
  x[ex_slope] = c[ex_decay] * x[ex_slope] + c[ex_jump] * input.excitatory;
  x[in_slope] = c[in_decay] * x[in_slope] + c[in_jump] * input.inhibitory;
  return share;
}

/// The same for jumps of the potential, which refractory lanes either lose or hold.
template <class D, class C>
HWY_INLINE hn::Vec<D> advance_jumps(D d, const C& c, NeuronLanes<D>& x, const Arrivals<D>& input,
                                    hn::Vec<D> step, hn::Mask<D> refractory) {
  using variable::held_input;
  const auto jump = input.excitatory + input.inhibitory;
  const auto share = jump + x[held_input];
  x[held_input] = hn::IfThenElseZero(refractory, x[held_input]);
  const auto holds = hn::And(refractory, hn::Gt(c[coefficient::holds_input], hn::Zero(d)));
  if (!hn::AllFalse(d, holds)) {
    const auto steps_left = x[variable::refractory_until] - step + hn::Set(d, 1);
    const auto held = x[held_input] + jump * exp(d, steps_left * c[coefficient::leak_exponent]);
    x[held_input] = hn::IfThenElse(holds, held, x[held_input]);
  }
  return share;
}

/// Makes `step` and returns the lanes that reach the threshold. The caller passes them to fire().
template <NeuronModel model, class D, class C>
HWY_INLINE hn::Mask<D> advance_neuron(D d, const C& c, NeuronLanes<D>& x, const Arrivals<D>& input,
                                      hn::Vec<D> step) {
  using variable::potential;
  const auto refractory = hn::Le(step, x[variable::refractory_until]);
  auto v = c[coefficient::leak] * x[potential] + c[coefficient::bias];
  if constexpr (model == NeuronModel::iaf_psc_exp) v = v + advance_exp_currents<D>(c, x, input);
  if constexpr (model == NeuronModel::iaf_psc_alpha) v = v + advance_alpha_currents<D>(c, x, input);
  if constexpr (model == NeuronModel::iaf_psc_delta) v = v + advance_jumps(d, c, x, input, step, refractory);
  if constexpr (model != NeuronModel::iaf_psc_exp) {
    v = hn::IfThenElse(hn::Lt(v, c[coefficient::lowest]), c[coefficient::lowest], v);
  }
  x[potential] = hn::IfThenElse(refractory, x[potential], v);
  return hn::Ge(x[potential], c[coefficient::threshold]);
}

template <class D, class C>
HWY_INLINE void fire(D /*d*/, const C& c, NeuronLanes<D>& x, hn::Mask<D> fires, hn::Vec<D> step) {
  using variable::potential, variable::refractory_until;
  x[potential] = hn::IfThenElse(fires, c[coefficient::reset], x[potential]);
  x[refractory_until] = hn::IfThenElse(fires, step + c[coefficient::refractory_steps], x[refractory_until]);
}

/// Whether stop_decay() comes before this step.
inline bool decay_stops_at(Step step) { return step % 64 == 0; }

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
