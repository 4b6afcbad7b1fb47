// Elementary functions for vectors, with the same bits at every width and on every processor: they use only
// operations that IEEE 754 rounds exactly. So no MulAdd, no approximate reciprocal, and no Min or Max, whose
// treatment of NaN varies. Include it after hwy/foreach_target.h.
#if defined(SPIKEMUX_NUMERICS_MATH_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NUMERICS_MATH_INL
#undef SPIKEMUX_NUMERICS_MATH_INL
#else
#define SPIKEMUX_NUMERICS_MATH_INL
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>
#include <limits>
#include <numbers>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// c[0] + c[1] x + ..., as two interleaved Horner chains, which halves the latency.
template <class D, class T, std::size_t n>
HWY_INLINE hn::Vec<D> polynomial(D d, hn::Vec<D> x, const std::array<T, n>& c) {
  const auto square = hn::Mul(x, x);
  constexpr int last_even = (n - 1) / 2 * 2;
  constexpr int last_odd = n / 2 * 2 - 1;
  auto even = hn::Set(d, c[last_even]);
  auto odd = hn::Set(d, c[last_odd]);
#pragma GCC unroll 16
  for (int i = last_even - 2; i >= 0; i -= 2) even = hn::Add(hn::Mul(even, square), hn::Set(d, c[i]));
#pragma GCC unroll 16
  for (int i = last_odd - 2; i >= 0; i -= 2) odd = hn::Add(hn::Mul(odd, square), hn::Set(d, c[i]));
  return hn::Add(even, hn::Mul(odd, x));
}

namespace math_detail {

// ln 2 in two parts. The first has so few bits that its product with an exponent is exact.
inline constexpr double ln2_high = 0x1.62e42feep-1;
inline constexpr double ln2_low = 0x1.a39ef35793c76p-33;
/// Adding it rounds to a whole number, which then stands in the sum's lowest bits.
inline constexpr double rounder = 0x1.8p52;

template <class D>
HWY_INLINE hn::Vec<D> clamp(D d, hn::Vec<D> x, double low, double high) {
  x = hn::IfThenElse(hn::Lt(x, hn::Set(d, low)), hn::Set(d, low), x);
  return hn::IfThenElse(hn::Gt(x, hn::Set(d, high)), hn::Set(d, high), x);
}

template <class D>
HWY_INLINE hn::Vec<D> nearest(D d, hn::Vec<D> x) {
  return hn::Sub(hn::Add(x, hn::Set(d, rounder)), hn::Set(d, rounder));
}

/// 2^k for a whole k in -1022 ... 1023.
template <class D>
HWY_INLINE hn::Vec<D> power_of_two(D d, hn::Vec<D> k) {
  const hn::RebindToUnsigned<D> du;
  return hn::BitCast(d, hn::ShiftLeft<52>(hn::BitCast(du, hn::Add(k, hn::Set(d, rounder + 1023)))));
}

/// Returns p and sets the whole number k so that e^x = 2^k (1 + p).
template <class D>
HWY_INLINE hn::Vec<D> split_exp(D d, hn::Vec<D> x, hn::Vec<D>& k) {
  constexpr std::array<double, 12> taylor = {1. / 2,       1. / 6,        1. / 24,        1. / 120,
                                             1. / 720,     1. / 5040,     1. / 40320,     1. / 362880,
                                             1. / 3628800, 1. / 39916800, 1. / 479001600, 1. / 6227020800};
  k = nearest(d, hn::Mul(x, hn::Set(d, 0x1.71547652b82fep0)));
  const auto r = hn::Sub(hn::Sub(x, hn::Mul(k, hn::Set(d, ln2_high))), hn::Mul(k, hn::Set(d, ln2_low)));
  return hn::Add(r, hn::Mul(hn::Mul(r, r), polynomial(d, r, taylor)));
}

/// ln(2^shift x) for a positive, finite, normal x.
template <class D>
HWY_INLINE hn::Vec<D> shifted_log(D d, hn::Vec<D> x, hn::Vec<D> shift) {
  constexpr std::array<double, 10> atanh_series = {2. / 3,  2. / 5,  2. / 7,  2. / 9,  2. / 11,
                                                   2. / 13, 2. / 15, 2. / 17, 2. / 19, 2. / 21};
  const hn::RebindToUnsigned<D> du;
  // x = 2^e (1 + f), with 1 + f between the roots of 1/2 and 2.
  constexpr std::uint64_t root_half = 0x3fe6a09e667f3bcd;
  const auto bits = hn::Add(hn::BitCast(du, x), hn::Set(du, 0x3ff0000000000000 - root_half));
  const auto biased = hn::Or(hn::BitCast(d, hn::ShiftRight<52>(bits)), hn::Set(d, 0x1p52));
  const auto e = hn::Add(hn::Sub(biased, hn::Set(d, 0x1p52 + 1023)), shift);
  const auto mantissa = hn::Add(hn::And(bits, hn::Set(du, 0x000fffffffffffff)), hn::Set(du, root_half));
  const auto f = hn::Sub(hn::BitCast(d, mantissa), hn::Set(d, 1));
  // ln(1 + f) = 2 atanh(s) = f - s (f - rest), so the exact f carries most of the value.
  const auto s = hn::Div(f, hn::Add(f, hn::Set(d, 2)));
  const auto square = hn::Mul(s, s);
  const auto rest = hn::Mul(square, polynomial(d, square, atanh_series));
  const auto correction = hn::Sub(hn::Mul(e, hn::Set(d, ln2_low)), hn::Mul(s, hn::Sub(f, rest)));
  return hn::Add(hn::Mul(e, hn::Set(d, ln2_high)), hn::Add(f, correction));
}

}  // namespace math_detail

// The functions below take doubles. exp and log are within 2 ulp, expm1 and log1p within 4.

template <class D>
HWY_INLINE hn::Vec<D> exp(D d, hn::Vec<D> x) {
  using math_detail::power_of_two;
  hn::Vec<D> k;
  const auto p = math_detail::split_exp(d, math_detail::clamp(d, x, -746, 710), k);
  // In two factors, since 2^k itself may lie outside the normal range.
  const auto half = math_detail::nearest(d, hn::Mul(k, hn::Set(d, 0.5)));
  return hn::Mul(hn::Mul(hn::Add(p, hn::Set(d, 1)), power_of_two(d, half)),
                 power_of_two(d, hn::Sub(k, half)));
}

template <class D>
HWY_INLINE hn::Vec<D> expm1(D d, hn::Vec<D> x) {
  hn::Vec<D> k;
  const auto p = math_detail::split_exp(d, math_detail::clamp(d, x, -40, 710), k);
  const auto half_scale = math_detail::power_of_two(d, hn::Sub(k, hn::Set(d, 1)));
  const auto half = hn::Add(hn::Mul(half_scale, p), hn::Sub(half_scale, hn::Set(d, 0.5)));
  return hn::IfThenElse(hn::Eq(k, hn::Zero(d)), p, hn::Add(half, half));
}

/// log() for lanes known to be positive, finite and normal.
template <class D>
HWY_INLINE hn::Vec<D> log_of_normal(D d, hn::Vec<D> x) {
  return math_detail::shifted_log(d, x, hn::Zero(d));
}

template <class D>
HWY_INLINE hn::Vec<D> log(D d, hn::Vec<D> x) {
  using Limits = std::numeric_limits<double>;
  const auto tiny = hn::Lt(x, hn::Set(d, Limits::min()));
  auto y = math_detail::shifted_log(d, hn::IfThenElse(tiny, hn::Mul(x, hn::Set(d, 0x1p54)), x),
                                    hn::IfThenElseZero(tiny, hn::Set(d, -54)));
  y = hn::IfThenElse(hn::Eq(x, hn::Set(d, Limits::infinity())), x, y);
  y = hn::IfThenElse(hn::Eq(x, hn::Zero(d)), hn::Set(d, -Limits::infinity()), y);
  return hn::IfThenElse(hn::Ge(x, hn::Zero(d)), y, hn::Set(d, Limits::quiet_NaN()));
}

/// For finite x.
template <class D>
HWY_INLINE hn::Vec<D> log1p(D d, hn::Vec<D> x) {
  const auto one = hn::Set(d, 1);
  const auto sum = hn::Add(one, x);
  // The quotient undoes the rounding of the sum.
  return hn::IfThenElse(hn::Eq(sum, one), x, hn::Mul(log(d, sum), hn::Div(x, hn::Sub(sum, one))));
}

/// For x >= 0, with 0^0 = 1. Within 2 + 3 |y ln x| ulp.
template <class D>
HWY_INLINE hn::Vec<D> pow(D d, hn::Vec<D> x, hn::Vec<D> y) {
  return hn::IfThenElse(hn::Eq(y, hn::Zero(d)), hn::Set(d, 1), exp(d, hn::Mul(y, log(d, x))));
}

/// sin(2 pi x) for |x| < 2^51, within 1e-15. In turns, the argument is reduced without any error.
template <class D>
HWY_INLINE hn::Vec<D> sin_turns(D d, hn::Vec<D> x) {
  constexpr auto taylor = [] {
    std::array<double, 11> terms = {1};
    for (std::size_t i = 1; i < terms.size(); ++i)
      terms[i] = -terms[i - 1] / static_cast<double>(2 * i * (2 * i + 1));
    return terms;
  }();
  const auto within_half = hn::Sub(x, math_detail::nearest(d, x));
  const auto mirrored = hn::Sub(hn::CopySign(hn::Set(d, 0.5), within_half), within_half);
  const auto within_quarter =
      hn::IfThenElse(hn::Gt(hn::Abs(within_half), hn::Set(d, 0.25)), mirrored, within_half);
  const auto angle = hn::Mul(within_quarter, hn::Set(d, 2 * std::numbers::pi));
  return hn::Mul(angle, polynomial(d, hn::Mul(angle, angle), taylor));
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
