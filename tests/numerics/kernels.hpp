// The vector templates, applied to arrays through dynamic dispatch. Sizes are multiples of 16.
#pragma once

#include <vector>

#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

enum class Function { exp, expm1, log, log1p, pow };
inline constexpr double test_exponent = 0.4;

std::vector<double> apply_with_vectors(Function function, const std::vector<double>& arguments);

struct VectorDraws {
  std::vector<std::uint64_t> first_halves;
  std::vector<std::uint64_t> second_halves;
  std::vector<double> units;  ///< Of the first halves.
};

VectorDraws draw_with_vectors(const RandomKey& key, const std::vector<std::uint64_t>& neurons,
                              const std::vector<std::uint64_t>& counters);

}  // namespace spikemux::sim
