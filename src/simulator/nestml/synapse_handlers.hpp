// What a NESTML synapse does at a spike of either side, before anything is said about where its state is
// kept.
#pragma once

#include "simulator/nestml/interpreter.hpp"
#include "simulator/nestml/synapse.hpp"

namespace spikemux::sim::nestml {

struct SynapseVariable {
  bool is_constant() const {
    return decay == zero && drive == zero && at_source == leaf && at_target == leaf && at_modulator == leaf;
  }

  Place place;
  std::string name;
  Node leaf = zero;
  Node initial = zero;
  // Between spikes, it changes by drive - decay * leaf in each ms.
  Node decay = zero;
  Node drive = zero;
  // After each handler.
  Node at_source = zero;
  Node at_target = zero;
  Node at_modulator = zero;
  /// The update block assigns it. NESTML then keeps it in the synapse, even if only the target changes it.
  bool is_set_in_update = false;
};

struct Invariant {
  Place place;
  std::string name;
  Node holds;
};

/// How the weight changes between spikes.
struct Drift {
  Place place;
  Node node = zero;  ///< Its rate, or else the weight after `elapsed` ms.
  std::optional<Node> elapsed = {};
};

struct SynapseHandlers {
  bool is_clock(const SynapseVariable& variable) const {
    return variable.at_source == time && variable.decay == zero && variable.drive == zero;
  }

  /// The graph with numbers in place of the parameters. Refuses values that break a condition.
  class WithNumbers;

  Graph graph;
  Findings findings;
  bool target_has_priority = false;
  SynapseDescription description;     ///< Without the rule.
  Place place, at_source, at_target;  ///< Of the model and its handlers.
  std::vector<RuleDefinition::Parameter> parameters;
  std::vector<Node> parameter_leaves;
  std::vector<Invariant> invariants;
  std::vector<SynapseVariable> variables;  ///< The weight first.
  std::optional<Drift> drift;
  Node emitted = zero;
  Node time = zero;  ///< The leaf for t, which only a synapse with one port may read.
};

class SynapseHandlers::WithNumbers {
 public:
  WithNumbers(const SynapseHandlers& all, std::span<const double> values);

  std::vector<Node> put(std::span<const Node> nodes) { return graph.substitute(nodes, numbers_); }
  /// Of a node that depends only on parameters.
  double number(Node node) { return graph.constant(put({&node, 1})[0]).value(); }

  Graph graph;

 private:
  equations::Substitution numbers_;
};

/// The variable after so many ms without a spike.
Node relaxed(Graph& graph, const SynapseVariable& variable, Node value, Node elapsed);

/// Null unless a handler passes on spikes with a weight.
const Handler* source_handler(const Definition& model);

SynapseHandlers work_out_handlers(const Definition& model, double step_ms);

}  // namespace spikemux::sim::nestml
