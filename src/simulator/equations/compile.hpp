// From a graph to a program.
#pragma once

#include "simulator/equations/graph.hpp"

namespace spikemux::sim::equations {

/// Any nodes may be inputs, and all leaves that the outputs need must be. Output i is in no input's slot,
/// unless it is input i, so the outputs can be copied to the inputs in any order. Throws TooLarge.
Program compile(const Graph& graph, std::span<const Node> inputs, std::span<const Node> outputs);

/// The nodes of Level::parameter that the outputs need, and that are best worked out once.
std::vector<Node> coefficients_of(const Graph& graph, std::span<const Node> outputs);

}  // namespace spikemux::sim::equations
