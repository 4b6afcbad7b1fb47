// Equations as a graph of operations, in which equal terms are one node and constants are worked out.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <stdexcept>
#include <tuple>

#include "simulator/equations/program.hpp"

namespace spikemux::sim::equations {

/// A node comes after its operands. Node 0 is the number 0, and node 1 the number 1.
using Node = std::uint32_t;
inline constexpr Node zero = 0, one = 1;

/// How often a value changes: never, with the parameters, with the state, or within a solver.
enum class Level : std::uint8_t { constant, parameter, state, stage };

struct Term {
  Op op = Op::number;
  Level level = Level::constant;
  int sign = 0;  ///< 1 or -1 if it is known to be above or below 0.
  std::array<Node, 3> operands = {};
  double value = 0;  ///< A number, or the position of a system or of one of its results.
};

using System = SystemOf<Node>;
using Substitution = std::map<Node, Node>;

/// The equations need more nodes or slots than there may be.
struct TooLarge : std::runtime_error {
  TooLarge() : std::runtime_error("the model is too large") {}
};

class Graph {
 public:
  static constexpr std::size_t most_nodes = 30'000;

  Graph();

  const Term& operator[](Node node) const { return terms_[node]; }
  std::size_t size() const { return terms_.size(); }
  std::optional<double> constant(Node node) const;
  const System& system_of(Node solve) const {
    return systems_[static_cast<std::size_t>(terms_[solve].value)];
  }

  Node number(double value);
  /// A new unknown.
  Node leaf(Level level, int sign = 0);
  Node apply(Op op, Node a, Node b = zero, Node c = zero);
  /// The variables after the step.
  std::vector<Node> solve(System system);

  Node add(Node a, Node b) { return apply(Op::add, a, b); }
  Node subtract(Node a, Node b) { return apply(Op::subtract, a, b); }
  Node multiply(Node a, Node b) { return apply(Op::multiply, a, b); }
  Node divide(Node a, Node b) { return apply(Op::divide, a, b); }
  Node select(Node condition, Node then, Node otherwise) {
    return apply(Op::select, condition, then, otherwise);
  }

  /// All that the node reads directly.
  std::vector<Node> operands(Node node) const;
  /// Ascending: the roots and all that they read, but nothing beyond the nodes of `ends`.
  std::vector<Node> reached(std::span<const Node> roots, std::span<const Node> ends = {}) const;
  bool depends_on(Node root, std::span<const Node> nodes) const;
  /// The roots, which must not depend on a solution, with some nodes replaced.
  std::vector<Node> substitute(std::span<const Node> roots, Substitution replaced);

 private:
  Node append(const Term& term);
  Node shared(const Term& term);
  std::optional<Node> simplified(Op op, Node a, Node b, Node c);
  Node whole_power(Node base, int exponent);

  std::vector<Term> terms_;
  std::map<std::tuple<Op, std::array<Node, 3>, std::uint64_t>, Node> known_;
  std::vector<System> systems_;
};

}  // namespace spikemux::sim::equations
