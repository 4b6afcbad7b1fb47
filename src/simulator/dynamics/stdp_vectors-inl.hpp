// The vectors of StdpKernel's passes.
#if defined(SPIKEMUX_DYNAMICS_STDP_VECTORS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#undef SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#else
#define SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#endif

#include "simulator/dynamics/packing-inl.hpp"
#include "simulator/dynamics/stdp_work.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {

using Doubles = hn::CappedTag<double, 8>;
constexpr Doubles d;
using V = hn::Vec<Doubles>;
constexpr std::size_t lanes = hn::MaxLanes(d);

/// Steps and keys take half the room, so all but the arithmetic goes twice as many at a time.
using Ints = hn::CappedTag<std::int32_t, 16>;
constexpr Ints ints;
using Numbers = hn::Vec<Ints>;
constexpr std::size_t int_lanes = hn::MaxLanes(ints);

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp
HWY_AFTER_NAMESPACE();

#endif
