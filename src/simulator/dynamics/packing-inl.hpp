// Moving doubles between scattered places and full vectors.
//
// Highway 1.0 has no Expand, and GCC copies the table of its Compress to the stack at every call. Gather
// instructions are slower than single loads on AMD's processors.
#if defined(SPIKEMUX_DYNAMICS_PACKING_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_PACKING_INL
#undef SPIKEMUX_DYNAMICS_PACKING_INL
#else
#define SPIKEMUX_DYNAMICS_PACKING_INL
#endif

#include <cstring>

#include "simulator/dynamics/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// For each set of lanes, a permutation of the lanes' 32-bit words: those of the set to the front, or back.
template <std::size_t lanes, bool to_front, unsigned words = 2>
alignas(64) inline constexpr auto permutations = [] {
  std::array<std::array<std::uint32_t, words * lanes>, 1 << lanes> table{};
  for (unsigned bits = 0; bits < table.size(); ++bits) {
    for (unsigned left = bits, front = 0; left != 0; left &= left - 1, ++front) {
      const unsigned lane = std::countr_zero(left);
      for (unsigned word = 0; word < words; ++word)
        table[bits][words * (to_front ? front : lane) + word] = words * (to_front ? lane : front) + word;
    }
  }
  return table;
}();

template <std::size_t lanes>
alignas(64) inline constexpr auto lane_masks = [] {
  std::array<std::array<std::int64_t, lanes>, 1 << lanes> table{};
  for (unsigned bits = 0; bits < table.size(); ++bits) {
    for (unsigned lane = 0; lane < lanes; ++lane) table[bits][lane] = -std::int64_t{bits >> lane & 1};
  }
  return table;
}();

/// All ones in the lanes whose bits are set.
template <class D>
HWY_INLINE hn::Vec<D> ones_in(D d, std::size_t bits) {
  return hn::BitCast(d, hn::Load(hn::RebindToSigned<D>(), lane_masks<hn::MaxLanes(D())>[bits].data()));
}

template <bool to_front, class D>
HWY_INLINE hn::Vec<D> permuted([[maybe_unused]] D d, hn::Vec<D> values, [[maybe_unused]] std::size_t bits) {
#if HWY_TARGET == HWY_SCALAR
  return values;
#else
  const hn::Repartition<std::uint32_t, D> halves;
  const auto order = hn::SetTableIndices(halves, permutations<hn::MaxLanes(D()), to_front>[bits].data());
  return hn::BitCast(d, hn::TableLookupLanes(hn::BitCast(halves, values), order));
#endif
}

/// Moves the lanes whose bits are set to the front.
template <class D>
HWY_INLINE hn::Vec<D> packed(D d, hn::Vec<D> values, std::size_t bits) {
#if HWY_TARGET <= HWY_AVX3
  const __m512d raw = hn::BitCast(hn::RebindToFloat<D>(), values).raw;
  return hn::BitCast(d, hn::Vec<hn::RebindToFloat<D>>{_mm512_mask_compress_pd(raw, bits, raw)});
#else
  return permuted<true>(d, values, bits);
#endif
}

/// The reverse: the lanes whose bits are set come from `front`, of which a whole vector is read.
template <class D>
HWY_INLINE hn::Vec<D> unpacked(D d, const double* front, std::size_t bits, hn::Vec<D> others) {
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_mask_expand_pd(others.raw, bits, hn::LoadU(d, front).raw)};
#else
  return hn::IfThenElse(hn::MaskFromVec(ones_in(d, bits)), permuted<false>(d, hn::LoadU(d, front), bits),
                        others);
#endif
}

/// Lane i has the 8 bytes at address(first + i), which need no alignment.
template <class D, class Address>
HWY_INLINE hn::Vec<D> load_scattered(D d, Address address, std::size_t first = 0) {
  const auto value = [&](std::size_t lane) {
    double bytes = 0;
    std::memcpy(&bytes, address(first + lane), sizeof bytes);
    return bytes;
  };
#if HWY_TARGET == HWY_SCALAR
  return hn::Set(d, value(0));
#else
  if constexpr (hn::MaxLanes(D()) == 2) {
    return hn::InsertLane(hn::Set(d, value(0)), 1, value(1));
  } else {
    const hn::Half<D> half;
    return hn::Combine(d, load_scattered(half, address, first + hn::Lanes(half)),
                       load_scattered(half, address, first));
  }
#endif
}

#if HWY_TARGET != HWY_SCALAR
/// Two doubles from each of address(first), address(first + 2) and so on.
template <class D, class Address>
HWY_INLINE hn::Vec<D> load_every_other(D d, Address address, std::size_t first) {
  if constexpr (hn::MaxLanes(D()) == 2) {
    return hn::LoadU(d, address(first));
  } else {
    const hn::Half<D> half;
    return hn::Combine(d, load_every_other(half, address, first + hn::Lanes(half)),
                       load_every_other(half, address, first));
  }
}
#endif

/// Lane i of the results has the two doubles at address(i).
template <class D, class Address>
HWY_INLINE void load_scattered_pairs(D d, Address address, hn::Vec<D>& firsts, hn::Vec<D>& seconds) {
#if HWY_TARGET == HWY_SCALAR
  firsts = hn::LoadU(d, address(0));
  seconds = hn::LoadU(d, address(0) + 1);
#else
  const hn::Vec<D> even = load_every_other(d, address, 0);
  const hn::Vec<D> odd = load_every_other(d, address, 1);
  firsts = hn::InterleaveLower(d, even, odd);
  seconds = hn::InterleaveUpper(d, even, odd);
#endif
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
