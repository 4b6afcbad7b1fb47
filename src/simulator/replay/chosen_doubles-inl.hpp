// Takes some lanes of a vector of doubles aside, and puts them back.
#if defined(SPIKEMUX_REPLAY_CHOSEN_DOUBLES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_REPLAY_CHOSEN_DOUBLES_INL
#undef SPIKEMUX_REPLAY_CHOSEN_DOUBLES_INL
#else
#define SPIKEMUX_REPLAY_CHOSEN_DOUBLES_INL
#endif

#include "simulator/dynamics/learning/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {

class ChosenDoubles {
 public:
  /// The lowest bits choose the lanes.
  HWY_INLINE explicit ChosenDoubles(std::uint32_t bits) : bits_(bits % (1U << lanes)) {}

  HWY_INLINE std::size_t count() const { return hwy::PopCount(bits_); }

  HWY_INLINE hn::Mask<Doubles> mask() const {
#if HWY_TARGET <= HWY_AVX3
    return {static_cast<__mmask8>(bits_)};
#else
    return hn::MaskFromVec(
        hn::BitCast(d, hn::Load(hn::RebindToUnsigned<Doubles>(), ways[bits_].mask.data())));
#endif
  }

  /// Writes a whole vector, with the chosen lanes in front.
  HWY_INLINE void store(V values, double* to) const {
#if HWY_TARGET <= HWY_AVX3
    values.raw = _mm512_mask_compress_pd(values.raw, mask().raw, values.raw);
#elif HWY_TARGET != HWY_SCALAR
    values = permuted(values, ways[bits_].to_front);
#endif
    hn::StoreU(values, d, to);
  }

  /// Reads a whole vector, whose first lanes replace the chosen ones of `others`.
  HWY_INLINE V load(const double* from, V others) const {
    const V values = hn::LoadU(d, from);
#if HWY_TARGET <= HWY_AVX3
    return {_mm512_mask_expand_pd(others.raw, mask().raw, values.raw)};
#elif HWY_TARGET != HWY_SCALAR
    return hn::IfThenElse(mask(), permuted(values, ways[bits_].back), others);
#else
    return hn::IfThenElse(mask(), values, others);
#endif
  }

 private:
#if HWY_TARGET > HWY_AVX3
  /// AVX2 permutes only halves of doubles across a vector.
  using Halves = std::array<std::uint32_t, 2 * lanes>;
  struct alignas(4 * sizeof(Halves)) Way {
    std::array<std::uint64_t, lanes> mask;
    Halves to_front;
    Halves back;
  };
  static constexpr auto ways = [] {
    std::array<Way, 1 << lanes> table{};
    for (std::uint32_t bits = 0; bits < table.size(); ++bits) {
      for (std::uint32_t half = 0; half < 2 * lanes; ++half) {
        const std::uint32_t from = 2 * permutations<lanes>[bits][half / 2] + half % 2;
        table[bits].mask[half / 2] = (bits >> half / 2 & 1) != 0 ? ~std::uint64_t{0} : 0;
        table[bits].to_front[half] = from;
        table[bits].back[from] = half;
      }
    }
    return table;
  }();

#if HWY_TARGET != HWY_SCALAR
  static HWY_INLINE V permuted(V values, const Halves& order) {
    return hn::BitCast(
        d, hn::TableLookupLanes(hn::BitCast(ints, values), hn::SetTableIndices(ints, order.data())));
  }
#endif
#endif

  std::uint32_t bits_;
};

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp
HWY_AFTER_NAMESPACE();

#endif
