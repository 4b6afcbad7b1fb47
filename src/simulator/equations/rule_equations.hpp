// The two handlers of a learning rule that a user has defined.
#pragma once

#include <initializer_list>

#include "simulator/equations/program.hpp"
#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

/// Each program takes a Learned's two values and then the traces that its handler sees, in their order. It
/// gives the new Learned. For short-term plasticity, at_source_spike takes a SourceTrace's three values and
/// the steps of the last spike and of this one. It gives the new values and the release.
struct RuleEquations {
  equations::Program at_target_spike;
  equations::Program at_source_spike;
  /// Where they hold a learned weight, by bounds of all known forms. CompiledRule::range may be wider.
  WeightRange held = {};
};

/// Runs one of them for `size` synapses. The arrays may be read and written up to the next multiple of 8.
void run_handler(const equations::Program& handler, double* weights, double* owns,
                 std::initializer_list<const double*> traces, std::size_t size);

}  // namespace spikemux::sim
