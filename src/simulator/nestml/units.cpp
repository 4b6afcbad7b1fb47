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
    {"Hz", {{0, 0, -1}}},
    {"Bq", {{0, 0, -1}}},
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

std::optional<Unit> look_up(std::string_view name) {
  for (const auto& [prefix, decades] : prefixes) {
    for (const auto& [base, unit] : base_units) {
      if (name.starts_with(prefix) && name.substr(prefix.size()) == base) return unit.times({{}, decades});
    }
  }
  return {};
}

/// 0 if NEST has no unit for this kind of quantity.
double decades_above_nests(const Unit& unit) {
  for (const char* name : {"ms", "mV", "pA", "nS", "pF", "GOhm"}) {
    if (const Unit own = look_up(name).value(); own.powers == unit.powers) return unit.decades - own.decades;
  }
  return 0;
}

}  // namespace

std::optional<Unit> Unit::named(std::string_view name) {
  std::optional<Unit> unit = look_up(name);
  if (unit) unit->rescaling = decades_above_nests(*unit);
  return unit;
}

bool Unit::is_foreign() const { return decades_above_nests(*this) != 0; }

Unit Unit::times(const Unit& other) const {
  Unit product = {powers, decades + other.decades, rescaling + other.rescaling};
  for (std::size_t i = 0; i < powers.size(); ++i) product.powers[i] += other.powers[i];
  return product;
}

Unit Unit::to_the(double exponent) const {
  Unit power = {powers, decades * exponent, rescaling * exponent};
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
