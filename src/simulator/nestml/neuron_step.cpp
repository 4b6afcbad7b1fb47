#include "simulator/nestml/neuron_step.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "simulator/equations/neuron_equations.hpp"
#include "simulator/numerics/durations.hpp"

namespace spikemux::sim::nestml {
namespace {

using Input = NeuronEquations::Input;
using Takes = InputPort::Takes;

/// A global that no text can name.
constexpr const char* spikes_name = " spikes";

bool has(const Block& block, Expression::Kind kind, std::string_view name) {
  return std::ranges::any_of(block, [&](const Statement& each) { return each.has(kind, name); });
}

}  // namespace

NeuronStep::NeuronStep(const Definition& model, Graph& graph, Interpreter& interpreter, double step_ms,
                       Node absolute_error, Node relative_error)
    : model_(model),
      graph_(graph),
      interpreter_(interpreter),
      control_{zero, zero, absolute_error, relative_error} {
  while (inputs_.size() < Input::first_port) inputs_.push_back(graph.leaf(Level::state));
  declare_ports();
  dynamics_.emplace(model, graph, interpreter, sums_, step_ms);
  before_ = interpreter.globals;

  // As NEST works out the time of a step.
  const Node tick = graph.number(0.001), ticks = graph.number(in_microseconds(step_ms));
  const Node now = graph.multiply(tick, graph.multiply(ticks, inputs_[Input::step_number]));
  control_.start_ms = graph.subtract(now, graph.number(step_ms));
  interpreter.globals.at("t").node = now;
  interpreter.globals[spikes_name] = {{}, true};
  interpreter.own_call = [this](const Expression& each) { return call(each); };
  interpreter.alias_of = [this](const Declaration& each, Place place) { return alias_of(each, place); };

  interpreter.run(model.update);
  phase_ = Phase::receive;
  for (const Handler& handler : model.on_receive) receive(handler);
  dynamics_->advance_convolutions();
  phase_ = Phase::condition;
  for (const Handler& handler : model.on_condition) {
    interpreter.charge(interpreter.globals.size(), handler.trigger.place);
    interpreter.run_where(interpreter.truth_of(handler.trigger), handler.body);
  }
  if (!clipped_.empty()) {  // Only now, so that no statement can overwrite it. It stops the run.
    Node& variable = interpreter.globals.at(clipped_.begin()->first).node;
    variable = graph.select(is_undecided_, graph.number(std::numeric_limits<double>::quiet_NaN()), variable);
  }
  phase_ = Phase::over;
}

Node NeuronStep::spikes() const { return interpreter_.globals.at(spikes_name).node; }

/// As NESTML 8 deals them out. A marked port without a partner gets all weights, and beside other ports their
/// sizes.
NeuronStep::Signs NeuronStep::signs_of(const InputPort& port, Signs sums, bool has_partner) const {
  if (port.takes == Takes::spikes) return sums;
  if (has_partner)
    return {port.takes == Takes::excitatory ? sums.positive : graph_.subtract(zero, sums.negative), zero};
  interpreter_.findings().note_misread();
  return receptors_.size() == 1 ? sums : Signs{graph_.subtract(sums.positive, sums.negative), zero};
}

/// Up to NESTML 8, an excitatory and an inhibitory port share a receptor_type.
void NeuronStep::declare_ports() {
  std::vector<Takes> unpaired;  // by receptor
  std::vector<std::pair<const InputPort*, std::size_t>> receptor_of;
  bool has_current = false;
  for (const InputPort& port : model_.ports) {
    if (port.takes == Takes::current) {
      if (std::exchange(has_current, true)) refuse(port.place, "a second continuous port is not supported");
      const Unit unit = port.unit.value_or(picoamperes);
      if (unit != picoamperes && unit != Unit())
        refuse(port.place, "a continuous port is supported only in pA, or as a real");
      interpreter_.declare({port.place, port.name, {Type::Kind::real, unit}}, inputs_[Input::current], false);
      continue;
    }
    const Takes partner = port.takes == Takes::excitatory ? Takes::inhibitory : Takes::excitatory;
    const std::size_t receptor = port.takes == Takes::spikes
                                     ? unpaired.size()
                                     : std::ranges::find(unpaired, partner) - unpaired.begin();
    if (receptor == most_ports) refuse(port.place, "a neuron may have at most {} ports", most_ports);
    if (receptor < unpaired.size()) {
      unpaired[receptor] = Takes::spikes;
    } else {
      unpaired.push_back(port.takes);
      receptors_.push_back(port.name);
      for (int sign = 0; sign < 2; ++sign) inputs_.push_back(graph_.leaf(Level::state));
    }
    receptor_of.emplace_back(&port, receptor);
  }
  for (const auto& [each, receptor] : receptor_of) {
    const InputPort& port = *each;
    const std::size_t first = Input::first_port + 2 * receptor;
    const Signs signs =
        signs_of(port, {inputs_[first], inputs_[first + 1]}, unpaired[receptor] == Takes::spikes);
    if (!signs_.emplace(port.name, signs).second) refuse(port.place, "the name '{}' is taken", port.name);
    sums_[port.name] = {graph_.add(signs.positive, signs.negative),
                        {Type::Kind::real, port.unit.value_or(Unit())}};
  }
}

void NeuronStep::receive(const Handler& handler) {
  const Expression& port = handler.trigger;
  if (port.kind != Expression::Kind::name || !signs_.contains(port.name))
    refuse(port.place, "onReceive needs the name of a port for spikes");
  const Signs signs = signs_.at(port.name);
  if (!has(handler.body, Expression::Kind::name, port.name))
    refuse(port.place,
           "onReceive is supported only if it uses the weight, since a neuron gets sums of weights");
  interpreter_.charge(interpreter_.globals.size(), port.place);
  if (has(handler.body, Expression::Kind::call, "get_weight")) {
    receive_each(handler, signs.positive, 1);
    return receive_each(handler, signs.negative, -1);
  }
  // NESTML 8 runs the block once, and the port then stands for the step's sum, per second.
  Value sum = sums_.at(port.name);
  if (sum.type.unit == Unit()) sum.type.unit = per_second;
  interpreter_.globals[port.name] = {sum};
  interpreter_.run_where(graph_.apply(Op::less, signs.negative, signs.positive), handler.body);
  interpreter_.globals.erase(port.name);
}

/// NESTML 9 runs the block for each spike. One run for the sum of each sign is the same, if the block only
/// adds multiples of the weight. It may then hold a variable at a bound.
void NeuronStep::receive_each(const Handler& handler, Node sum, int sign) {
  if (sum == zero) return;
  const Scope outer = interpreter_.globals;
  const Node weight = graph_.leaf(Level::state, sign);
  equations::Substitution values = {{weight, sum}};
  for (auto& [name, variable] : interpreter_.globals) {
    if (!variable.may_change) continue;
    const Node value = std::exchange(variable.node, graph_.leaf(Level::state));
    values[variable.node] = value;
  }
  const Scope unknown = interpreter_.globals;
  arriving_ = {handler.trigger.name, weight};
  interpreter_.run(handler.body);
  arriving_.reset();
  const Scope changed = std::exchange(interpreter_.globals, outer);

  std::vector<Node> unknowns = {weight};
  for (const auto& [name, variable] : changed) {
    if (variable.node != unknown.at(name).node) unknowns.push_back(unknown.at(name).node);
  }
  for (const auto& [name, variable] : changed) {
    const Node leaf = unknown.at(name).node;
    if (variable.node == leaf) continue;
    interpreter_.charge(graph_.size(), handler.trigger.place);
    Node unbounded = variable.node;
    while (graph_[unbounded].op == Op::min || graph_[unbounded].op == Op::max) {
      const auto [a, b, unused] = graph_[unbounded].operands;
      if (std::min(graph_[a].level, graph_[b].level) > Level::parameter) break;
      unbounded = graph_[a].level > Level::parameter ? a : b;
    }
    const std::optional<equations::Affine> form = as_affine(graph_, unbounded, unknowns);
    if (!form || form->rest != zero || form->factor_of(leaf) != one || form->factors.size() != 2 ||
        form->factor_of(weight) == zero) {
      refuse(handler.trigger.place,
             "onReceive is supported only if it adds multiples of the weight to "
             "variables, since a neuron gets sums of weights");
    }
    const Node value = graph_.substitute({&variable.node, 1}, values).front();
    Node& node = interpreter_.globals.at(name).node;
    if (unbounded != variable.node) {
      equations::Substitution without_spikes = values;
      without_spikes[weight] = zero;
      equations::Substitution from_zero = values;  // A huge variable would swallow the sum.
      from_zero[leaf] = zero;
      watch_bound(name, handler.trigger.place, node,
                  graph_.substitute({&variable.node, 1}, without_spikes).front(),
                  graph_.substitute({&unbounded, 1}, from_zero).front());
    }
    node = unbounded == variable.node ? value : graph_.select(sum, value, node);
  }
}

/// If spikes move a variable towards a bound that it lies beyond, the first may lift it there and the others
/// go on from it. No sum tells that.
void NeuronStep::watch_bound(const std::string& name, Place place, Node before, Node clipped, Node change) {
  const auto less = [&](Node a, Node b) { return graph_.apply(Op::less, a, b); };
  const Node rises = graph_.multiply(less(before, clipped), less(zero, change));
  const Node falls = graph_.multiply(less(clipped, before), less(change, zero));
  is_undecided_ = graph_.add(is_undecided_, graph_.add(rises, falls));
  clipped_.emplace(name, place);
}

std::optional<Value> NeuronStep::call(const Expression& call) {
  if (call.name == "convolve") return dynamics_->convolve(call);
  if (phase_ == Phase::over) return {};
  if (call.name.starts_with("random_") && !arriving_) return draw(call);
  if (interpreter_.is_in_function()) return {};
  if (call.name == "get_weight" && arriving_) {
    require_arguments(call, 2);
    if (call.operands[0].name != arriving_->first || call.operands[1].name != "t")
      refuse(call.place, "here this must be get_weight({}, t)", arriving_->first);
    return Value{arriving_->second};
  }
  if (call.name == "emit_spike") {
    if (!call.operands.empty()) refuse(call.place, "a neuron's spike has no weight; is this a synapse?");
    Node& spikes = interpreter_.globals.at(spikes_name).node;
    spikes = graph_.add(spikes, one);
    return Value();
  }
  if (call.name != "integrate_odes" || phase_ != Phase::update) return {};
  control_.active = graph_.multiply(interpreter_.active(), inputs_[Input::is_neuron]);
  dynamics_->integrate(call, control_);
  return Value();
}

/// The shift's lower 32 bits are added to the step, and the next 32 to the neuron's place.
Node NeuronStep::uniform() {
  if (!shifts_) shifts_ = {graph_.leaf(Level::parameter), graph_.leaf(Level::state)};
  const auto high = [&](Node x) {
    return graph_.apply(Op::floor, graph_.multiply(x, graph_.number(0x1p-32)));
  };
  const auto low = [&](Node x) {
    return graph_.subtract(x, graph_.multiply(high(x), graph_.number(0x1p32)));
  };
  const Node shift = graph_.apply(Op::floor, shifts_->parameter);
  const Node step = graph_.add(inputs_[Input::step_number], low(shift));
  const Node place = graph_.add(inputs_[Input::neuron_number], shifts_->to_place);
  const Node neuron = graph_.add(place, low(high(shift)));
  return graph_.apply(Op::uniform, step, neuron, graph_.number(static_cast<double>(draws_++)));
}

Value NeuronStep::draw(const Expression& call) {
  if (call.name == "random_poisson") {
    require_arguments(call, 1);
    const Node mean = interpreter_.converted(interpreter_.value_of(call.operands[0]), {}, call.place);
    return {graph_.apply(Op::poisson, mean, uniform()), {Type::Kind::integer}};
  }
  if (call.name != "random_uniform" && call.name != "random_normal")
    refuse(call.place, "{}() is not supported", call.name);
  require_arguments(call, 2);
  const Value offset = interpreter_.value_of(call.operands[0]),
              given = interpreter_.value_of(call.operands[1]);
  Type type = {Type::Kind::real};  // A ratio such as ms / s beside another unit becomes a plain number.
  if (offset.type.unit.has_dimension() || offset.type.unit == given.type.unit) {
    type.unit = offset.type.unit;
  } else if (given.type.unit.has_dimension() || offset.node == zero) {
    type.unit = given.type.unit;
  }
  Node start = offset.node;
  interpreter_.findings().attempt([&] { start = interpreter_.converted(offset, type, call.place); });
  const Node scale = interpreter_.converted(given, type, call.place);
  Node deviate = uniform();
  if (call.name == "random_normal") {  // by Box and Muller
    const Node minus_two = graph_.number(-2);
    const Node radius = graph_.apply(Op::sqrt, graph_.multiply(minus_two, graph_.apply(Op::log, deviate)));
    deviate = graph_.multiply(radius, graph_.apply(Op::sin_turns, uniform()));
  }
  return {graph_.add(start, graph_.multiply(scale, deviate)), type};
}

std::string NeuronStep::alias_of(const Declaration& inline_expression, Place place) const {
  const std::optional<std::string> variable = dynamics_->variable_of(inline_expression.value.value());
  if (!variable || phase_ != Phase::condition) {
    refuse(place,
           "an inline can be set only in onCondition, and only if it is a convolution whose kernel is "
           "one exponential or differential equations");
  }
  return *variable;
}

}  // namespace spikemux::sim::nestml
