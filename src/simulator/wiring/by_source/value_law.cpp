#include "simulator/wiring/by_source/value_law.hpp"

#include <cfloat>
#include <cmath>
#include <numbers>

#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/wiring/by_source/value_law.cpp"
#include <hwy/foreach_target.h>

#include "simulator/wiring/by_source/words-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using namespace by_source;  // NOLINT(google-build-using-namespace)

/// a * b + c, rounded once on every processor.
HWY_INLINE Reals fused(Reals a, Reals b, Reals c) {
#if HWY_NATIVE_FMA
  return hn::MulAdd(a, b, c);
#else
  std::array<std::array<float, lanes>, 3> terms;
  hn::StoreU(a, df, terms[0].data());
  hn::StoreU(b, df, terms[1].data());
  hn::StoreU(c, df, terms[2].data());
  for (std::size_t i = 0; i < lanes; ++i) terms[0][i] = std::fma(terms[0][i], terms[1][i], terms[2][i]);
  return hn::LoadU(df, terms[0].data());
#endif
}

HWY_INLINE Reals real(float value) { return hn::Set(df, value); }

/// The steps of one polynomial wait for each other, so several vectors go side by side.
using Group = std::array<Reals, 4>;
constexpr std::size_t group_lanes = std::tuple_size_v<Group> * lanes;
static_assert(column_capacity % group_lanes == 0);

template <std::size_t size>
HWY_INLINE Group horner(const Group& x, const std::array<float, size>& coefficients) {
  const Reals last = real(coefficients.back());
  Group sums = {last, last, last, last};
#pragma GCC unroll 16
  for (std::size_t done = 2; done <= size; ++done) {
    for (std::size_t n = 0; n < x.size(); ++n)
      sums[n] = fused(sums[n], x[n], real(coefficients[size - done]));
  }
  return sums;
}

// These interpolate at Chebyshev nodes: log2(1.5 + x), 2^x, and the two parts of deviates_of().
constexpr std::array log2_series = {0.584962487F,   0.961820841F,  -0.320613027F, 0.141724735F,
                                    -0.0707968622F, 0.0439074785F, -0.0245685354F};
constexpr std::array exp2_series = {1.00000012F,   0.693147182F,   0.240221068F,
                                    0.0555035695F, 0.00967603177F, 0.00133908633F};
constexpr std::array centre_series = {2.21791959F,     -0.239282355F,   -0.00346887857F,  0.000480658346F,
                                      6.78342403e-05F, 2.10012104e-06F, -3.91495661e-07F, -3.96597954e-08F};
constexpr std::array tail_series = {5.06849861F,     1.18761122F,      0.00202371855F,  -0.00106573442F,
                                    0.000388184097F, -0.000127311519F, 5.64361908e-05F, -6.4696651e-05F,
                                    2.37716995e-05F, 6.25823623e-06F};

/// The probability of both tails beyond a word's deviate. The word's top bit is the deviate's sign.
HWY_INLINE Reals tails_of(Lanes word) {
  return fused(hn::ConvertTo(df, hn::BitCast(di, word & each(0x7fffffff))), real(0x1p-31F), real(0x1p-32F));
}

/// With q = tails_of(), it writes log2(q (2 - q)) + 4.
HWY_INLINE void write_logarithms(const std::uint32_t* words, float* logarithms) {
  Group exponents, fractions;
  for (std::size_t n = 0; n < fractions.size(); ++n) {
    const Reals q = tails_of(hn::Load(du, words + n * lanes));
    const Lanes bits = hn::BitCast(du, q * (real(2) - q));
    exponents[n] = hn::ConvertTo(df, hn::BitCast(di, hn::ShiftRight<23>(bits) - each(127 - 4)));
    fractions[n] = hn::BitCast(df, hn::OrAnd(each(0x3f800000), bits, each(0x7fffff))) - real(1.5F);
  }
  fractions = horner(fractions, log2_series);
  for (std::size_t n = 0; n < fractions.size(); ++n)
    hn::Store(exponents[n] + fractions[n], df, logarithms + n * lanes);
}

HWY_NOINLINE Reals with_far_ratios(Reals logarithm, Reals ratio) {
  const Reals x = hn::Sqrt(hn::Abs(real(4) - logarithm)) - real(4.5F);
  return hn::IfThenElse(hn::Lt(logarithm, real(-4)), horner({x, x, x, x}, tail_series)[0], ratio);
}

/// As Giles (2010) found, a deviate over 1 - q is smooth in that logarithm, and further out in its root.
HWY_INLINE Group deviates_of(const std::uint32_t* words, const float* logarithms) {
  Group x;
  for (std::size_t n = 0; n < x.size(); ++n) x[n] = hn::Load(df, logarithms + n * lanes);
  Group deviates = horner(x, centre_series);
  for (std::size_t n = 0; n < x.size(); ++n) {
    if (HWY_UNLIKELY(!hn::AllFalse(df, hn::Lt(x[n], real(-4)))))
      deviates[n] = with_far_ratios(x[n], deviates[n]);
    const Lanes word = hn::Load(du, words + n * lanes);
    deviates[n] = hn::CopySignToAbs(deviates[n] * (real(1) - tails_of(word)), hn::BitCast(df, word));
  }
  return deviates;
}

HWY_INLINE Group powers_of_two(Group x) {
  const Reals rounder = real(0x1.8p23F);  // Adding it leaves the nearest integer in the lowest bits.
  Group wholes;
  for (std::size_t n = 0; n < x.size(); ++n) {
    x[n] = hn::Clamp(x[n], real(-125), real(127));
    wholes[n] = x[n] + rounder;
    x[n] = x[n] - (wholes[n] - rounder);
  }
  x = horner(x, exp2_series);
  for (std::size_t n = 0; n < x.size(); ++n)
    x[n] = hn::BitCast(df, hn::BitCast(du, x[n]) + hn::ShiftLeft<23>(hn::BitCast(du, wholes[n])));
  return x;
}

HWY_INLINE Reals value_at(const ValueLaw& law, Reals x) {
  return hn::Clamp(fused(x, real(law.slope), real(law.intercept)), real(law.low), real(law.high));
}

template <bool is_lognormal, bool may_miss>
HWY_NOINLINE std::size_t try_deviates(const ValueLaw law, std::size_t size, const std::uint32_t* words,
                                      float* values, std::uint32_t* missed) {
  for (std::size_t i = 0; i < size; i += group_lanes) write_logarithms(words + i, values + i);
  std::size_t misses = 0;
  for (std::size_t i = 0; i < size; i += group_lanes) {
    Group x = deviates_of(words + i, values + i);
    for (std::size_t n = 0; may_miss && n < x.size(); ++n) {
      const Selection outside(hn::RebindMask(
          du, hn::Or(hn::Lt(x[n], real(law.lowest_deviate)), hn::Gt(x[n], real(law.highest_deviate)))));
      outside.store(places_from(i + n * lanes), missed + misses);
      misses += outside.size();
    }
    if constexpr (is_lognormal) {
      for (Reals& z : x) z = fused(z, real(law.exponent_slope), real(law.exponent_intercept));
      x = powers_of_two(x);
    }
    for (std::size_t n = 0; n < x.size(); ++n) hn::Store(value_at(law, x[n]), df, values + i + n * lanes);
  }
  while (misses > 0 && missed[misses - 1] >= size) --misses;
  return misses;
}

std::size_t try_value_words(const ValueLaw& shared_law, std::size_t size, const std::uint32_t* words,
                            float* values, std::uint32_t* missed) {
  using Kind = Distribution::Kind;
  const ValueLaw law = shared_law;  // A copy cannot alias the stores.
  if (law.kind == Kind::constant || law.kind == Kind::uniform) {
    for (std::size_t i = 0; i < size; i += lanes)
      hn::Store(value_at(law, hn::ConvertTo(df, hn::BitCast(di, hn::Load(du, words + i)))), df, values + i);
    return 0;
  }
  const bool may_miss = law.lowest_deviate > -largest_deviate || law.highest_deviate < largest_deviate;
  const auto of_normal = may_miss ? try_deviates<false, true> : try_deviates<false, false>;
  const auto of_lognormal = may_miss ? try_deviates<true, true> : try_deviates<true, false>;
  return (law.kind == Kind::normal ? of_normal : of_lognormal)(law, size, words, values, missed);
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(try_value_words);

float finite(double value) { return static_cast<float>(std::clamp<double>(value, -FLT_MAX, FLT_MAX)); }

}  // namespace

ValueLaw::ValueLaw(const Distribution& distribution, double factor, double offset, ValueRange range)
    : kind(distribution.kind),
      intercept(finite(range.low)),
      low(finite(range.low)),
      high(finite(range.high)) {
  using Kind = Distribution::Kind;
  if (low == high) kind = Kind::constant;
  if (kind == Kind::constant) return;
  factor *= distribution.scale;
  double min = distribution.min, max = distribution.max;
  if (kind == Kind::uniform) {
    slope = finite((max * 0x1p-32 - min * 0x1p-32) * factor);
    intercept = finite((min / 2 + max / 2) * factor + offset);
    return;
  }
  slope = finite(kind == Kind::normal ? distribution.std * factor : factor);
  intercept = finite(kind == Kind::normal ? distribution.mean * factor + offset : offset);
  if (kind == Kind::lognormal) {
    exponent_slope = finite(distribution.std * std::numbers::log2e);
    exponent_intercept = finite(distribution.mean * std::numbers::log2e);
    min = min > 0 ? math::log(min) : -infinity;
    max = max < infinity ? math::log(max) : infinity;
  }
  if (distribution.clips) return;
  lowest_deviate = finite((min - distribution.mean) / distribution.std);
  highest_deviate = finite((max - distribution.mean) / distribution.std);
}

std::size_t ValueLaw::try_words(std::size_t size, const Column<std::uint32_t>& words, Column<float>& values,
                                Column<std::uint32_t>& missed) const {
  return HWY_DYNAMIC_DISPATCH(try_value_words)(*this, size, words.data(), values.data(), missed.data());
}

}  // namespace spikemux::sim
#endif
