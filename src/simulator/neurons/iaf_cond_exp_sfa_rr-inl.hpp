// An iaf_cond_exp whose own spikes open two more conductances (Muller et al., 2007): a slow one that adapts
// its rate, and a strong, brief one that makes it relatively refractory.
#if defined(SPIKEMUX_NEURONS_IAF_COND_EXP_SFA_RR_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_IAF_COND_EXP_SFA_RR_INL
#undef SPIKEMUX_NEURONS_IAF_COND_EXP_SFA_RR_INL
#else
#define SPIKEMUX_NEURONS_IAF_COND_EXP_SFA_RR_INL
#endif

#include "simulator/neurons/conductance_neuron-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct IafCondExpSfaRr : ConductanceNeuron {
  static constexpr std::string_view name = "iaf_cond_exp_sfa_rr";
  static constexpr NeuronParameter q_sfa = {"q_sfa", 14.48};
  static constexpr NeuronParameter tau_sfa = {"tau_sfa", 110, positive};
  static constexpr NeuronParameter E_sfa = {"E_sfa", -70};
  static constexpr NeuronParameter q_rr = {"q_rr", 3214};
  static constexpr NeuronParameter tau_rr = {"tau_rr", 1.97, positive};
  static constexpr NeuronParameter E_rr = {"E_rr", -70};
  static constexpr std::array parameters =
      joined(std::array{C_m.with_default(289.5),
                        g_L.with_default(28.95),
                        t_ref.with_default(0.5),
                        E_L,
                        E_ex,
                        E_in.with_default(-75),
                        NeuronParameter{V_th.name, -57, any, V_th.key, infinity},
                        V_reset.with_default(-70),
                        V_m,
                        I_e,
                        tau_syn_ex.with_default(1.5),
                        tau_syn_in.with_default(10),
                        tau_minus,
                        tau_minus_triplet,
                        q_sfa,
                        tau_sfa,
                        E_sfa,
                        q_rr,
                        tau_rr,
                        E_rr},
             initial_values("g_ex", "g_in", "g_sfa", "g_rr"));

  enum Variable : std::size_t { g_sfa = own_variables, g_rr, variables };
  static constexpr std::array<Recordable, 5> recordables = {{membrane_potential,
                                                             {"g_ex", "nS", g_ex},
                                                             {"g_in", "nS", g_in},
                                                             {"g_sfa", "nS", g_sfa},
                                                             {"g_rr", "nS", g_rr}}};

  enum Coefficient : std::size_t {
    sfa_jump = own_coefficients,
    rr_jump,
    sfa_channel,
    rr_channel = sfa_channel + Channel::coefficients,
    coefficients = rr_channel + Channel::coefficients
  };
  static constexpr std::array<Channel, 4> channels = {
      {{ex_channel, g_ex}, {in_channel, g_in}, {sfa_channel, g_sfa}, {rr_channel, g_rr}}};

  static GivenCoefficients coefficients_for(double h, ParameterValues<parameters> p) {
    GivenCoefficients c = conductance_coefficients(h, p, std::min(p[tau_sfa], p[tau_rr]));
    c[sfa_jump] = p[q_sfa];
    c[rr_jump] = p[q_rr];
    channels[2].set(c, h, p[E_sfa] - p[E_L], p[tau_sfa]);
    channels[3].set(c, h, p[E_rr] - p[E_L], p[tau_rr]);
    return c;
  }

  template <class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    return advance_as<IafCondExpSfaRr>(d, c, x, input);
  }

  template <class C, class X, class M, class V>
  static HWY_INLINE void reset(const C& c, X& x, M fired, V step) {
    IntegrateAndFire::reset(c, x, fired, step);
    x[g_sfa] = hn::IfThenElse(fired, x[g_sfa] + c[sfa_jump], x[g_sfa]);
    x[g_rr] = hn::IfThenElse(fired, x[g_rr] + c[rr_jump], x[g_rr]);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
