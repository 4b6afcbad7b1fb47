#include "simulator/numerics/operations.hpp"

#include <cmath>

#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"
#include "spikemux/errors.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/operations.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/math-inl.hpp"
#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<double, max_lanes> d;
using V = hn::Vec<decltype(d)>;
using Words = std::array<Column<std::uint32_t>, 4>;

void deviates_of_words(Operation operation, double count, std::size_t size, const Words& words,
                       Column<double>& values) {
  const hn::RebindToUnsigned<decltype(d)> d64;
  const hn::Rebind<std::uint32_t, decltype(d)> d32;
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    const auto upper = hn::ShiftLeft<32>(hn::PromoteTo(d64, hn::Load(d32, &words[0][i])));
    const auto lower = operation == Operation::exponential ? hn::Set(d64, 1U << 31)
                                                           : hn::PromoteTo(d64, hn::Load(d32, &words[1][i]));
    V value = unit_interval(d, hn::Or(upper, lower));
    if (operation == Operation::exponential) value = hn::Neg(log_of_normal(d, value));
    if (operation == Operation::uniform_int) value = hn::Floor(hn::Mul(value, hn::Set(d, count)));
    hn::Store(value, d, &values[i]);
  }
}

/// A whole exponent takes a negative base too, and gives whole numbers exactly.
HWY_INLINE V power(V base, double exponent) {
  if (exponent == 0.5) return hn::Sqrt(base);
  if (exponent != std::floor(exponent)) return pow(d, base, hn::Set(d, exponent));
  V product = hn::Set(d, 1);
  for (auto bits = static_cast<std::uint64_t>(std::min(exponent, 0x1p63)); bits != 0; bits /= 2) {
    if (bits % 2 == 1) product = hn::Mul(product, base);
    base = hn::Mul(base, base);
  }
  return product;
}

/// A whole exponent gives what power() does, as far as that is the more precise way.
HWY_INLINE V power_of_number(V exponent, double base, double logarithm) {
  constexpr int whole_bits = 11;
  V product = hn::Set(d, 1), rest = hn::Abs(exponent);
  const auto is_whole = hn::And(hn::Eq(rest, hn::Floor(rest)), hn::Lt(rest, hn::Set(d, 1 << whole_bits)));
  for (int bit = 0; bit < whole_bits; ++bit, base *= base) {
    const V half = hn::Floor(hn::Mul(rest, hn::Set(d, 0.5)));
    product = hn::IfThenElse(hn::Eq(hn::Add(half, half), rest), product, hn::Mul(product, hn::Set(d, base)));
    rest = half;
  }
  product = hn::IfThenElse(hn::Lt(exponent, hn::Zero(d)), hn::Div(hn::Set(d, 1), product), product);
  return hn::IfThenElse(is_whole, product, exp(d, hn::Mul(exponent, hn::Set(d, logarithm))));
}

HWY_INLINE V sine(V angle, double further_turns) {
  const V turns = hn::Add(hn::Mul(angle, hn::Set(d, std::numbers::inv_pi / 2)), hn::Set(d, further_turns));
  return math_detail::clamp(d, sin_turns(d, math_detail::clamp(d, turns, -0x1p50, 0x1p50)), -1, 1);
}

/// The second operands are read at `stride` times the position: 1 for a column, 0 for a vector of one number.
void apply_to_all(Operation operation, std::size_t size, double* values, const double* second,
                  std::size_t stride) {
  const auto each = [&](auto function) HWY_ATTR {
    for (std::size_t i = 0; i < size; i += hn::Lanes(d))
      hn::Store(function(hn::Load(d, values + i), hn::LoadU(d, second + i * stride)), d, values + i);
  };
  const auto truth = [](auto mask) HWY_ATTR { return hn::IfThenElseZero(mask, hn::Set(d, 1)); };
  switch (operation) {
    case Operation::exp:
      return each([](V x, V) HWY_ATTR { return exp(d, x); });
    case Operation::sin:
      return each([](V x, V) HWY_ATTR { return sine(x, 0); });
    case Operation::cos:
      return each([](V x, V) HWY_ATTR { return sine(x, 0.25); });
    case Operation::abs:
      return each([](V x, V) HWY_ATTR { return hn::Abs(x); });
    case Operation::add:
      return each([](V x, V y) HWY_ATTR { return hn::Add(x, y); });
    case Operation::subtract:
      return each([](V x, V y) HWY_ATTR { return hn::Sub(x, y); });
    case Operation::multiply:
      return each([](V x, V y) HWY_ATTR { return hn::Mul(x, y); });
    case Operation::divide:
      return each([](V x, V y) HWY_ATTR { return hn::Div(x, y); });
    case Operation::power:
      return each([exponent = *second](V x, V) HWY_ATTR { return power(x, exponent); });
    case Operation::power_of_number:
      return each([base = *second, logarithm = math::log(*second)](V x, V)
                      HWY_ATTR { return power_of_number(x, base, logarithm); });
    case Operation::min:
      return each([](V x, V y) HWY_ATTR { return hn::IfThenElse(hn::Lt(y, x), y, x); });
    case Operation::max:
      return each([](V x, V y) HWY_ATTR { return hn::IfThenElse(hn::Lt(x, y), y, x); });
    case Operation::less:
      return each([&](V x, V y) HWY_ATTR { return truth(hn::Lt(x, y)); });
    case Operation::less_or_equal:
      return each([&](V x, V y) HWY_ATTR { return truth(hn::Le(x, y)); });
    case Operation::equal:
      return each([&](V x, V y) HWY_ATTR { return truth(hn::Eq(x, y)); });
    case Operation::unequal:
      return each([&](V x, V y) HWY_ATTR { return truth(hn::Not(hn::Eq(x, y))); });
    default:
      throw Error("this operation is no function of one or two operands");
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(deviates_of_words);
HWY_EXPORT(apply_to_all);

void draw_deviates(Operation operation, double count, const RandomKey& key, const Sites& sites,
                   Column<double>& values) {
  if (operation == Operation::normal) return draw_normal(key, sites, values);
  std::array<Column<std::uint32_t>, 4> words;
  random_words(key, sites, words);
  HWY_DYNAMIC_DISPATCH(deviates_of_words)(operation, count, sites.size, words, values);
}

void operate(Operation operation, std::size_t size, Column<double>& values, const Column<double>& second) {
  HWY_DYNAMIC_DISPATCH(apply_to_all)(operation, size, values.data(), second.data(), 1);
}

void operate(Operation operation, std::size_t size, Column<double>& values, double second) {
  std::array<double, max_lanes> lanes{};
  lanes.fill(second);
  HWY_DYNAMIC_DISPATCH(apply_to_all)(operation, size, values.data(), lanes.data(), 0);
}

double operate(Operation operation, double first, double second) {
  Column<double> values;
  std::fill_n(values.begin(), max_lanes, first);
  operate(operation, 1, values, second);
  return values[0];
}

}  // namespace spikemux::sim
#endif
