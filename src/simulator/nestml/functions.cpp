// NESTML's predefined functions, in terms of the few operations whose bits are the same on every processor.
#include <algorithm>
#include <numbers>

#include "simulator/nestml/interpreter.hpp"
#include "simulator/numerics/durations.hpp"

namespace spikemux::sim::nestml {
namespace {

Node sine(Graph& graph, Node x, double turns, Op op = Op::held_sin_turns) {
  return graph.apply(op, graph.add(graph.divide(x, graph.number(2 * std::numbers::pi)), graph.number(turns)));
}

Node ceiling(Graph& graph, Node x) {
  return graph.subtract(zero, graph.apply(Op::floor, graph.subtract(zero, x)));
}

Node with_sign_of(Graph& graph, Node x, Node size) {
  return graph.select(graph.apply(Op::less, x, zero), graph.subtract(zero, size), size);
}

/// Of a number without a unit.
std::optional<Node> elementary(Graph& graph, std::string_view name, Node x) {
  const Node two = graph.number(2), half = graph.number(0.5);
  if (name == "exp") return graph.apply(Op::exp, x);
  if (name == "expm1") return graph.apply(Op::expm1, x);
  if (name == "ln") return graph.apply(Op::log, x);
  if (name == "log10") return graph.divide(graph.apply(Op::log, x), graph.number(std::numbers::ln10));
  if (name == "sin") return sine(graph, x, 0);
  if (name == "cos") return sine(graph, x, 0.25);
  if (name == "tan") {
    const Node numerator = sine(graph, x, 0, Op::sin_turns);
    return graph.divide(numerator, sine(graph, x, 0.25, Op::sin_turns));
  }
  if (name == "sinh" || name == "cosh") {
    const Op op = name == "sinh" ? Op::expm1 : Op::exp;
    const Node rising = graph.apply(op, x), falling = graph.apply(op, graph.subtract(zero, x));
    return graph.multiply(half, graph.apply(name == "sinh" ? Op::subtract : Op::add, rising, falling));
  }
  if (name == "tanh") {
    const Node minus_two = graph.number(-2);
    const Node fall = graph.apply(Op::expm1, graph.multiply(minus_two, graph.apply(Op::abs, x)));
    const Node sum = graph.add(two, fall);
    return with_sign_of(graph, x, graph.divide(graph.subtract(zero, fall), sum));
  }
  if (name == "floor") return graph.apply(Op::floor, x);
  if (name == "ceil") return ceiling(graph, x);
  if (name == "round")
    return with_sign_of(graph, x, graph.apply(Op::floor, graph.add(graph.apply(Op::abs, x), half)));
  return {};
}

constexpr std::string_view elementary_names[] = {"exp",  "expm1", "ln",   "log10", "sin",  "cos",  "tan",
                                                 "sinh", "cosh",  "tanh", "floor", "ceil", "round"};

}  // namespace

Value Interpreter::call_predefined(const Expression& call) {
  const std::string& name = call.name;
  const auto arguments = [&](std::size_t count) {
    require_arguments(call, count);
    std::vector<Value> values;
    for (const Expression& each : call.operands) values.push_back(value_of(each));
    return values;
  };
  const auto bounded = [&](Op op, Value a, Value b) -> Value {
    const Type type = unify(a, b, call.place);
    return {graph_.apply(op, a.node, b.node), type};
  };
  if (name == "resolution" || name == "timestep") {
    arguments(0);
    return {graph_.number(step_ms_), {Type::Kind::real, milliseconds}};
  }
  if (name == "steps") {  // as in_whole_steps()
    const Node ms = converted(arguments(1)[0], {Type::Kind::real, milliseconds}, call.place);
    const Node half = graph_.number(0.5), step = graph_.number(in_microseconds(step_ms_));
    const Node microseconds =
        graph_.apply(Op::floor, graph_.add(graph_.multiply(graph_.number(1000), ms), half));
    return {ceiling(graph_, graph_.divide(microseconds, step)), {Type::Kind::integer}};
  }
  if (name == "min" || name == "max") {
    const std::vector<Value> values = arguments(2);
    return bounded(name == "min" ? Op::min : Op::max, values[0], values[1]);
  }
  if (name == "clip") {
    const std::vector<Value> values = arguments(3);
    return bounded(Op::min, bounded(Op::max, values[0], values[1]), values[2]);
  }
  if (name == "pow") {
    const std::vector<Value> values = arguments(2);
    return arithmetic(call, values[0], values[1]);
  }
  if (name == "abs") {
    const Value value = arguments(1)[0];
    return {graph_.apply(Op::abs, value.node), value.type};
  }
  findings_.note_misread(name == "sin" || name == "cos");
  if (std::ranges::count(elementary_names, name) > 0)
    return {elementary(graph_, name, plain(arguments(1)[0], call.place)).value()};
  if (globals.contains(name))
    refuse(call.place, "delayed variables, such as {}(...), are not supported", name);
  refuse(call.place, "{}() is not supported here", name);
}

}  // namespace spikemux::sim::nestml
