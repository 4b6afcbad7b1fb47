#include "simulator/nestml/interpreter.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace spikemux::sim::nestml {
namespace {

using Kind = Type::Kind;

constexpr std::size_t most_work = 2'000'000;

// A function's locals that no text can name.
constexpr const char* result_name = " result";
constexpr const char* has_result_name = " has result";

struct Comparison {
  std::string_view symbol;
  Op op;
  bool swaps;
};
constexpr Comparison comparisons[] = {{"<", Op::less, false},    {"<=", Op::less_or_equal, false},
                                      {">", Op::less, true},     {">=", Op::less_or_equal, true},
                                      {"==", Op::equal, false},  {"!=", Op::unequal, false},
                                      {"<>", Op::unequal, false}};

/// Up to NESTML 8, any unit may stand alone. But a lone GL, cm or Cm is rather a mistyped variable.
constexpr std::string_view usual_units[] = {"s",   "ms",   "us",   "Hz",   "kHz", "mV",   "uV",   "pA",  "nA",
                                            "uA",  "mA",   "pS",   "nS",   "uS",  "mS",   "pF",   "nF",  "uF",
                                            "Ohm", "kOhm", "MOhm", "GOhm", "mol", "mmol", "umol", "nmol"};

bool are_whole(const Value& a, const Value& b) {
  return a.type.kind != Kind::real && b.type.kind != Kind::real;
}

}  // namespace

class Interpreter::Nested {
 public:
  Nested(Interpreter& interpreter, Place place) : depth_(interpreter.depth_) {
    interpreter.charge(1, place);
    if (++depth_ > 2 * deepest_nesting)
      refuse(place, "this is nested too deeply; an inline or a function must not use itself");
  }
  Nested(const Nested&) = delete;
  Nested& operator=(const Nested&) = delete;
  ~Nested() { --depth_; }

 private:
  std::size_t& depth_;
};

void require_arguments(const Expression& call, std::size_t count) {
  if (call.operands.size() != count)
    refuse(call.place, "{}() takes {} argument{}", call.name, count, count == 1 ? "" : "s");
}

Interpreter::Interpreter(const Definition& model, Graph& graph, Findings& findings, double step_ms)
    : graph_(graph), model_(model), findings_(findings), step_ms_(step_ms) {
  for (const Declaration& each : model.inlines) {
    if (!inlines_.emplace(each.name, &each).second) refuse(each.place, "'{}' is declared twice", each.name);
  }
  for (const Function& each : model.functions) {
    if (!functions_.emplace(each.result.name, &each).second)
      refuse(each.result.place, "'{}' is declared twice", each.result.name);
  }
}

void Interpreter::charge(std::size_t work, Place place) {
  work_ += work;
  if (work_ > most_work) refuse(place, "the model is too large, with its functions and inlines written out");
}

void Interpreter::declare(const Declaration& declaration, Node node, bool may_change) {
  if (inlines_.contains(declaration.name) || declaration.name == "t" ||
      !globals.emplace(declaration.name, Variable{{node, declaration.type}, may_change}).second)
    refuse(declaration.place, "the name '{}' is taken", declaration.name);
}

Node Interpreter::initial_value(const Declaration& declaration) {
  if (!declaration.value) return zero;
  return converted(value_of(*declaration.value), declaration.type, declaration.value->place);
}

void Interpreter::declare_numbers(const std::map<std::string, double, std::less<>>& given) {
  for (const auto* block : {&model_.parameters, &model_.internals, &model_.state}) {
    for (const Declaration& each : *block) {
      const auto found = given.find(each.name);
      declare(each, found == given.end() ? initial_value(each) : graph_.number(found->second),
              block == &model_.state);
    }
  }
}

double Interpreter::number_of(const Declaration& declaration) const {
  const double value = graph_.constant(globals.at(declaration.name).node).value();
  if (std::isnan(value)) refuse(declaration.place, "the value of '{}' is not a number", declaration.name);
  return value;
}

Node Interpreter::truncated(Node node) {
  const Node size = graph_.apply(Op::floor, graph_.apply(Op::abs, node));
  return graph_.select(graph_.apply(Op::less, node, zero), graph_.subtract(zero, size), size);
}

// Where only one side has a dimension, NESTML takes the number as it stands, and its own models rely on that.
Node Interpreter::converted(const Value& value, const Type& type, Place place) {
  const Unit& from = value.type.unit;
  Node node = value.node;
  if (from.has_dimension() && type.unit.has_dimension()) {
    const std::optional<double> factor = from.factor_to(type.unit);
    if (!factor) refuse(place, "the units here have different dimensions");
    if (is_in_equation_ && *factor != 1 && node != zero) {
      refuse(place,
             "the units here differ by a factor of {}, which NESTML would drop in an equation; convert them "
             "in an internal",
             *factor);
    }
    node = graph_.multiply(graph_.number(*factor), node);
  } else if ((from.is_foreign() || type.unit.is_foreign()) && node != zero) {
    refuse(place, "a plain number meets a unit here that NESTML may rescale; use ms, mV, pA, nS, pF or GOhm");
  } else if (node != zero && (from.has_dimension() || type.unit.has_dimension()) &&
             (from.has_dimension() ? from : type.unit).rescaling != 0) {
    findings_.object(
        place,
        "a plain number meets a unit here that NESTML rescales; use ms, mV, pA, nS, pF or GOhm, and "
        "multiply a port by s");
  } else if (node != zero && !from.has_dimension() && from.decades != 0 && from != type.unit) {
    if (from.decades == from.rescaling) {  // as in ms / s
      node = graph_.multiply(graph_.number(from.factor_to({}).value()), node);
      findings_.note_misread();
    } else {
      findings_.object(place,
                       "the units here cancel but for a factor of 1e{}, which NESTML would drop; divide each "
                       "quantity by its own unit",
                       from.decades);
    }
  }
  if (type.kind == Kind::boolean && value.type.kind != Kind::boolean)
    return graph_.apply(Op::unequal, node, zero);
  return type.kind == Kind::integer && value.type.kind == Kind::real ? truncated(node) : node;
}

Type Interpreter::unify(Value& a, Value& b, Place place) {
  Type type = {a.type.kind == b.type.kind ? a.type.kind : are_whole(a, b) ? Kind::integer : Kind::real};
  if (a.type.unit == b.type.unit) return {type.kind, a.type.unit};
  type.unit = a.type.unit.has_dimension() ? a.type.unit : b.type.unit.has_dimension() ? b.type.unit : Unit();
  a.node = converted(a, type, place);
  b.node = converted(b, type, place);
  return type;
}

Node Interpreter::truth_of(const Expression& expression) {
  const Value value = value_of(expression);
  return value.type.kind == Kind::boolean ? value.node : graph_.apply(Op::unequal, value.node, zero);
}

Value Interpreter::value_of(const Expression& expression) {
  const Nested nested(*this, expression.place);
  switch (expression.kind) {
    case Expression::Kind::number:
      return {graph_.number(expression.value), expression.type};
    case Expression::Kind::name:
      return value_of_name(expression);
    case Expression::Kind::call:
      return value_of_call(expression);
    default:
      return value_of_operation(expression);
  }
}

Value Interpreter::value_of_inline(const Declaration& declaration) {
  Scope outer = std::exchange(locals_, {});
  const Node node = initial_value(declaration);
  locals_ = std::move(outer);
  return {node, declaration.type};
}

Node Interpreter::value_of_kernel(const Equation& kernel) {
  is_in_equation_ = true;
  const Value value = value_of(kernel.value);
  is_in_equation_ = false;
  return without_unit(value, kernel.place);
}

Node Interpreter::without_unit(const Value& value, Place place) {
  Node node = value.node;
  findings_.attempt([&] { node = plain(value, place); });
  return node;
}

Value Interpreter::value_of_name(const Expression& name) {
  for (const Scope* scope : {&locals_, &globals}) {
    if (const auto found = scope->find(name.name); found != scope->end()) return found->second;
  }
  if (const auto found = inlines_.find(name.name); found != inlines_.end())
    return value_of_inline(*found->second);
  if (name.name == "e") return {graph_.number(std::numbers::e)};
  if (name.name == "pi") return {graph_.number(std::numbers::pi)};
  if (std::ranges::count(model_.ports, name.name, &InputPort::name) > 0)
    refuse(name.place, "the port '{}' cannot be read here", name.name);
  if (name.name == "t") refuse(name.place, "the time 't' cannot be read here");
  if (const std::optional<Unit> unit = Unit::named(name.name);
      unit && (name.name.size() > 1 || name.name == "s"))
    return value_of_lone_unit(name, *unit);
  refuse(name.place, "'{}' is not declared, or not yet", name.name);
}

Value Interpreter::value_of_lone_unit(const Expression& name, const Unit& unit) {
  if (std::ranges::count(usual_units, name.name) == 0 && !model_.declared_units.contains(name.name))
    findings_.object(name.place, "'{0}' is not declared, or not yet; for the unit, write 1 {0}", name.name);
  return {one, {Kind::real, unit}};
}

Value Interpreter::value_of_operation(const Expression& operation) {
  const std::string& symbol = operation.name;
  const std::vector<Expression>& operands = operation.operands;
  constexpr Type boolean = {Kind::boolean};
  if (symbol == "not") return {graph_.subtract(one, truth_of(operands[0])), boolean};
  if (symbol == "and" || symbol == "or") {
    const Node first = truth_of(operands[0]);
    return {graph_.apply(symbol == "and" ? Op::multiply : Op::max, first, truth_of(operands[1])), boolean};
  }
  if (symbol == "?") {
    const Node condition = truth_of(operands[0]);
    Value then = value_of(operands[1]), otherwise = value_of(operands[2]);
    const Type type = unify(then, otherwise, operation.place);
    return {graph_.select(condition, then.node, otherwise.node), type};
  }
  Value a = value_of(operands[0]);
  if (operands.size() == 1) return {graph_.apply(Op::negate, a.node), a.type};
  Value b = value_of(operands[1]);
  if (symbol == "+" || symbol == "-") {
    Type type = unify(a, b, operation.place);
    if (type.kind == Kind::boolean) type.kind = Kind::integer;
    return {graph_.apply(symbol == "+" ? Op::add : Op::subtract, a.node, b.node), type};
  }
  const auto* comparison = std::ranges::find(comparisons, symbol, &Comparison::symbol);
  if (comparison == std::end(comparisons)) return arithmetic(operation, a, b);
  if (operation.is_chain)
    findings_.object(operation.place, "a chain of comparisons is not supported; write a < b and b < c");
  unify(a, b, operation.place);
  if (comparison->swaps) std::swap(a, b);
  return {graph_.apply(comparison->op, a.node, b.node), boolean};
}

Value Interpreter::arithmetic(const Expression& operation, const Value& a, const Value& b) {
  const std::string& symbol = operation.name;
  const Kind kind = are_whole(a, b) ? Kind::integer : Kind::real;
  if (symbol == "*") return {graph_.multiply(a.node, b.node), {kind, a.type.unit.times(b.type.unit)}};
  if (symbol == "**" || symbol == "pow") {
    const Node exponent = plain(b, operation.place);
    if (graph_.constant(a.node) == std::numbers::e) return {graph_.apply(Op::exp, exponent)};
    const std::optional<double> known = graph_.constant(exponent);
    const bool has_unit = known && std::isfinite(*known);
    return {graph_.apply(Op::power, has_unit ? a.node : plain(a, operation.place), exponent),
            {Kind::real, has_unit ? a.type.unit.to_the(*known) : Unit()}};
  }
  if (symbol == "%") return remainder(a, b, operation.place);
  const Node quotient = graph_.divide(a.node, b.node);
  // NESTML's code divides two integers as C++ does, unless the divisor is written as a number. But equations
  // pass through its algebra, where a quotient keeps its fraction.
  const bool is_algebra = is_in_equation_ && !is_in_function() && symbol == "/";
  if (kind == Kind::integer && !is_algebra && operation.operands[1].kind != Expression::Kind::number)
    return {truncated(quotient), {kind}};
  if (symbol == "//") refuse(operation.place, "'//' is supported only between two integer variables");
  return {quotient, {Kind::real, a.type.unit.over(b.type.unit)}};
}

Value Interpreter::remainder(Value a, Value b, Place place) {
  if (!a.type.unit.has_dimension() && a.type.unit != b.type.unit) a = {plain(a, place), {a.type.kind}};
  const Node as_written = b.node;
  findings_.attempt([&] { b.node = converted(b, {Kind::real, a.type.unit}, place); });
  findings_.note_misread(b.node != as_written);
  const Node quotient = graph_.divide(a.node, b.node);
  return {graph_.subtract(a.node, graph_.multiply(b.node, truncated(quotient))), a.type};
}

Value Interpreter::value_of_call(const Expression& call) {
  if (const auto found = functions_.find(call.name); found != functions_.end())
    return call_function(*found->second, call);
  if (const std::optional<Value> value = own_call ? own_call(call) : std::nullopt) return *value;
  return call_predefined(call);
}

Value Interpreter::call_function(const Function& function, const Expression& call) {
  require_arguments(call, function.parameters.size());
  Scope scope = {{result_name, {}}, {has_result_name, {}}};
  for (std::size_t i = 0; i < call.operands.size(); ++i) {
    const Declaration& parameter = function.parameters[i];
    const Node node = converted(value_of(call.operands[i]), parameter.type, call.operands[i].place);
    scope[parameter.name] = {{node, parameter.type}, true};
  }
  std::swap(scope, locals_);
  const Function* outer = std::exchange(function_, &function);
  run(function.body);
  function_ = outer;
  std::swap(scope, locals_);
  if (scope.at(has_result_name).node != one)
    refuse(function.result.place, "'{}' may end without a return", function.result.name);
  return {scope.at(result_name).node, function.result.type};
}

std::vector<Rate> Interpreter::rates_of(const Equation& equation) {
  std::vector<Rate> rates;
  is_in_equation_ = true;
  for (std::string name(equation.variable()); name != equation.name; name += '\'') {
    const auto variable = globals.find(name);
    if (variable == globals.end() || !variable->second.may_change)
      refuse(equation.place, "'{}' needs a value in the state block", name);
    const bool is_highest = name.size() + 1 == equation.name.size();
    const Value rate = value_of(is_highest ? equation.value
                                           : Expression{Expression::Kind::name, equation.place, name + '\''});
    // NESTML only warns of another dimension, and then takes the number to be per ms.
    const Type per_ms = {Kind::real, variable->second.type.unit.over(milliseconds)};
    const bool fits = rate.type.unit.factor_to(per_ms.unit).has_value();
    rates.push_back({equation.place, name,
                     fits ? converted(rate, per_ms, equation.place) : without_unit(rate, equation.place)});
  }
  is_in_equation_ = false;
  return rates;
}

void Interpreter::run(const Block& block) {
  std::vector<std::string_view> declared;
  for (const Statement& statement : block) {
    run(statement);
    if (statement.kind == Statement::Kind::declaration) declared.push_back(statement.target.name);
  }
  for (const std::string_view name : declared) locals_.erase(locals_.find(name));
}

/// `scope` gets its first entries back, since a caller may hold one while a function branches.
void Interpreter::join(Scope& scope, Scope& then, Node condition) {
  for (auto& [name, variable] : then)
    variable.node = graph_.select(condition, variable.node, scope.at(name).node);
  std::swap(scope, then);
}

void Interpreter::run_where(Node condition, const Block& then, const Block& otherwise) {
  const Node outer = active_;
  Scope other_globals = globals, other_locals = locals_;
  active_ = graph_.multiply(outer, condition);
  run(then);
  std::swap(globals, other_globals);
  std::swap(locals_, other_locals);
  active_ = graph_.multiply(outer, graph_.subtract(one, condition));
  run(otherwise);
  active_ = outer;
  join(globals, other_globals, condition);
  join(locals_, other_locals, condition);
}

void Interpreter::assign(const Statement& statement) {
  const Place place = statement.target.place;
  std::string name = statement.target.name;
  const Value value = value_of(statement.expression);
  const bool is_local = locals_.contains(name);
  std::optional<Type> type;
  if (const auto found = inlines_.find(name); !is_local && found != inlines_.end() && alias_of) {
    name = alias_of(*found->second, place);
    type = found->second->type;
  }
  Scope& scope = is_local ? locals_ : globals;
  const auto found = scope.find(name);
  if (found == scope.end() || !found->second.may_change)
    refuse(place, "'{}' is no variable of the state", name);
  if (!is_local && is_in_function()) refuse(place, "a function cannot change the state");
  found->second.node = converted(value, type.value_or(found->second.type), statement.expression.place);
}

void Interpreter::run(const Statement& statement) {
  const Declaration& target = statement.target;
  const Nested nested(*this, statement.expression.place);
  switch (statement.kind) {
    case Statement::Kind::assignment:
      return assign(statement);
    case Statement::Kind::declaration:
      if (!locals_.emplace(target.name, Variable{{initial_value(target), target.type}, true}).second)
        refuse(target.place, "'{}' is declared twice", target.name);
      return;
    case Statement::Kind::call:
      value_of(statement.expression);
      return;
    case Statement::Kind::branch:
      charge(globals.size() + locals_.size(), statement.expression.place);
      return run_where(truth_of(statement.expression), statement.then, statement.otherwise);
    case Statement::Kind::result: {
      if (!is_in_function()) refuse(target.place, "'return' stands outside a function");
      const Node node = converted(value_of(statement.expression), function_->result.type, target.place);
      Node& result = locals_.at(result_name).node;
      result = graph_.select(std::exchange(locals_.at(has_result_name).node, one), result, node);
    }
  }
}

}  // namespace spikemux::sim::nestml
