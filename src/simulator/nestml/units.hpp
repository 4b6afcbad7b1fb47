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
  bool operator==(const Unit& other) const { return powers == other.powers && decades == other.decades; }

  std::array<double, 6> powers = {};  ///< Of m, kg, s, A, K and mol.
  double decades = 0;                 ///< It is 10 to this power times their product.
  /// NESTML's code multiplies a number in this unit by 10 to this power, since it puts NEST's unit for each
  /// foreign one that the text names. So it is 3 for s, and -3 for mV/s, but 0 for Hz.
  double rescaling = 0;
};

inline constexpr Unit milliseconds = {{0, 0, 1}, -3};
inline constexpr Unit per_second = {{0, 0, -1}, 0, -3};
inline constexpr Unit picoamperes = {{0, 0, 0, 1}, -12};

}  // namespace spikemux::sim::nestml
