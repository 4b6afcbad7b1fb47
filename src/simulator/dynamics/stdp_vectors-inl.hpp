// The vectors of StdpRule's passes.
#if defined(SPIKEMUX_DYNAMICS_STDP_VECTORS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#undef SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#else
#define SPIKEMUX_DYNAMICS_STDP_VECTORS_INL
#endif

#include "simulator/dynamics/packing-inl.hpp"
#include "simulator/dynamics/stdp_equations-inl.hpp"
#include "simulator/dynamics/stdp_work.hpp"
#include "simulator/dynamics/subgroup_values.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {

using Doubles = hn::CappedTag<double, max_doubles>;
constexpr Doubles d;
constexpr hn::RebindToSigned<Doubles> d64;
using V = hn::Vec<Doubles>;
using Numbers = hn::Vec<decltype(d64)>;
constexpr std::size_t lanes = hn::MaxLanes(d);

constexpr std::size_t whole_vectors(std::size_t size) { return (size + lanes - 1) / lanes * lanes; }

HWY_INLINE Numbers low_halves(Numbers numbers) { return hn::And(numbers, hn::Set(d64, 0xffffffff)); }
HWY_INLINE Numbers high_halves(Numbers numbers) {
  return hn::BitCast(d64, hn::ShiftRight<32>(hn::BitCast(hn::RebindToUnsigned<Doubles>(), numbers)));
}

/// For numbers from 0 to below 2^52.
HWY_INLINE V to_doubles(Numbers numbers) {
  return hn::Or(hn::BitCast(d, numbers), hn::Set(d, 0x1p52)) - hn::Set(d, 0x1p52);
}

/// Calls body(first, used) for the vectors of a row. All but the last are full, which the compiler can tell.
template <class Body>
HWY_INLINE void for_each_vector(std::size_t size, Body body) {
  if (size == 0) return;
  std::size_t first = 0;
  for (; first + lanes < size; first += lanes) body(first, lanes);
  body(first, size - first);
}

/// Sets the vector at each position below `size` to value(position). A power is a long chain of
/// operations, so several values come before their stores, and the compiler interleaves them.
template <class Value>
HWY_INLINE void fill_vectors(double* out, std::size_t size, Value value) {
  constexpr std::size_t side_by_side = 4;
  std::size_t at = 0;
  for (; at + side_by_side * lanes <= size; at += side_by_side * lanes) {
    V values[side_by_side];
#pragma GCC unroll 8
    for (std::size_t i = 0; i < side_by_side; ++i) values[i] = value(at + i * lanes);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < side_by_side; ++i) hn::Store(values[i], d, out + at + i * lanes);
  }
  for (; at < size; at += lanes) hn::Store(value(at), d, out + at);
}

/// Appends to a round. A loop's own copy stays in registers.
struct RoundWriter {
  double* weights;
  double* gains;
  Walk* walks;
  std::size_t size;

  HWY_INLINE void add(std::size_t chosen, V weight, V gain, Numbers walk) {
    hn::StoreU(packed(d, weight, chosen), d, weights + size);
    hn::StoreU(gain, d, gains + size);
    hn::StoreU(packed(d64, walk, chosen), d64, walks + size);
    size += hwy::PopCount(chosen);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp
HWY_AFTER_NAMESPACE();

#endif
