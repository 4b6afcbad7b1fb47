// Runs a model's statements on the nodes of a graph in place of numbers. It takes both ways of a branch, and
// joins them by selections, so what is left is code without jumps.
#pragma once

#include <functional>
#include <map>

#include "simulator/equations/graph.hpp"
#include "simulator/nestml/syntax.hpp"

namespace spikemux::sim::nestml {

using equations::Graph;
using equations::Level;
using equations::Node;
using equations::one;
using equations::Op;
using equations::zero;

struct Value {
  Node node = zero;
  Type type = {};
};

struct Variable : Value {
  bool may_change = false;
};

using Scope = std::map<std::string, Variable, std::less<>>;

/// One equation of first order.
struct Rate {
  Place place;
  std::string variable;
  Node per_ms;
};

class Interpreter {
 public:
  /// Keeps the first three by reference.
  Interpreter(const Definition& model, Graph& graph, Findings& findings, double step_ms);

  Findings& findings() const { return findings_; }

  /// What is special to a neuron or a synapse. It is asked first about a call.
  std::function<std::optional<Value>(const Expression& call)> own_call;
  /// The global variable to which an assignment to this inline goes.
  std::function<std::string(const Declaration& inline_expression, Place)> alias_of;
  Scope globals;

  /// Refuses a name that is taken.
  void declare(const Declaration& declaration, Node node, bool may_change);
  /// The value after its `=`.
  Node initial_value(const Declaration& declaration);
  /// Declares the parameters, internals and state as numbers. Parameters have their defaults, unless given.
  void declare_numbers(const std::map<std::string, double, std::less<>>& given = {});
  /// Of a variable that declare_numbers() has declared.
  double number_of(const Declaration& declaration) const;

  Value value_of(const Expression& expression);
  Value value_of_inline(const Declaration& declaration);
  /// Of a kernel that is a function of t.
  Node value_of_kernel(const Equation& kernel);
  /// For a place that drops the unit. As plain(), but it objects where that would refuse.
  Node without_unit(const Value& value, Place place);
  Node converted(const Value& value, const Type& type, Place place);
  Node truth_of(const Expression& expression);
  /// An equation of higher order gives several.
  std::vector<Rate> rates_of(const Equation& equation);

  void run(const Block& block);
  void run_where(Node condition, const Block& then, const Block& otherwise = {});
  /// 1 in the lanes that reach the statement that is running.
  Node active() const { return active_; }
  bool is_in_function() const { return function_ != nullptr; }
  /// Refuses a model that takes too long to work out.
  void charge(std::size_t work, Place place);

 private:
  class Nested;

  void run(const Statement& statement);
  void assign(const Statement& statement);
  void join(Scope& scope, Scope& then, Node condition);
  Value value_of_name(const Expression& name);
  Value value_of_lone_unit(const Expression& name, const Unit& unit);
  Value remainder(Value a, Value b, Place place);
  Value value_of_operation(const Expression& operation);
  Value arithmetic(const Expression& operation, const Value& a, const Value& b);
  Value value_of_call(const Expression& call);
  Value call_function(const Function& function, const Expression& call);
  Value call_predefined(const Expression& call);
  /// Gives both one type.
  Type unify(Value& a, Value& b, Place place);
  Node plain(const Value& value, Place place) { return converted(value, {}, place); }
  Node truncated(Node node);

  Graph& graph_;
  const Definition& model_;
  Findings& findings_;
  double step_ms_;
  std::map<std::string_view, const Declaration*> inlines_;
  std::map<std::string_view, const Function*> functions_;
  Scope locals_;
  const Function* function_ = nullptr;
  bool is_in_equation_ = false;
  Node active_ = one;
  std::size_t depth_ = 0;
  std::size_t work_ = 0;
};

/// Refuses another number of arguments.
void require_arguments(const Expression& call, std::size_t count);

}  // namespace spikemux::sim::nestml
