// Finds the numbers at which a rule holds its weight, in the forms that the manual lists.
#pragma once

#include <set>

#include "simulator/nestml/interpreter.hpp"
#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim::nestml {

/// The terms among which selections and bounds choose a value.
struct Outcomes {
  std::set<Node> terms;
  std::set<Node> bounds;      ///< The numbers in min() and max().
  std::set<Node> selections;  ///< Those that are no bounds.
  bool has_floor = false, has_ceiling = false;
};

/// Whether a condition behind `not` can make a bound.
enum class Negations : bool { ignored, read };

/// The graph has numbers in place of the parameters.
Outcomes outcomes_of(Graph& graph, Node root, Negations negations = Negations::read);

/// Whether the new weight `root` may be held at a number that is no end of `range`, in a form that is not
/// listed.
bool hides_bound(Graph& graph, Node root, Node weight, WeightRange range);

}  // namespace spikemux::sim::nestml
