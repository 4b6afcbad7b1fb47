#include "simulator/numerics/math.hpp"

#include <bit>
#include <cmath>
#include <limits>
#include <numbers>

#include "numerics/every_target.hpp"
#include "numerics/kernels.hpp"

namespace spikemux::sim {
namespace {

using Limits = std::numeric_limits<double>;
constexpr double inf = Limits::infinity();

/// The edge cases, then both signs of every magnitude, most of them ordinary.
std::vector<double> arguments() {
  std::vector<double> list = {
      0,      -0.0,   1,      -1,     inf,           -inf,          Limits::quiet_NaN(),
      709.78, 709.79, -745.1, -745.2, Limits::max(), Limits::min(), Limits::denorm_min()};
  for (std::uint64_t i = 0; list.size() < 200'000; ++i) {
    const int exponent = static_cast<int>(i % 4 == 0 ? mix(~i) % 2098 : 1062 + mix(~i) % 23) - 1074;
    list.push_back(std::ldexp(2 * unit_interval(mix(i)) - 1, exponent));
  }
  return list;
}

double error_in_ulp(double value, long double exact) {
  const auto rounded = static_cast<double>(exact);
  if (std::isnan(rounded)) return std::isnan(value) ? 0 : inf;
  if (std::isinf(rounded) || !std::isfinite(value)) return value == rounded ? 0 : inf;
  const double ulp =
      std::max(std::ldexp(1.0, std::max(std::ilogb(rounded), -1022) - 52), Limits::denorm_min());
  return static_cast<double>(std::abs(value - exact) / ulp);
}

TEST(Math, IsAsAccurateAsStated) {
  for (const double x : arguments()) {
    ASSERT_LE(error_in_ulp(math::exp(x), expl(x)), 2) << x;
    ASSERT_LE(error_in_ulp(math::expm1(x), expm1l(x)), 4) << x;
    ASSERT_LE(error_in_ulp(math::log(x), logl(x)), 2) << x;
    if (!std::isfinite(x)) continue;
    ASSERT_LE(error_in_ulp(math::log1p(x), log1pl(x)), 4) << x;
    if (x <= 0) continue;
    ASSERT_LE(error_in_ulp(math::pow(x, 0.4), powl(x, 0.4)), 2 + 3 * std::abs(0.4 * std::log(x))) << x;
  }
}

TEST(Math, IsExactWhereModelsRelyOnIt) {
  EXPECT_EQ(math::exp(0), 1);
  EXPECT_EQ(math::exp(-inf), 0);
  EXPECT_EQ(math::expm1(0), 0);
  EXPECT_EQ(math::log(1), 0);
  EXPECT_EQ(math::pow(0, 0.4), 0);
  EXPECT_EQ(math::pow(0, 0), 1);
  EXPECT_EQ(math::pow(3, 0), 1);
}

TEST(Math, TheSineIsAccurateAndTheSameAtEveryWidth) {
  std::vector<double> turns = arguments();
  std::erase_if(turns, [](double x) { return !(std::abs(x) < 0x1p51); });
  for_every_vector_target([&] {
    std::vector<double> sines = turns;
    math::sin_turns(sines);
    for (std::size_t i = 0; i < turns.size(); ++i) {
      ASSERT_EQ(sines[i], math::sin_turns(turns[i])) << turns[i];
      const long double exact = sinl(2 * std::numbers::pi_v<long double> * std::remainder(turns[i], 1));
      ASSERT_NEAR(sines[i], static_cast<double>(exact), 1e-15) << turns[i];
    }
  });
}

TEST(Math, GivesTheScalarBitsAtEveryWidth) {
  const std::vector<double> x = arguments();
  const auto compare = [&](Function function, double (*scalar)(double)) {
    const std::vector<double> y = apply_with_vectors(function, x);
    for (std::size_t i = 0; i < x.size(); ++i) {
      const double expected = scalar(x[i]);
      if (std::isnan(expected) && std::isnan(y[i])) continue;
      ASSERT_EQ(std::bit_cast<std::uint64_t>(y[i]), std::bit_cast<std::uint64_t>(expected)) << x[i];
    }
  };
  for_every_vector_target([&] {
    compare(Function::exp, math::exp);
    compare(Function::expm1, math::expm1);
    compare(Function::log, math::log);
    compare(Function::log1p, math::log1p);
    compare(Function::pow, [](double base) { return math::pow(base, test_exponent); });
  });
}

}  // namespace
}  // namespace spikemux::sim
