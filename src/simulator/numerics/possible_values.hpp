// Interval arithmetic: which values a term of an expression can have, whatever is drawn.
#pragma once

#include <span>
#include <vector>

#include "simulator/numerics/operations.hpp"

namespace spikemux::sim {

/// A few ranges that hold every value. They may hold more, but never less.
struct PossibleValues {
  struct Part {
    double low = 0;
    double high = 0;
    bool is_discrete = false;  ///< Whether single values in it may be likely, as a bound that clips is.

    auto operator<=>(const Part&) const = default;
  };

  ValueRange range() const;
  bool is_one_number() const { return parts.size() == 1 && parts[0].low == parts[0].high; }

  std::vector<Part> parts;  ///< None if a redraw can never succeed.
  bool may_be_nan = false;  ///< Then the parts hold all numbers.
};

/// For any operation but an input. `number` is the term's.
PossibleValues possible_values(Operation operation, std::span<const PossibleValues> operands, double number);

}  // namespace spikemux::sim
