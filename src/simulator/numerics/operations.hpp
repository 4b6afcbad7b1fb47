// What the terms of an expression do, to a column at a time.
#pragma once

#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

/// The values stand in models' digests, so they never change.
enum class Operation {
  number,
  input,
  // Random, without operands.
  uniform,      ///< Strictly between 0 and 1.
  uniform_int,  ///< From 0 to one less than the term's number.
  normal,
  exponential,
  // Of one operand.
  exp,
  sin,
  cos,
  abs,
  // Of two. A comparison gives 0 or 1.
  add,
  subtract,
  multiply,
  divide,
  power,  ///< The exponent is one number, at least 0.
  min,
  max,
  less,
  less_or_equal,
  equal,
  unequal,
  // Of three, which are evaluated only where they are needed.
  conditional,
  redraw,  ///< Its bounds are numbers.
  // Of two: the exponent, and a base that is one number above 0.
  power_of_number,
};

inline bool is_comparison(Operation operation) {
  return operation >= Operation::less && operation <= Operation::unequal;
}

inline bool is_random(Operation operation) {
  return operation >= Operation::uniform && operation <= Operation::exponential;
}

/// As a normal deviate does, an exponential one ends at the quantile 2^-33.
inline constexpr ValueRange exponential_deviates = {0x1p-34, 22.874};

/// For a random operation. `count` is that of uniform_int.
void draw_deviates(Operation operation, double count, const RandomKey& key, const Sites& sites,
                   Column<double>& values);

// For an operation of one or two operands. The result replaces the first.
void operate(Operation operation, std::size_t size, Column<double>& values, const Column<double>& second);
void operate(Operation operation, std::size_t size, Column<double>& values, double second);
double operate(Operation operation, double first, double second);

}  // namespace spikemux::sim
