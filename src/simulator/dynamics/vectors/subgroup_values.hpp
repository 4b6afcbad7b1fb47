// One number for each neuron of a subgroup, for vector code.
#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// The most neurons that are taken through an interval together. Their state fits the first-level cache.
inline constexpr std::size_t max_subgroup_size = 256;
/// The most doubles in a vector. Arrays are padded to a multiple of it.
inline constexpr std::size_t max_doubles = 8;

constexpr std::size_t padded(std::size_t size) {
  return (size + max_doubles - 1) / max_doubles * max_doubles;
}

/// If all numbers are equal, it stores one vector of them, and readers need no branch for that.
class SubgroupValues {
 public:
  struct View {
    const double* values;
    std::size_t mask;
    /// `index` is a multiple of the vector's lanes.
    const double* at(std::size_t index) const { return values + (index & mask); }
  };

  SubgroupValues() = default;
  explicit SubgroupValues(std::span<const double> values)
      : varies_(std::adjacent_find(values.begin(), values.end(), std::not_equal_to()) != values.end()),
        values_(varies_ ? padded(values.size()) : max_doubles) {
    std::fill(values_.begin(), values_.end(), values.front());
    if (varies_) std::copy(values.begin(), values.end(), values_.begin());
  }

  bool empty() const { return values_.size() == 0; }
  View view() const { return {values_.data(), varies_ ? ~std::size_t{0} : 0}; }
  std::size_t bytes() const { return values_.bytes(); }

 private:
  bool varies_ = false;
  LargeArray<double> values_;
};

}  // namespace spikemux::sim
