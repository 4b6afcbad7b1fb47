// Physical units: the SI's, with its prefixes.
#pragma once

#include <array>
#include <optional>
#include <string_view>

namespace spikemux::sim::nestml {

struct Unit {
  static std::optional<Unit> named(std::string_view name);

  Unit times(const Unit& other) const;
  Unit over(const Unit& other) const { return times(other.to_the(-1)); }
  Unit to_the(double exponent) const;
  /// Whether NEST has another unit for this kind of quantity.
  bool is_foreign() const;
  bool has_dimension() const { return powers != Unit().powers; }
  /// A number in this unit, times the result, is in the other. Empty if their dimensions differ.
  std::optional<double> factor_to(const Unit& other) const;
  bool operator==(const Unit&) const = default;

  std::array<double, 6> powers = {};  ///< Of m, kg, s, A, K and mol.
  double decades = 0;                 ///< It is 10 to this power times their product.
};

inline constexpr Unit milliseconds = {{0, 0, 1}, -3};
inline constexpr Unit per_second = {{0, 0, -1}};
inline constexpr Unit picoamperes = {{0, 0, 0, 1}, -12};

}  // namespace spikemux::sim::nestml
