#include "simulator/nestml/synapse_handlers.hpp"

#include <algorithm>
#include <utility>

#include "simulator/equations/forms.hpp"
#include "simulator/nestml/dynamics.hpp"

namespace spikemux::sim::nestml {
namespace {

using Kind = Expression::Kind;

/// The second is NESTML's name for it up to version 6.
bool is_emission(const Expression& call) {
  return call.kind == Kind::call && (call.name == "emit_spike" || call.name == "deliver_spike") &&
         !call.operands.empty();
}

const Expression* find_emission(const Block& block) {
  for (const Statement& each : block) {
    if (is_emission(each.expression)) return &each.expression;
    for (const Block* inner : {&each.then, &each.otherwise}) {
      if (const Expression* found = find_emission(*inner)) return found;
    }
  }
  return nullptr;
}

class Builder {
 public:
  Builder(const Definition& model, double step_ms, SynapseHandlers& made)
      : model_(model),
        made_(made),
        graph_(made.graph),
        defaults_(model, graph_, made.findings, step_ms),
        interpreter_(model, graph_, made.findings, step_ms) {}

  void build() {
    made_.findings = model_.findings;
    made_.place = made_.at_target = model_.place;
    made_.time = graph_.leaf(Level::state);
    find_roles();
    defaults_.declare_numbers();
    declare_variables();
    interpreter_.own_call = [this](const Expression& each) { return call(each); };
    for (const Declaration& each : model_.inlines) find_convolutions(each.value.value());
    find_decays();
    run_update();
    if (model_.ports.size() == 1)
      interpreter_.globals["t"] = {{made_.time, {Type::Kind::real, milliseconds}}};
    run(source_, &SynapseVariable::at_source);
    check_weight();
    sort_ports();
    run(target_, &SynapseVariable::at_target);
    run(modulator_, &SynapseVariable::at_modulator);
    read_target_traces_unchanged();
    const SynapseVariable& weight = made_.variables[0];
    if ((!weight.is_constant() || made_.drift) && made_.emitted != weight.at_source)
      refuse(emission_->place,
             "a weight that learns must be passed on as it is, and must not change afterwards");
    for (const auto& [key, convolution] : convolutions_) {
      SynapseVariable& variable = made_.variables[convolution.position];
      Node& after = key.second == source_->trigger.name                              ? variable.at_source
                    : std::ranges::count(made_.description.vt_ports, key.second) > 0 ? variable.at_modulator
                                                                                     : variable.at_target;
      after = graph_.add(variable.leaf, convolution.jump);
    }
    for (const SynapseVariable& each : made_.variables) {
      if (made_.is_clock(each)) made_.description.clocks.push_back(each.name);
    }
    set_unread_aside();
  }

 private:
  struct Convolution {
    std::size_t position;
    Node jump;
  };

  void find_roles() {
    source_ = source_handler(model_);
    if (source_ == nullptr)
      refuse(model_.place, "a synapse needs an onReceive block with emit_spike(weight)");
    made_.at_source = source_->trigger.place;
    emission_ = find_emission(source_->body);
    SynapseDescription& description = made_.description;
    if (emission_->operands.size() > 2) refuse(emission_->place, "a spike has only a weight and a delay");
    description.weight = name_of_weight();
    if (emission_->operands.size() == 2) description.delay = emission_->operands[1].name;
    for (const Declaration& each : model_.parameters) {
      if (each.is_delay) description.delay = each.name;
    }
    for (const InputPort& port : model_.ports) {
      if (port.takes != InputPort::Takes::spikes)
        refuse(port.place, "a third factor is supported only as spikes, unlike the port '{}'", port.name);
    }
    for (const Handler& each : model_.on_receive) {
      if (std::ranges::count(model_.ports, each.trigger.name, &InputPort::name) == 0)
        refuse(each.trigger.place, "this is no port");
      if (handler_of(each.trigger.name) != &each)
        refuse(each.trigger.place, "each port may have one onReceive block");
      if (each.priority < source_->priority)
        refuse(each.trigger.place, "a higher priority for the source's spikes is not supported");
    }
    if (!model_.on_condition.empty())
      refuse(model_.on_condition[0].trigger.place, "onCondition is not supported in a synapse");
  }

  const Handler* handler_of(std::string_view port) const {
    const auto found =
        std::ranges::find(model_.on_receive, port, [](const Handler& each) { return each.trigger.name; });
    return found == model_.on_receive.end() ? nullptr : &*found;
  }

  /// The variable that is passed on. If that is a term, the one with @nest::weight, and else w.
  std::string name_of_weight() const {
    const Expression& passed = emission_->operands[0];
    std::string name = "w";
    for (const auto* block : {&model_.state, &model_.parameters}) {
      for (const Declaration& each : *block) {
        if (passed.kind == Kind::name && each.name == passed.name) return each.name;
        if (each.is_weight) name = each.name;
      }
    }
    return name;
  }

  /// The projection's weight must not go to a variable that only holds what is passed on.
  void check_weight() {
    const std::string& name = made_.description.weight;
    bool is_named = name == "w";
    for (const auto* block : {&model_.state, &model_.parameters}) {
      for (const Declaration& each : *block) {
        is_named |= each.is_weight && each.name == name;
        if (each.is_weight && each.name != name)
          made_.findings.object(
              emission_->place,
              "'{}' has @nest::weight, but the variable '{}' is passed on in its place; pass on "
              "a term, or declare '{}' within this block",
              each.name, name, name);
      }
    }
    if (is_named || graph_.depends_on(made_.emitted, {&made_.variables[0].leaf, 1})) return;
    made_.findings.object(
        emission_->place,
        "'{0}' is passed on, and so would get the projection's weight, but this block overwrites "
        "it unread; declare '{0}' within this block, and call the weight w",
        name);
  }

  /// A modulator's block changes just one variable. It moves the weight, and the source's block leaves it
  /// alone.
  bool is_modulators(const Handler* handler) {
    if (handler == nullptr || !made_.drift) return false;
    const Scope after = after_running(handler->body);
    const auto is_changed = [&](const SynapseVariable& each) {
      return after.at(each.name).node != each.leaf;
    };
    if (std::ranges::count_if(made_.variables, is_changed) != 1) return false;
    const SynapseVariable& level = *std::ranges::find_if(made_.variables, is_changed);
    const std::optional<equations::Affine> form =
        as_affine(graph_, after.at(level.name).node, {&level.leaf, 1});
    return form && graph_[form->rest].level <= Level::parameter && level.at_source == level.leaf &&
           graph_.depends_on(made_.drift->node, {&level.leaf, 1});
  }

  void sort_ports() {
    SynapseDescription& description = made_.description;
    for (const InputPort& port : model_.ports) {
      if (port.name == source_->trigger.name) continue;
      const Handler* handler = handler_of(port.name);
      const bool modulates = is_modulators(handler);
      std::vector<std::string>& ports = modulates ? description.vt_ports : description.post_ports;
      if (!ports.empty()) {
        refuse(port.place,
               "beside those of its source and target, a synapse may have one port for a modulator, whose "
               "spikes add to a variable that moves the weight; '{}' is one more",
               port.name);
      }
      ports.push_back(port.name);
      (modulates ? modulator_ : target_) = handler;
    }
    if (target_ != nullptr) made_.at_target = target_->trigger.place;
    made_.target_has_priority = target_ != nullptr && target_->priority > source_->priority;
    if (made_.drift && modulator_ == nullptr)
      refuse(made_.drift->place, "the weight may change between spikes only with a modulator's port");
  }

  Node add_parameter(const Declaration& declaration, SynapseRole role) {
    if (declaration.name == "weight" || declaration.name == "delay")
      refuse(declaration.place, "the name '{}' is taken", declaration.name);
    made_.parameters.push_back({public_name(declaration.name), defaults_.number_of(declaration), role});
    return made_.parameter_leaves.emplace_back(graph_.leaf(Level::parameter));
  }

  void add_variable(const Declaration& declaration, Node initial) {
    if (made_.variables.size() == most_variables)
      refuse(declaration.place, "a model may have at most {} variables", most_variables);
    const Node leaf = graph_.leaf(Level::state);
    made_.variables.push_back(
        {declaration.place, declaration.name, leaf, initial, zero, zero, leaf, leaf, leaf});
    interpreter_.declare(declaration, leaf, true);
  }

  void declare_variables() {
    SynapseDescription& description = made_.description;
    for (const auto* block : {&model_.state, &model_.parameters}) {
      const auto weight = std::ranges::find(*block, description.weight, &Declaration::name);
      if (weight == block->end()) continue;
      description.default_weight = defaults_.number_of(*weight);
      add_variable(*weight, zero);
    }
    if (made_.variables.empty())
      refuse(emission_->place,
             "the weight must be a variable of the state or a parameter; if a term is passed on, call it w");
    for (const Declaration& each : model_.parameters) {
      if (each.name == description.delay) {
        description.unread.emplace_back(each.name, defaults_.number_of(each));
      } else if (each.name != description.weight) {
        interpreter_.declare(each, add_parameter(each, SynapseRole::none), false);
      }
    }
    if (emission_->operands.size() == 2 && description.unread.empty())
      refuse(emission_->place, "the delay must be a parameter");
    for (const Declaration& each : model_.internals)
      interpreter_.declare(each, of_parameters(interpreter_.initial_value(each), each.place), false);
    for (const auto* block : {&model_.parameters, &model_.internals}) {
      for (const Declaration& each : *block) {
        if (!each.invariant || each.name == description.weight || each.name == description.delay) continue;
        made_.invariants.push_back(
            {each.place, each.name, of_parameters(interpreter_.truth_of(*each.invariant), each.place)});
      }
    }
    for (const Declaration& each : model_.state) {
      if (each.name != description.weight) add_variable(each, add_parameter(each, SynapseRole::initial));
    }
  }

  Node of_parameters(Node node, Place place) const {
    if (graph_[node].level > Level::parameter) refuse(place, "this may depend only on parameters");
    return node;
  }

  void find_convolutions(const Expression& expression) {
    for (const Expression& operand : expression.operands) find_convolutions(operand);
    if (expression.kind != Kind::call || expression.name != "convolve") return;
    const auto key = kernel_and_port(expression);
    if (convolutions_.contains(key)) return;
    const auto kernel =
        std::ranges::find(model_.kernels, key.first, [](const auto& each) { return each[0].name; });
    if (kernel == model_.kernels.end() || std::ranges::count(model_.ports, key.second, &InputPort::name) == 0)
      refuse(expression.place, "convolve() needs a kernel that is a function of t, and a port");
    const Node time = graph_.leaf(Level::state);
    interpreter_.globals["t"] = {{time, {Type::Kind::real, milliseconds}}};
    const Equation& equation = kernel->front();
    const Node value = interpreter_.value_of_kernel(equation);
    interpreter_.globals.erase("t");
    const auto sum = as_exponential_sum(graph_, value, time);
    if (!sum || sum->size() != 1 || sum->begin()->second.size() != 1)
      refuse(equation.place, "only one exponential is supported as a synapse's kernel");
    convolutions_[key] = {made_.variables.size(), of_parameters(sum->begin()->second[0], equation.place)};
    add_variable({equation.place, key.first + "__X__" + key.second}, zero);
    made_.variables.back().decay = of_parameters(graph_.subtract(zero, sum->begin()->first), equation.place);
  }

  void find_decays() {
    for (const Equation& equation : model_.equations) {
      for (const Rate& rate : interpreter_.rates_of(equation)) {
        SynapseVariable& variable =
            *std::ranges::find(made_.variables, rate.variable, &SynapseVariable::name);
        if (!integrated_.emplace(variable.name, &variable).second)
          refuse(rate.place, "'{}' has two equations", variable.name);
        if (&variable == made_.variables.data()) {
          made_.drift = {rate.place, rate.per_ms};
          continue;
        }
        const std::optional<equations::Affine> form = as_affine(graph_, rate.per_ms, {&variable.leaf, 1});
        if (!form || std::max(graph_[form->rest].level, graph_[form->factor_of(variable.leaf)].level) >
                         Level::parameter)
          refuse(rate.place, "only a decay, x' = (rest - x) / tau, is supported as a synapse's equation");
        variable.decay = graph_.subtract(zero, form->factor_of(variable.leaf));
        variable.drive = form->rest;
      }
    }
  }

  void integrate(const Expression& call) {
    for (const auto& [name, variable] : integrated_) {
      if (!call.operands.empty() && !call.has(Kind::name, name)) continue;
      Node& value = interpreter_.globals.at(name).node;
      value = graph_.select(interpreter_.active(), after_equation(*variable, value), value);
    }
  }

  /// For the weight, it is only a mark that shows whether the block does anything else to that.
  Node after_equation(const SynapseVariable& variable, Node value) {
    const bool is_weight = &variable == made_.variables.data();
    return is_weight ? graph_.add(value, *elapsed_) : relaxed(graph_, variable, value, *elapsed_);
  }

  /// NESTML runs this block once for the whole time between two spikes, which is its timestep(). Up to NESTML
  /// 7, a synapse had no such block, and its equations held all the same.
  void run_update() {
    if (model_.update.empty()) return;
    const Statement& first = model_.update[0];
    const Place place = first.kind == Statement::Kind::call ? first.expression.place : first.target.place;
    const Node elapsed = elapsed_.emplace(graph_.leaf(Level::state));
    const Scope after = after_running(model_.update);
    for (SynapseVariable& each : made_.variables) {
      const Node now = after.at(each.name).node;
      if (integrated_.contains(each.name)) {
        if (now != after_equation(each, each.leaf))
          refuse(place, "the update block must integrate '{}' once, and leave it alone otherwise", each.name);
      } else if (now != each.leaf && &each == made_.variables.data()) {
        made_.drift = {place, now, elapsed};
      } else if (now != each.leaf) {
        const auto sum = as_exponential_sum(graph_, now, elapsed);
        if (!sum || sum->size() != 1 || sum->begin()->second != std::vector{each.leaf})
          refuse(place, "the update block may only let '{0}' decay, as in {0} *= exp(-timestep() / tau)",
                 each.name);
        each.decay = of_parameters(graph_.subtract(zero, sum->begin()->first), place);
        each.is_set_in_update = true;
      }
    }
    elapsed_.reset();
  }

  Scope after_running(const Block& block) {
    const Scope before = interpreter_.globals;
    interpreter_.run(block);
    return std::exchange(interpreter_.globals, before);
  }

  void run(const Handler* handler, Node SynapseVariable::*after) {
    if (handler == nullptr) return;
    const Scope scope = after_running(handler->body);
    for (SynapseVariable& each : made_.variables) each.*after = scope.at(each.name).node;
  }

  /// NESTML moves the changes of a target's trace into the neuron. So its block reads the trace without this
  /// spike, wherever the change stands.
  void read_target_traces_unchanged() {
    if (target_ == nullptr) return;
    Block rest = target_->body;
    std::vector<SynapseVariable*> others;
    for (SynapseVariable& each : made_.variables) {
      const std::optional<equations::Affine> form = as_affine(graph_, each.at_target, {&each.leaf, 1});
      const bool is_trace =
          each.decay != zero && !each.is_set_in_update && each.at_source == each.leaf && form &&
          std::max(graph_[form->rest].level, graph_[form->factor_of(each.leaf)].level) <= Level::parameter;
      if (is_trace && each.at_target != each.leaf) made_.description.target_traces.push_back(each.name);
      const auto changes_it = [&](const Statement& statement) {
        return statement.kind == Statement::Kind::assignment && statement.target.name == each.name;
      };
      if (!is_trace || std::erase_if(rest, changes_it) == 0) others.push_back(&each);
    }
    const Scope after = after_running(rest);
    for (SynapseVariable* each : others) each->at_target = after.at(each->name).node;
  }

  std::optional<Value> call(const Expression& call) {
    if (call.name == "convolve") {
      const auto found = convolutions_.find(kernel_and_port(call));
      if (found == convolutions_.end()) refuse(call.place, "convolve() may stand only in an inline");
      return Value{made_.variables[found->second.position].leaf};
    }
    const bool is_step = call.name == "resolution" || call.name == "timestep";
    if ((is_step || call.name == "integrate_odes") && !elapsed_)
      refuse(call.place, "in a synapse, {}() is supported only in the update block", call.name);
    if (is_step) return Value{*elapsed_, {Type::Kind::real, milliseconds}};
    if (call.name == "integrate_odes") {
      integrate(call);
      return Value();
    }
    if (!is_emission(call)) return {};
    if (&call != emission_ || interpreter_.active() != one)
      refuse(call.place, "a synapse must pass on each spike once; conditions for that are not supported");
    made_.emitted = interpreter_.without_unit(interpreter_.value_of(call.operands[0]), call.place);
    return Value();
  }

  void set_unread_aside() {
    std::vector<Node> roots = {made_.emitted, made_.drift ? made_.drift->node : zero};
    for (const SynapseVariable& each : made_.variables)
      roots.insert(roots.end(),
                   {each.initial, each.decay, each.drive, each.at_source, each.at_target, each.at_modulator});
    const std::vector<Node> read = graph_.reached(roots);
    for (std::size_t i = 0; i < made_.parameters.size(); ++i) {
      if (!std::ranges::binary_search(read, made_.parameter_leaves[i]))
        made_.description.unread.emplace_back(made_.parameters[i].name, made_.parameters[i].default_value);
    }
  }

  const Definition& model_;
  SynapseHandlers& made_;
  Graph& graph_;
  Interpreter defaults_, interpreter_;
  const Handler *source_ = nullptr, *target_ = nullptr, *modulator_ = nullptr;
  const Expression* emission_ = nullptr;
  std::map<std::string, const SynapseVariable*> integrated_;                 ///< Those with an equation.
  std::optional<Node> elapsed_;                                              ///< While the update block runs.
  std::map<std::pair<std::string, std::string>, Convolution> convolutions_;  ///< By kernel and port.
};

}  // namespace

SynapseHandlers::WithNumbers::WithNumbers(const SynapseHandlers& all, std::span<const double> values)
    : graph(all.graph) {
  for (std::size_t i = 0; i < values.size(); ++i) numbers_[all.parameter_leaves[i]] = graph.number(values[i]);
  for (const Invariant& each : all.invariants) {
    if (number(each.holds) == 0) refuse(each.place, "the parameters break the condition on {}", each.name);
  }
}

Node relaxed(Graph& graph, const SynapseVariable& variable, Node value, Node elapsed) {
  const Node exponent = graph.multiply(graph.subtract(zero, variable.decay), elapsed);
  const Node span = graph.divide(graph.subtract(zero, graph.apply(Op::expm1, exponent)), variable.decay);
  const Node driven = graph.select(graph.apply(Op::equal, variable.decay, zero), elapsed, span);
  return graph.add(graph.multiply(value, graph.apply(Op::exp, exponent)),
                   graph.multiply(variable.drive, driven));
}

const Handler* source_handler(const Definition& model) {
  const auto found = std::ranges::find_if(
      model.on_receive, [](const Handler& each) { return find_emission(each.body) != nullptr; });
  return found == model.on_receive.end() ? nullptr : &*found;
}

SynapseHandlers work_out_handlers(const Definition& model, double step_ms) {
  SynapseHandlers made;
  Builder(model, step_ms, made).build();
  return made;
}

}  // namespace spikemux::sim::nestml
