// What the neurons share that membrane_series-inl.hpp moves.
#if defined(SPIKEMUX_NEURONS_CONDUCTANCE_NEURON_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_CONDUCTANCE_NEURON_INL
#undef SPIKEMUX_NEURONS_CONDUCTANCE_NEURON_INL
#else
#define SPIKEMUX_NEURONS_CONDUCTANCE_NEURON_INL
#endif

#include "simulator/neurons/integrate_and_fire-inl.hpp"
#include "simulator/neurons/membrane_series-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// A model adds its `channels`. The first takes the positive weights, and the second the others' magnitudes.
struct ConductanceNeuron : IntegrateAndFire {
  static constexpr WeightEffect weight_effect = WeightEffect::conductance;
  static constexpr bool may_fail = true;

  /// A model's own variables and coefficients begin at the last of these.
  enum SynapticVariable : std::size_t { g_ex = variable::common, g_in, own_variables };
  enum SynapticCoefficient : std::size_t {
    step_ms = membrane,
    leak,
    elastance,  ///< One over C_m.
    ceiling,
    span_tolerance,  ///< In mV, for a span's last terms.
    ex_channel,
    in_channel = ex_channel + Channel::coefficients,
    own_coefficients = in_channel + Channel::coefficients
  };

  /// What a series leaves out of a fast conductance has one sign in every step, and adds up until the leak
  /// removes it. A conductance that lasts two steps or more leaves out too little for that.
  template <class P>
  static double tolerance_for(double h, const P& p, double shortest_tau) {
    constexpr double usual_mv = 1e-6, least_mv = 1e-11, lasting_mv = 2e-6;
    const double steepness = h / shortest_tau;
    if (steepness <= 0.5 || p.inexactness().loose_series) return usual_mv;
    const double left_out = steepness * steepness / (10 * (steepness + 1));  // as a part of the last terms
    return std::clamp(lasting_mv * h * p[g_L] / p[C_m] / left_out, least_mv, usual_mv);
  }

  /// `other_tau` is the shortest of any further channels.
  template <class P>
  static GivenCoefficients conductance_coefficients(double h, const P& p, double other_tau = infinity) {
    GivenCoefficients c = membrane_coefficients(p, 1);
    c[step_ms] = h;
    c[leak] = p[g_L];
    c[elastance] = 1 / p[C_m];
    c[ceiling] = c[threshold];
    c[span_tolerance] = tolerance_for(h, p, std::min({p[tau_syn_ex], p[tau_syn_in], other_tau}));
    Channel{ex_channel, g_ex}.set(c, h, p[E_ex] - p[E_L], p[tau_syn_ex]);
    Channel{in_channel, g_in}.set(c, h, p[E_in] - p[E_L], p[tau_syn_in]);
    return c;
  }

  /// A model's other currents within one span. Here there are none.
  template <class D, class V = hn::Vec<D>>
  struct OwnCurrents {
    HWY_INLINE OwnCurrents(D /*d*/, const auto& /*c*/, const auto& /*x*/, V /*potential*/) {}
    /// Adds the k-th term of their series, for k = 0, 1 and so on. The potential's is known that far.
    HWY_INLINE V added_to(V current, const auto& /*c*/, const Series<D>& /*potential*/, std::size_t /*k*/) {
      return current;
    }
    HWY_INLINE V widened(V tolerance) const { return tolerance; }
    /// As much of a rise of the potential as their series can follow.
    HWY_INLINE V within_sight(const auto& /*c*/, V rise) const { return rise; }
    HWY_INLINE void pass(auto& /*x*/, V /*time*/, hn::Mask<D> /*active*/) const {}
  };

  /// Comes before and after each span, and may reset the `active` lanes. Returns those that are held from now
  /// on.
  template <class D, class C, class X, class M>
  static HWY_INLINE M interrupt(D /*d*/, const C& /*c*/, X& /*x*/, M /*active*/, M held) {
    return held;
  }

  /// As in NEST, a refractory neuron follows a V_reset that a branch changes.
  template <class Model, class D, class C, class X, class V = hn::Vec<D>>
  static HWY_INLINE V advance_as(D d, const C& c, X& x, const Arrivals<D>& input) {
    x[variable::potential] = hn::IfThenElse(input.refractory, c[reset_potential], x[variable::potential]);
    MembraneSolver<Model, D>::make_step(copy_with_bias<Model>(c, input.bias), x, input.refractory);
    Model::channels[0].receive(d, c, x, input.excitatory);
    Model::channels[1].receive(d, c, x, hn::Zero(d) - input.inhibitory);
    return x[variable::potential];
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
