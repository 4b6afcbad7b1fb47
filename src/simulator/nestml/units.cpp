#include "simulator/nestml/units.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "simulator/numerics/math.hpp"

namespace spikemux::sim::nestml {
namespace {

constexpr std::pair<std::string_view, Unit> base_units[] = {
    {"m", {{1}}},
    {"g", {{0, 1}, -3}},
    {"s", {{0, 0, 1}}},
    {"A", {{0, 0, 0, 1}}},
    {"K", {{0, 0, 0, 0, 1}}},
    {"mol", {{0, 0, 0, 0, 0, 1}}},
    {"Hz", per_second},
    {"Bq", per_second},
    {"l", {{3}, -3}},
    {"L", {{3}, -3}},
    {"N", {{1, 1, -2}}},
    {"J", {{2, 1, -2}}},
    {"W", {{2, 1, -3}}},
    {"C", {{0, 0, 1, 1}}},
    {"V", {{2, 1, -3, -1}}},
    {"F", {{-2, -1, 4, 2}}},
    {"Ohm", {{2, 1, -3, -2}}},
    {"ohm", {{2, 1, -3, -2}}},
    {"S", {{-2, -1, 3, 2}}},
    {"H", {{2, 1, -2, -2}}},
};

constexpr std::pair<std::string_view, double> prefixes[] = {
    {"", 0},   {"a", -18}, {"f", -15}, {"p", -12}, {"n", -9}, {"u", -6}, {"m", -3},
    {"c", -2}, {"d", -1},  {"k", 3},   {"M", 6},   {"G", 9},  {"T", 12}};

}  // namespace

std::optional<Unit> Unit::named(std::string_view name) {
  for (const auto& [prefix, decades] : prefixes) {
    for (const auto& [base, unit] : base_units) {
      if (name.starts_with(prefix) && name.substr(prefix.size()) == base) return unit.times({{}, decades});
    }
  }
  return {};
}

bool Unit::is_foreign() const {
  return std::ranges::any_of(std::array{"ms", "mV", "pA", "nS", "pF", "GOhm"}, [&](const char* name) {
    return factor_to(named(name).value()).value_or(1) != 1;
  });
}

Unit Unit::times(const Unit& other) const {
  Unit product = {powers, decades + other.decades};
  for (std::size_t i = 0; i < powers.size(); ++i) product.powers[i] += other.powers[i];
  return product;
}

Unit Unit::to_the(double exponent) const {
  Unit power = {powers, decades * exponent};
  for (double& each : power.powers) each *= exponent;
  return power;
}

std::optional<double> Unit::factor_to(const Unit& other) const {
  if (powers != other.powers) return {};
  const double gap = decades - other.decades;
  if (gap != std::floor(gap) || std::abs(gap) > 22) return math::pow(10, gap);
  double exact = 1;
  for (int i = 0; i < std::abs(gap); ++i) exact *= 10;
  return gap < 0 ? 1 / exact : exact;
}

}  // namespace spikemux::sim::nestml
