// One step of a NESTML neuron, in the order of NESTML's own code: the update block, onReceive, the
// convolutions, and onCondition.
#pragma once

#include "simulator/nestml/dynamics.hpp"

namespace spikemux::sim::nestml {

class NeuronStep {
 public:
  /// The interpreter has the parameters, and the state as leaves. Afterwards its globals have the state at
  /// the step's end. The errors are a solver's bounds.
  NeuronStep(const Definition& model, Graph& graph, Interpreter& interpreter, double step_ms,
             Node absolute_error, Node relative_error);
  NeuronStep(const NeuronStep&) = delete;
  NeuronStep& operator=(const NeuronStep&) = delete;

  const Dynamics& dynamics() const { return dynamics_.value(); }
  /// The leaves of NeuronEquations::Input.
  const std::vector<Node>& inputs() const { return inputs_; }
  /// One for each receptor_type.
  const std::vector<std::string>& receptors() const { return receptors_; }
  /// The variables at the step's start.
  const Scope& before() const { return before_; }
  Node spikes() const;
  /// The variables that an onReceive clips, and where.
  const std::map<std::string, Place>& clipped() const { return clipped_; }
  /// If it draws random numbers, the leaves that shift them: see uniform().
  struct Shifts {
    Node parameter, to_place;
  };
  std::optional<Shifts> shifts() const { return shifts_; }

 private:
  enum class Phase { update, receive, condition, over };
  struct Signs {
    Node positive = zero;  ///< The sums of a port's weights, as it sees them.
    Node negative = zero;
  };

  void declare_ports();
  Signs signs_of(const InputPort& port, Signs sums, bool has_partner) const;
  void receive(const Handler& handler);
  void receive_each(const Handler& handler, Node sum, int sign);
  void watch_bound(const std::string& name, Place place, Node before, Node clipped, Node change);
  std::optional<Value> call(const Expression& call);
  Value draw(const Expression& call);
  Node uniform();
  std::string alias_of(const Declaration& inline_expression, Place place) const;

  const Definition& model_;
  Graph& graph_;
  Interpreter& interpreter_;
  std::vector<Node> inputs_;
  std::vector<std::string> receptors_;
  PortSums sums_;
  std::map<std::string, Signs, std::less<>> signs_;
  std::optional<Dynamics> dynamics_;
  Dynamics::Control control_;
  Scope before_;
  Phase phase_ = Phase::update;
  std::optional<std::pair<std::string, Node>> arriving_;  ///< The port and the weight of get_weight().
  std::map<std::string, Place> clipped_;
  Node is_undecided_ = zero;  ///< Whether the step's single spikes would tell more than their sums.
  std::size_t draws_ = 0;
  std::optional<Shifts> shifts_;
};

}  // namespace spikemux::sim::nestml
