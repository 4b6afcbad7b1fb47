// Vectors of words, and packing some of their lanes. Highway includes it once for each instruction set.
#if defined(SPIKEMUX_WORDS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_WORDS_INL
#undef SPIKEMUX_WORDS_INL
#else
#define SPIKEMUX_WORDS_INL
#endif

#include <hwy/highway.h>

#include <bit>

#include "simulator/numerics/columns.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::by_source {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint32_t, max_lanes> du;
constexpr hn::CappedTag<std::int32_t, max_lanes> di;
constexpr hn::CappedTag<float, max_lanes> df;
constexpr std::size_t lanes = hn::MaxLanes(du);
using Lanes = hn::Vec<decltype(du)>;
using Reals = hn::Vec<decltype(df)>;
using LaneMask = hn::Mask<decltype(du)>;

HWY_INLINE Lanes each(std::uint32_t word) { return hn::Set(du, word); }
HWY_INLINE Lanes places_from(std::size_t first) {
  return hn::Iota(du, 0) + each(static_cast<std::uint32_t>(first));
}

/// For values from 0 to below 2^31. Highway's conversion spends three more instructions on larger ones.
HWY_INLINE Lanes whole_parts(Reals values) {
#if HWY_TARGET == HWY_AVX2
  return {_mm256_cvttps_epi32(values.raw)};
#elif HWY_TARGET == HWY_AVX3
  return {_mm512_maskz_cvttps_epi32(0xffff, values.raw)};
#else
  return hn::BitCast(du, hn::ConvertTo(di, values));
#endif
}

/// Calls `change(places[i], i)`, which stores to an address that depends on the place. Processors may make
/// every load wait until the addresses of all earlier stores are known, so it loads several places at once.
template <class Change>
HWY_INLINE void for_each_place(const std::uint32_t* places, std::size_t size, Change change) {
  constexpr std::size_t at_once = 8;
  std::size_t i = 0;
  for (; i + at_once <= size; i += at_once) {
    std::size_t loaded[at_once];
#pragma GCC unroll 8
    for (std::size_t n = 0; n < at_once; ++n) {
      loaded[n] = places[i + n];
      asm volatile("" : "+r"(loaded[n]));  // or the compiler moves the load to its use
    }
#pragma GCC unroll 8
    for (std::size_t n = 0; n < at_once; ++n) change(loaded[n], i + n);
  }
  for (; i < size; ++i) change(places[i], i);
}

/// Packs the same lanes of several vectors. Highway's CompressStore is slow on AMD's processors.
class Selection {
 public:
  /// Overwrites a whole vector.
  HWY_INLINE void store(Lanes values, std::uint32_t* out) const { hn::StoreU(pack(values), du, out); }

#if HWY_TARGET == HWY_AVX2
  HWY_INLINE explicit Selection(LaneMask mask) : bits_(_mm256_movemask_ps(_mm256_castsi256_ps(mask.raw))) {}
  HWY_INLINE std::size_t size() const { return __builtin_popcount(bits_); }
  HWY_INLINE Lanes pack(Lanes values) const {
    return {_mm256_permutevar8x32_epi32(values.raw, hn::Load(du, orders[bits_].data()).raw)};
  }

 private:
  alignas(64) static constexpr auto orders = [] {
    std::array<std::array<std::uint32_t, 8>, 256> all = {};
    for (std::uint32_t bits = 0; bits < all.size(); ++bits) {
      for (std::uint32_t rest = bits, at = 0; rest != 0; rest &= rest - 1)
        all[bits][at++] = std::countr_zero(rest);
    }
    return all;
  }();

  std::uint32_t bits_;
#else
  HWY_INLINE explicit Selection(LaneMask mask) : mask_(mask) {}
  HWY_INLINE std::size_t size() const { return hn::CountTrue(du, mask_); }
  HWY_INLINE Lanes pack(Lanes values) const { return hn::Compress(values, mask_); }

 private:
  LaneMask mask_;
#endif
};

}  // namespace spikemux::sim::HWY_NAMESPACE::by_source
HWY_AFTER_NAMESPACE();

#endif
