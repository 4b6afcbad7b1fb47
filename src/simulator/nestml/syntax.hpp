// A NESTML model as it was written, before any name is looked up.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulator/nestml/refusal.hpp"
#include "simulator/nestml/units.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim::nestml {

/// Of blocks, brackets and operators, in a text and in what its functions and inlines make of it.
inline constexpr std::size_t deepest_nesting = 200;

struct Type {
  enum class Kind { real, integer, boolean };

  Kind kind = Kind::real;
  Unit unit = {};
};

struct Expression {
  enum class Kind { number, name, call, operation };

  /// Whether it has a part of that kind and name, or is one.
  bool has(Kind wanted, std::string_view wanted_name) const;

  Kind kind = Kind::number;
  Place place = {};
  std::string name = {};  ///< Or the operator: "?" has three operands, "not" one, and "-" one or two.
  std::vector<Expression> operands = {};
  double value = 0;  ///< Of a number, as is the type.
  Type type = {};
  std::size_t depth = 1;
  bool is_chain = false;  ///< The second comparison of a < b < c.
};

struct Declaration {
  Place place = {};
  std::string name = {};
  Type type = {};
  std::string type_text = {};
  std::optional<Expression> value = {};
  std::optional<Expression> invariant = {};
  bool is_recordable = false;
  bool is_weight = false;  ///< By @nest::weight.
  bool is_delay = false;   ///< By @nest::delay.
};

struct Statement {
  enum class Kind { assignment, declaration, call, branch, result };

  bool has(Expression::Kind wanted, std::string_view name) const;

  Kind kind = Kind::call;
  Declaration target = {};
  Expression expression = {};  ///< The value, the call or the condition.
  std::vector<Statement> then = {};
  std::vector<Statement> otherwise = {};
};

using Block = std::vector<Statement>;

/// A differential equation has primes in its name. A kernel that is a function of t has none.
struct Equation {
  std::string_view variable() const { return std::string_view(name).substr(0, name.find('\'')); }

  Place place;
  std::string name;
  Expression value;
};

struct InputPort {
  enum class Takes { spikes, excitatory, inhibitory, current };

  Place place;
  std::string name;
  Takes takes = Takes::spikes;
  std::optional<Unit> unit = {};
};

struct Function {
  Declaration result;  ///< With the function's name.
  std::vector<Declaration> parameters = {};
  Block body = {};
};

/// onReceive, whose trigger is a port's name, or onCondition.
struct Handler {
  Expression trigger;
  double priority = 0;
  Block body = {};
};

struct Definition {
  Place place;
  std::string name;
  Digest digest = 0;  ///< Of its tokens and blocks, so not of comments or spacing.
  std::vector<Declaration> state, parameters, internals, inlines;
  std::vector<Equation> equations;
  std::vector<std::vector<Equation>> kernels;
  std::vector<InputPort> ports;
  std::vector<Function> functions;
  Block update;
  std::vector<Handler> on_receive, on_condition;      ///< The highest priority first.
  std::set<std::string, std::less<>> declared_units;  ///< Those that its blocks of variables name.
  Findings findings;                                  ///< So far.
};

/// The model of that name, or without a name the only one. Throws Refusal.
Definition parse(std::string_view text, std::string_view name = {});
/// In its functions, what follows an `if` that returns becomes its `else`. Both ways to write that then give
/// one graph.
Definition with_nested_returns(Definition model);
/// Of all models in the text.
std::vector<std::string> model_names(std::string_view text);

/// What NEST calls a variable: g__d for g', and g__DOLLAR for g$.
std::string public_name(std::string_view name);

}  // namespace spikemux::sim::nestml
