// What a NESTML synapse does at a spike of either side, before anything is said about where its state is
// kept.
#pragma once

#include "simulator/nestml/interpreter.hpp"
#include "simulator/nestml/synapse.hpp"

namespace spikemux::sim::nestml {

struct SynapseVariable {
  bool is_constant() const { return decay == zero && at_source == leaf && at_target == leaf; }

  Place place;
  std::string name;
  Node leaf = zero;
  Node initial = zero;
  Node decay = zero;  ///< Per ms, between spikes.
  // After each handler.
  Node at_source = zero;
  Node at_target = zero;
};

struct Invariant {
  Place place;
  std::string name;
  Node holds;
};

struct SynapseHandlers {
  Graph graph;
  SynapseDescription description;     ///< Without the rule.
  Place place, at_source, at_target;  ///< Of the model and its handlers.
  std::vector<RuleDefinition::Parameter> parameters;
  std::vector<Node> parameter_leaves;
  std::vector<Invariant> invariants;
  std::vector<SynapseVariable> variables;  ///< The weight first.
};

/// Null unless a handler passes on spikes with a weight.
const Handler* source_handler(const Definition& model);

SynapseHandlers work_out_handlers(const Definition& model, double step_ms);

}  // namespace spikemux::sim::nestml
