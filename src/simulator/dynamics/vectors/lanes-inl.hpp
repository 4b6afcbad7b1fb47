// Working with some of a vector's lanes.
#if defined(SPIKEMUX_DYNAMICS_LANES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_LANES_INL
#undef SPIKEMUX_DYNAMICS_LANES_INL
#else
#define SPIKEMUX_DYNAMICS_LANES_INL
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

/// After a lambda's parameters: a loop's body that must not become a call, however long it is.
#define SPIKEMUX_INLINE_LAMBDA HWY_ATTR __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Bit i is set if lane i is true and among the first `used`. For up to 16 lanes.
template <class D>
HWY_INLINE std::uint32_t bits_of(D d, hn::Mask<D> mask, std::size_t used) {
  std::uint64_t bits = 0;
  hn::StoreMaskBits(d, mask, reinterpret_cast<std::uint8_t*>(&bits));
  bits &= (1U << used) - 1;
#if HWY_TARGET <= HWY_AVX3
  // GCC 12 may spill a widened mask as one byte, and read it back as eight. It cannot from an ordinary
  // register.
  asm("" : "+r"(bits));
#endif
  return bits;
}

/// Touches only the first `used` values, at least one. The other lanes are 0, or copies of the last.
template <class D, class T>
HWY_INLINE hn::Vec<D> load_first(D d, const T* values, std::size_t used) {
  if (__builtin_constant_p(used) && used == hn::Lanes(d)) return hn::LoadU(d, values);
#if HWY_MEM_OPS_MIGHT_FAULT
  std::array<T, hn::MaxLanes(D())> copy;
  for (std::size_t i = 0; i < copy.size(); ++i) copy[i] = values[std::min(i, used - 1)];
  return hn::LoadU(d, copy.data());
#else
  return hn::MaskedLoad(hn::FirstN(d, used), d, values);
#endif
}

/// Touches only the first `used` values, at least one.
template <class D, class T>
HWY_INLINE void store_first(hn::Vec<D> lanes, D d, T* values, std::size_t used) {
  if (__builtin_constant_p(used) && used == hn::Lanes(d)) return hn::StoreU(lanes, d, values);
#if HWY_TARGET <= HWY_AVX3
  hn::BlendedStore(lanes, hn::FirstN(d, used), d, values);
#else  // AVX2's masked store is very slow on AMD's processors, and a loop up to `used` is unpredictable
  std::array<T, hn::MaxLanes(D())> copy;
  hn::StoreU(lanes, d, copy.data());
  for (std::size_t i = copy.size(); i-- > 0;) values[std::min(i, used - 1)] = copy[i];
#endif
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
