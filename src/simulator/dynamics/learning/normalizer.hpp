// The arithmetic of a Normalization, which the engine, the replay and the reference share.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "simulator/equations/rule_equations.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Of one target's weights. It is a whole number, so the order of its terms does not matter.
struct WeightSum {
  void add(const WeightSum& other) {
    digits += other.digits;
    count += other.count;
  }

  __extension__ __int128 digits = 0;
  std::uint64_t count = 0;
};

class Normalizer {
 public:
  /// For a type with a normalization, and the parameters of the round's step.
  explicit Normalizer(const SynapseTypeSpec& type)
      : settings_(type.normalization.value()),
        per_unit_(std::ldexp(1.0, -std::ilogb(settings_.goal))),
        range_(as_defined(type.model) != nullptr ? as_defined(type.model)->compiled.equations->held
                                                 : weight_range(type)) {}

  /// A weight counts down to 2e-19 of the goal, and up to 1e9 times it.
  void add(double weight, WeightSum& sum) const {
    const double units = std::max(-0x1p31, std::min(0x1p31, weight * per_unit_));
    const auto whole = static_cast<std::int64_t>(units);
    const auto fraction = static_cast<std::int64_t>((units - static_cast<double>(whole)) * 0x1p62);
    sum.add({static_cast<decltype(sum.digits)>(whole) * (std::int64_t{1} << 62) + fraction, 1});
  }

  /// Weights that are all 0 cannot be scaled, and stay.
  double factor(const WeightSum& sum) const {
    const double present = static_cast<double>(sum.digits) * 0x1p-62 / per_unit_;
    const auto count = static_cast<double>(sum.count);
    const double wanted = settings_.is_mean ? settings_.goal * count : settings_.goal;
    if (settings_.shifts) return count > 0 ? (wanted - present) / count : 0;
    return present * wanted > 0 ? wanted / present : 1;
  }

  double applied(double factor, double weight) const {
    return range_.clamp(settings_.shifts ? weight + factor : weight * factor);
  }

 private:
  Normalization settings_;
  double per_unit_;
  WeightRange range_;
};

inline bool has_normalization(const Model& model) {
  return std::ranges::any_of(model.synapse_types,
                             [](const SynapseTypeSpec& type) { return type.normalization.has_value(); });
}

}  // namespace spikemux::sim
