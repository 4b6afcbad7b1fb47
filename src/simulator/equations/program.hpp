// Users' equations as data: straight-line code on numbered slots, each of which holds a number for every
// lane. A lane is a neuron or a synapse, and no lane's result depends on another's.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace spikemux::sim::equations {

enum class Op : std::uint8_t {
  // Without operands. They are no instructions.
  number,
  leaf,
  // Of one operand.
  copy,
  negate,
  abs,
  floor,
  sqrt,
  exp,
  expm1,
  log,
  held_sin_turns,  ///< Never beyond 1 or -1, which the next may be in its last digit.
  sin_turns,
  // Of two. A comparison gives 0 or 1.
  add,
  subtract,
  multiply,
  divide,
  power,
  min,
  max,
  less,
  less_or_equal,
  equal,
  unequal,
  poisson,  ///< A count with the mean a, from the uniform number b. NaN for a negative mean.
  // Of three.
  select,        ///< b where a is not 0, and else c.
  multiply_add,  ///< a b + c, rounded twice.
  uniform,  ///< Strictly between 0 and 1, for step a and neuron b. c numbers the draw, in all lanes alike.
  // Of a system of differential equations.
  solve,   ///< As an instruction, it runs Program::solvers[a].
  solved,  ///< One result of that. It is no instruction.
};

/// Whole powers up to this are products, so that 2 ** 3 is exactly 8.
inline constexpr int largest_multiplied_power = 16;

constexpr std::size_t operands_of(Op op) {
  if (op <= Op::leaf || op == Op::solve) return 0;
  if (op <= Op::sin_turns || op == Op::solved) return 1;
  return op <= Op::poisson ? 2 : 3;
}

using Slot = std::uint16_t;

struct Instruction {
  Op op;
  Slot to, a, b, c;
};

/// What controls the solution of a system over one step. `Ref` is a slot, or a node of a graph.
template <class Ref>
struct SystemOf {
  std::vector<Ref> initial;
  std::vector<Ref> stage;  ///< The solver puts values here, ...
  Ref elapsed = {};        ///< ... and the time since the step began, ...
  std::vector<Ref> rates;  ///< ... and then reads their derivatives.
  Ref active = {};         ///< Where it is 0, nothing is solved.
  Ref absolute_error = {};
  Ref relative_error = {};
  double step_ms = 0;
};

/// Fehlberg's method of order 5, in substeps that each lane chooses for itself. It gives NaN where it fails.
struct Solver : SystemOf<Slot> {
  static constexpr std::size_t stages = 6;
  static constexpr std::size_t most_tries = 100'000;
  static constexpr std::size_t work_slots(std::size_t variables) { return 2 + stages * variables; }

  std::vector<Instruction> code;  ///< From `stage` to `rates`.
  std::vector<Slot> results;
};

struct Program {
  struct Number {
    Slot slot;
    double value;
  };

  /// The inputs are the first slots. The code changes neither them nor the numbers.
  std::vector<Number> numbers;
  std::vector<Instruction> code;
  std::vector<Solver> solvers;
  std::vector<Slot> outputs;
  std::vector<bool> reads;  ///< For each input, whether anything does.
  Slot first_work_slot = 0;
  std::size_t slots = 0;
  Slot seed = 0;  ///< This input and the next are the lower and the upper 32 bits of the draws' seed.
};

/// The lanes of a slot. So many keep the usual neuron's slots in the first-level cache.
inline constexpr std::size_t column_lanes = 64;

/// Runs the first `lanes`, rounded up to whole vectors, of slots that are aligned columns. The inputs and
/// the numbers must be in place.
void run_columns(const Program& program, double* slots, std::size_t lanes);

/// The same bits for one lane. It puts the numbers in place itself.
void run_lane(const Program& program, std::span<double> slots);

/// The outputs for these inputs.
std::vector<double> evaluate(const Program& program, std::span<const double> inputs);

/// One operation, other than a draw or a solution.
double evaluate(Op op, double a, double b, double c);

}  // namespace spikemux::sim::equations
