// An adaptive exponential neuron whose conductances jump by the weight's magnitude, in nS, and decay.
#if defined(SPIKEMUX_NEURONS_AEIF_COND_EXP_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_AEIF_COND_EXP_INL
#undef SPIKEMUX_NEURONS_AEIF_COND_EXP_INL
#else
#define SPIKEMUX_NEURONS_AEIF_COND_EXP_INL
#endif

#include "simulator/neurons/adaptive_exponential-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

struct AeifCondExp : AdaptiveExponential {
  static constexpr std::string_view name = "aeif_cond_exp";

  enum Variable : std::size_t { variables = adaptive_variables };
  static constexpr std::array<Recordable, 4> recordables = {
      {membrane_potential, {"g_ex", "nS", g_ex}, {"g_in", "nS", g_in}, {"w", "pA", adaptation}}};
  static constexpr std::array<Channel, 2> channels = {{{ex_channel, g_ex}, {in_channel, g_in}}};

  template <class D, class C, class X>
  static HWY_INLINE hn::Vec<D> advance(D d, const C& c, X& x, const Arrivals<D>& input) {
    return advance_as<AeifCondExp>(d, c, x, input);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
