// generator.hpp for vectors. Highway includes it once for each instruction set.
#if defined(SPIKEMUX_GENERATOR_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_GENERATOR_INL
#undef SPIKEMUX_GENERATOR_INL
#else
#define SPIKEMUX_GENERATOR_INL
#endif

#include <hwy/highway.h>

#include "simulator/numerics/columns.hpp"
#include "simulator/wiring/by_source/generator.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// For counters that share their last two words. With `is_wide`, the processor must have has_wide_aes().
template <bool is_wide>
class AesLanes {
 public:
  using Tag = hn::CappedTag<std::uint32_t, max_lanes>;
  using Vector = hn::Vec<Tag>;

#if HWY_TARGET == HWY_SCALAR
  AesLanes(const AesGenerator& generator, std::uint32_t third, std::uint32_t fourth)
      : generator_(generator), third_(third), fourth_(fourth) {}

  std::array<Vector, 4> operator()(Vector first, Vector second) const {
    const RandomBlock block = generator_({hn::GetLane(first), hn::GetLane(second), third_, fourth_});
    return {hn::Set(d, block[0]), hn::Set(d, block[1]), hn::Set(d, block[2]), hn::Set(d, block[3])};
  }

 private:
  const AesGenerator& generator_;
  std::uint32_t third_;
  std::uint32_t fourth_;
#else
  HWY_INLINE AesLanes(const AesGenerator& generator, std::uint32_t third, std::uint32_t fourth) {
    const RandomBlock& key = generator.keys()[0];
    first_key_ = hn::Set(d, key[0]);
    second_key_ = hn::Set(d, key[1]);
    shared_ = hn::InterleaveLower(d, hn::Set(d, third ^ key[2]), hn::Set(d, fourth ^ key[3]));
    for (std::size_t round = 0; round < AesGenerator::rounds; ++round)
      keys_[round] = hn::LoadDup128(d, generator.keys()[round + 1].data());
  }

  /// The four words of each lane's block.
  HWY_INLINE std::array<Vector, 4> operator()(Vector first, Vector second) const {
    first = first ^ first_key_;
    second = second ^ second_key_;
    const Vector front = hn::InterleaveLower(d, first, second), back = hn::InterleaveUpper(d, first, second);
    Vector x0 = lower_pairs(front, shared_), x1 = upper_pairs(front, shared_);
    Vector x2 = lower_pairs(back, shared_), x3 = upper_pairs(back, shared_);
#pragma GCC unroll 8
    for (const Vector& key : keys_)
      x0 = round(x0, key), x1 = round(x1, key), x2 = round(x2, key), x3 = round(x3, key);
    const Vector a = hn::InterleaveLower(d, x0, x1), b = hn::InterleaveLower(d, x2, x3);
    const Vector c = hn::InterleaveUpper(d, x0, x1), e = hn::InterleaveUpper(d, x2, x3);
    return {lower_pairs(a, b), upper_pairs(a, b), lower_pairs(c, e), upper_pairs(c, e)};
  }

 private:
  static constexpr hn::Repartition<std::uint64_t, Tag> pairs{};
  static constexpr hn::Repartition<std::uint8_t, Tag> bytes{};

  static HWY_INLINE Vector lower_pairs(Vector a, Vector b) {
    return hn::BitCast(d, hn::InterleaveLower(pairs, hn::BitCast(pairs, a), hn::BitCast(pairs, b)));
  }
  static HWY_INLINE Vector upper_pairs(Vector a, Vector b) {
    return hn::BitCast(d, hn::InterleaveUpper(pairs, hn::BitCast(pairs, a), hn::BitCast(pairs, b)));
  }
  static HWY_INLINE Vector round(Vector state, Vector key) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
    // Highway uses this instruction only beside the newest parts of AVX-512.
    if constexpr (is_wide) {
      asm("vaesenc %2, %1, %0" : "=v"(state.raw) : "v"(state.raw), "v"(key.raw));
      return state;
    }
#endif
    return hn::BitCast(d, hn::AESRound(hn::BitCast(bytes, state), hn::BitCast(bytes, key)));
  }

  Vector first_key_;
  Vector second_key_;
  Vector shared_;
  Vector keys_[AesGenerator::rounds];
#endif
  static constexpr Tag d{};
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
