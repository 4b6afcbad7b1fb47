// An adaptive exponential neuron with the conductances of iaf_cond_alpha.
#if defined(SPIKEMUX_NEURONS_AEIF_COND_ALPHA_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_AEIF_COND_ALPHA_INL
#undef SPIKEMUX_NEURONS_AEIF_COND_ALPHA_INL
#else
#define SPIKEMUX_NEURONS_AEIF_COND_ALPHA_INL
#endif

#include "simulator/neurons/adaptive_exponential-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct AeifCondAlpha : AdaptiveExponential {
  static constexpr std::string_view name = "aeif_cond_alpha";
  static constexpr std::array parameters =
      joined(AdaptiveExponential::parameters, initial_values("dg_ex", "dg_in"));

  enum Variable : std::size_t { dg_ex = adaptive_variables, dg_in, variables };
  static constexpr std::array<Recordable, 6> recordables = {{membrane_potential,
                                                             {"g_ex", "nS", g_ex},
                                                             {"g_in", "nS", g_in},
                                                             {"dg_ex", "nS/ms", dg_ex},
                                                             {"dg_in", "nS/ms", dg_in},
                                                             {"w", "pA", adaptation}}};
  static constexpr std::array<Channel, 2> channels = {{{ex_channel, g_ex, dg_ex}, {in_channel, g_in, dg_in}}};

  template <class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    return advance_as<AeifCondAlpha>(d, c, x, input);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
