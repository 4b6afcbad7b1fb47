// Moving numbers between scattered places and full vectors.
//
// GCC copies the table of Highway 1.0's Compress to the stack at every call. Gather
// instructions are slower than single loads on AMD's processors.
#if defined(SPIKEMUX_DYNAMICS_PACKING_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_PACKING_INL
#undef SPIKEMUX_DYNAMICS_PACKING_INL
#else
#define SPIKEMUX_DYNAMICS_PACKING_INL
#endif

#include <cstring>

#include "simulator/dynamics/vectors/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// For each set of lanes, the permutation that moves them to the front, and the others to the back.
template <std::size_t lanes>
alignas(64) inline constexpr auto permutations = [] {
  std::array<std::array<std::uint32_t, lanes>, 1 << lanes> table{};
  for (unsigned bits = 0; bits < table.size(); ++bits) {
    for (unsigned left = bits | ~bits << lanes, front = 0; front < lanes; left &= left - 1)
      table[bits][front++] = std::countr_zero(left) % lanes;
  }
  return table;
}();

/// Some lanes of vectors of 32-bit numbers.
template <class D>
class ChosenInts {
 public:
  HWY_INLINE ChosenInts(D d, hn::Mask<D> mask) : mask_(mask), bits_(bits_of(d, mask, hn::Lanes(d))) {}

  HWY_INLINE std::size_t count() const { return hwy::PopCount(bits_); }
  /// Writes a whole vector, with the chosen lanes in front.
  HWY_INLINE void store(hn::Vec<D> values, hn::TFromD<D>* to) const {
#if HWY_TARGET <= HWY_AVX3
    values.raw = _mm512_mask_compress_epi32(values.raw, mask_.raw, values.raw);
#elif HWY_TARGET != HWY_SCALAR
    values =
        hn::TableLookupLanes(values, hn::SetTableIndices(D(), permutations<hn::MaxLanes(D())>[bits_].data()));
#endif
    hn::StoreU(values, D(), to);
  }
  /// Writes the others of the first `used` lanes, which include all chosen ones, so that they end at `end`.
  /// It may overwrite the rest of a whole vector from `end - used` on.
  HWY_INLINE void store_others(hn::Vec<D> values, std::size_t used, hn::TFromD<D>* end) const {
#if HWY_TARGET <= HWY_AVX3
    values.raw = _mm512_mask_compress_epi32(values.raw, hn::Not(mask_).raw, values.raw);
    hn::BlendedStore(values, hn::FirstN(D(), used - count()), D(), end - (used - count()));
#else
    store(values, end - used);
#endif
  }

 private:
  hn::Mask<D> mask_;
  std::size_t bits_;
};

/// The low and the high halves of as many doubles' bits as `d` has lanes. If that is one, `back` is unused.
template <class D, class V>
HWY_INLINE void split_halves(D d, V front, [[maybe_unused]] V back, hn::Vec<D>& lows, hn::Vec<D>& highs) {
#if HWY_TARGET == HWY_SCALAR
  const auto halves = std::bit_cast<std::array<hn::TFromD<D>, 2>>(hn::GetLane(front));
  lows = hn::Set(d, halves[0]);
  highs = hn::Set(d, halves[1]);
#else
  lows = hn::ConcatEven(d, hn::BitCast(d, back), hn::BitCast(d, front));
  highs = hn::ConcatOdd(d, hn::BitCast(d, back), hn::BitCast(d, front));
#endif
}

template <class Word>
HWY_INLINE Word word_at(const void* from) {
  Word word;
  std::memcpy(&word, from, sizeof word);
  return word;
}

/// Through an ordinary register. The compiler would join several such copies with vector shuffles.
template <class Word>
HWY_INLINE void copy_singly(const void* from, void* to) {
  auto word = word_at<Word>(from);
  asm("" : "+r"(word));
  std::memcpy(to, &word, sizeof word);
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
    return hn::BitCast(d, hn::LoadU(hn::Repartition<std::uint8_t, D>(),
                                    reinterpret_cast<const std::uint8_t*>(address(first))));
  } else {
    const hn::Half<D> half;
    return hn::Combine(d, load_every_other(half, address, first + hn::Lanes(half)),
                       load_every_other(half, address, first));
  }
}
#endif

/// Lane i of the results has the two doubles at address(i), which need no alignment.
template <class D, class Address>
HWY_INLINE void load_scattered_pairs(D d, Address address, hn::Vec<D>& firsts, hn::Vec<D>& seconds) {
#if HWY_TARGET == HWY_SCALAR
  std::array<double, 2> pair;
  std::memcpy(pair.data(), address(0), sizeof pair);
  firsts = hn::Set(d, pair[0]);
  seconds = hn::Set(d, pair[1]);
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
