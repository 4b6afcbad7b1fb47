// The vectors of StdpKernel's passes, and of a replay's.
#if defined(SPIKEMUX_DYNAMICS_STDP_VECTORS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#undef SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#else
#define SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#endif

#include "simulator/dynamics/learning/stdp_work.hpp"
#include "simulator/dynamics/vectors/packing-inl.hpp"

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

HWY_INLINE V load_as_doubles(const std::int32_t* numbers) {
  return hn::PromoteTo(d, hn::Load(hn::Rebind<std::int32_t, Doubles>(), numbers));
}

/// Sets the vector at each position below `size` to value(position). A power is a long chain of operations,
/// so several values come before their stores, and the compiler interleaves them. It calls done(position) a
/// little later: single loads and stores are then free, since the arithmetic leaves their units idle.
template <class Value, class Done>
HWY_INLINE void fill_vectors(double* out, std::size_t size, Value value, Done done) {
  constexpr std::size_t side_by_side = 4;
  std::size_t at = 0, finished = 0;
  for (; at + side_by_side * lanes <= size; at += side_by_side * lanes) {
    V values[side_by_side];
#pragma GCC unroll 8
    for (std::size_t i = 0; i < side_by_side; ++i) values[i] = value(at + i * lanes);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < side_by_side; ++i) hn::Store(values[i], d, out + at + i * lanes);
    if (at == 0) continue;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < side_by_side; ++i, finished += lanes) done(finished);
  }
  for (; at < size; at += lanes) hn::Store(value(at), d, out + at);
  for (; finished < size; finished += lanes) done(finished);
}

template <class Value>
HWY_INLINE void fill_vectors(double* out, std::size_t size, Value value) {
  fill_vectors(out, size, value, [](std::size_t) {});
}

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp
HWY_AFTER_NAMESPACE();

#endif
