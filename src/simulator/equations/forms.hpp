// Recognizes the forms of a term that can be solved exactly.
#pragma once

#include "simulator/equations/graph.hpp"

namespace spikemux::sim::equations {

/// rest + the sum of factor times unknown. Neither the rest nor a factor depends on an unknown.
struct Affine {
  Node factor_of(Node unknown) const { return factors.contains(unknown) ? factors.at(unknown) : zero; }

  std::map<Node, Node> factors;  ///< By unknown. None is 0.
  Node rest = zero;
};

std::optional<Affine> as_affine(Graph& graph, Node root, std::span<const Node> unknowns);

/// The sum of c t^k exp(r t). For each rate r, it has the c of k = 0, 1, ...
using ExponentialSum = std::map<Node, std::vector<Node>>;

/// Also empty if that would take more than a few terms.
std::optional<ExponentialSum> as_exponential_sum(Graph& graph, Node root, Node time);

}  // namespace spikemux::sim::equations
