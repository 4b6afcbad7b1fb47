// The Allen Institute's generalized leaky integrate-and-fire neurons (Teeter et al., 2018), with alpha-shaped
// currents at numbered ports. Three flags add a threshold and a reset that depend on the spikes, currents
// that follow a spike, and a threshold that follows the potential.
//
// All but the ports stands still while a neuron is refractory; the reset has made up for that time.
#if defined(SPIKEMUX_NEURONS_GLIF_PSC_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_GLIF_PSC_INL
#undef SPIKEMUX_NEURONS_GLIF_PSC_INL
#else
#define SPIKEMUX_NEURONS_GLIF_PSC_INL
#endif

#include "simulator/neurons/alpha_port-inl.hpp"
#include "simulator/neurons/integrate_and_fire-inl.hpp"
#include "simulator/numerics/durations.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct GlifPsc : IntegrateAndFire {
  static constexpr std::string_view name = "glif_psc";
  static constexpr WeightEffect weight_effect = WeightEffect::current;
  static constexpr NeuronParameter conductance = {"g", 9.43, positive};
  /// No duration, since the decays over it take it as it is given.
  static constexpr NeuronParameter refractory_ms = {t_ref.name, 3.75, positive, t_ref.key};
  static constexpr NeuronParameter spike_dependent_threshold = {"spike_dependent_threshold", 0, flag};
  static constexpr NeuronParameter th_spike_add = {"th_spike_add", 0.37};
  static constexpr NeuronParameter th_spike_decay = {"th_spike_decay", 0.009, positive};
  static constexpr NeuronParameter voltage_reset_fraction = {"voltage_reset_fraction", 0.2, fraction};
  static constexpr NeuronParameter voltage_reset_add = {"voltage_reset_add", 18.51};
  static constexpr NeuronParameter after_spike_currents = {"after_spike_currents", 0, flag};
  static constexpr std::array asc_amps = short_list("asc_amps", any, {-9.18, -198.94}, 0);
  static constexpr std::array asc_decay = short_list("asc_decay", positive, {0.003, 0.1}, 1);
  static constexpr std::array asc_r = short_list("asc_r", fraction, {1, 1}, 1);
  static constexpr NeuronParameter adapting_threshold = {"adapting_threshold", 0, flag};
  static constexpr NeuronParameter th_voltage_index = {"th_voltage_index", 0.005};
  static constexpr NeuronParameter th_voltage_decay = {"th_voltage_decay", 0.09, positive};
  static constexpr std::array parameters = joined(
      std::array{C_m.with_default(58.72), conductance, refractory_ms, E_L.with_default(-78.85),
                 NeuronParameter{V_th.name, -51.68, any, V_th.key, infinity}, V_reset.with_default(-78.85),
                 V_m.with_default(-78.85), tau_minus, tau_minus_triplet, spike_dependent_threshold,
                 th_spike_add, th_spike_decay, voltage_reset_fraction, voltage_reset_add,
                 after_spike_currents, adapting_threshold, th_voltage_index, th_voltage_decay},
      initial_values("threshold_spike", "threshold_voltage"), asc_amps, asc_decay, asc_r);
  static constexpr std::array<Below, 3> conditions = {
      {{V_reset, V_th},
       {.lower = adapting_threshold, .upper = spike_dependent_threshold, .may_equal = true},
       {.lower = adapting_threshold, .upper = after_spike_currents, .may_equal = true}}};

  struct EachPort : AlphaPort {
    static constexpr std::array<Recordable, 0> recordables = {};

    static GivenCoefficients coefficients_for(double h, ParameterValues<GlifPsc::parameters> p,
                                              ParameterValues<parameters> own) {
      return propagators(h, p[C_m] / p[conductance], p[C_m], own[tau_syn], p.inexactness());
    }
  };

  enum Variable : std::size_t {
    spike_part = variable::common,  ///< Of the threshold, like the next.
    voltage_part,
    whole_threshold,
    port_sum,   ///< At the start of the last step that was not refractory.
    after_sum,  ///< The mean over that step.
    after_currents,
    variables = after_currents + most_entries
  };
  static constexpr std::array<Recordable, 7> recordables = {
      {membrane_potential,
       stimulus_current,
       {"I_syn", "pA", port_sum},
       {"ASCurrents_sum", "pA", after_sum},
       {"threshold", "mV", whole_threshold, coefficient::resting},
       {"threshold_spike", "mV", spike_part},
       {"threshold_voltage", "mV", voltage_part}}};

  /// A mechanism that is off has coefficients that change nothing. At a spike, a variable becomes its `kept`
  /// share plus its jump.
  enum Coefficient : std::size_t {
    leak = membrane,
    step_ms,
    potential_kept,
    spike_decay,
    spike_kept,
    spike_jump,
    voltage_decay,
    voltage_gain,          ///< From the potential to its part of the threshold ...
    voltage_current_gain,  ///< ... and from a constant current.
    after_decays,
    after_means = after_decays + most_entries,
    after_kept = after_means + most_entries,
    after_jumps = after_kept + most_entries,
    coefficients = after_jumps + most_entries
  };

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    const double tau = p[C_m] / p[conductance];
    const MembranePropagators leaky(h, tau, p[C_m]);
    GivenCoefficients c = membrane_coefficients(p, leaky.current_gain);
    c[refractory_steps] = in_whole_steps(p[refractory_ms], h);
    c[leak] = leaky.leak;
    c[step_ms] = h;

    const bool by_spikes = p[spike_dependent_threshold] != 0;
    if (by_spikes) c[reset_potential] = p[voltage_reset_add];
    c[potential_kept] = by_spikes ? p[voltage_reset_fraction] : 0;
    c[spike_decay] = by_spikes ? math::exp(-p[th_spike_decay] * h) : 1;
    c[spike_kept] = by_spikes ? math::exp(-p[th_spike_decay] * p[refractory_ms]) : 1;
    c[spike_jump] = by_spikes ? p[th_spike_add] : 0;

    // That part is like a membrane of unit capacitance, whose current is the potential without the ports'
    // share.
    const bool adapts = p[adapting_threshold] != 0;
    const MembranePropagators part(h, 1 / p[th_voltage_decay], 1);
    const double fading_gain = SynapticPropagators(h, 1 / p[th_voltage_decay], 1, tau).current_gain;
    c[voltage_decay] = adapts ? part.leak : 1;
    c[voltage_gain] = adapts ? p[th_voltage_index] * fading_gain : 0;
    c[voltage_current_gain] =
        adapts ? p[th_voltage_index] * (part.current_gain - fading_gain) / p[conductance] : 0;

    const bool has_currents = p[after_spike_currents] != 0;
    for (std::size_t i = 0; i < most_entries; ++i) {
      const double rate = p.list(asc_decay[0])[i];
      c[after_decays + i] = has_currents ? math::exp(-rate * h) : 1;
      c[after_means + i] = has_currents ? -math::expm1(-rate * h) / (rate * h) : 0;
      c[after_kept + i] = has_currents ? p.list(asc_r[0])[i] * math::exp(-rate * p[refractory_ms]) : 1;
      c[after_jumps + i] = has_currents ? p.list(asc_amps[0])[i] : 0;
    }
    return c;
  }

  template <class D, class C, class X, class Ports, class V = hn::Vec<D>>
  static HWY_INLINE V advance(D d, const C& c, X& x, const Arrivals<D>& input, const Ports& each_port) {
    const auto set = [&](std::size_t index, V value)
                         HWY_ATTR { x[index] = hn::IfThenElse(input.refractory, x[index], value); };
    V after = hn::Zero(d), ports = after;
#pragma GCC unroll 16
    for (std::size_t i = 0; i < most_entries; ++i) {
      after = after + c[after_means + i] * x[after_currents + i];
      set(after_currents + i, c[after_decays + i] * x[after_currents + i]);
    }
    const V start = x[variable::potential], current = input.current + after, h = c[step_ms];
    V potential = c[leak] * start + c[coefficient::current_gain] * current;
    each_port([&](const auto& own, auto& y, V excitatory, V inhibitory) HWY_ATTR {
      ports = ports + y[EachPort::current];
      potential = potential + EachPort::advance(own, y, h, excitatory + inhibitory);
    });
    set(after_sum, after);
    set(port_sum, ports);
    set(spike_part, c[spike_decay] * x[spike_part]);
    set(voltage_part,
        c[voltage_decay] * x[voltage_part] + (c[voltage_gain] * start + c[voltage_current_gain] * current));
    return potential;
  }

  /// A neuron that fires keeps the potential of the step before, from which it is reset.
  template <class C, class X, class D>
  static HWY_INLINE hn::Mask<D> fires(const C& c, X& x, hn::Vec<D> potential, const Arrivals<D>& input) {
    sum_threshold(c, x);
    const hn::Mask<D> above = hn::Gt(potential, x[whole_threshold]);
    x[variable::potential] =
        hn::IfThenElse(hn::Or(input.refractory, above), x[variable::potential], potential);
    return hn::AndNot(input.refractory, above);
  }

  template <class C, class X, class M, class V>
  static HWY_INLINE void reset(const C& c, X& x, M fired, V step) {
    const auto jump = [&](std::size_t index, std::size_t kept, std::size_t by) HWY_ATTR {
      x[index] = hn::IfThenElse(fired, c[kept] * x[index] + c[by], x[index]);
    };
    jump(variable::potential, potential_kept, reset_potential);
    jump(spike_part, spike_kept, spike_jump);
#pragma GCC unroll 16
    for (std::size_t i = 0; i < most_entries; ++i) jump(after_currents + i, after_kept + i, after_jumps + i);
    sum_threshold(c, x);
    make_refractory(c, x, fired, step);
  }

  template <class C, class X>
  static HWY_INLINE void sum_threshold(const C& c, X& x) {
    x[whole_threshold] = x[spike_part] + x[voltage_part] + c[threshold];
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
