// A distribution as plain data. distribution.hpp draws from it.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>

#include "spikemux/digest.hpp"

namespace spikemux::sim {

inline constexpr double infinity = std::numeric_limits<double>::infinity();

/// Names random numbers apart from the section that uses them, so that they can be used again.
struct Draws {
  std::optional<std::uint64_t> seed = {};  ///< In place of the run's.
  std::uint32_t stream = 0;
  std::uint32_t first_neuron = 0;  ///< Targets count from this one ...
  std::uint32_t first_step = 0;    ///< ... and a stimulus's steps from this one.

  /// A script's later seed. It counts as it is under the script's first, and changes with that.
  struct Reseeding {
    std::uint64_t first = 0;
    std::uint64_t later = 0;
  };
  std::optional<Reseeding> reseeding = {};

  std::uint64_t seed_in_run(std::uint64_t runs_seed) const {
    if (seed || !reseeding) return seed.value_or(runs_seed);
    // Once more than for a stream's or a term's seed, which must not be met.
    return runs_seed == reseeding->first ? reseeding->later : mix(mix(mix(runs_seed)) + reseeding->later);
  }
};

struct ValueRange {
  double low = 0;
  double high = 0;
};

class Expression;

/// A draw outside min ... max is drawn again or clipped, and then multiplied by `scale`.
struct Distribution {
  enum class Kind { constant, uniform, normal, lognormal, expression };
  Kind kind = Kind::constant;
  double mean = 0;  ///< A constant's value; for lognormal, of the logarithm.
  double std = 0;
  double min = -infinity;
  double max = infinity;
  double scale = 1;
  bool clips = false;               ///< A draw outside becomes the nearer bound.
  std::optional<Draws> draws = {};  ///< In place of its section's.
  /// For that kind. Then min and max are the bounds that follow from it.
  std::shared_ptr<const Expression> expression = {};

  static Distribution constant(double value) { return {.mean = value}; }
};

}  // namespace spikemux::sim
