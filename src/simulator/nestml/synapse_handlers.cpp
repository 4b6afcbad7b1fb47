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
        defaults_(model, graph_, step_ms),
        interpreter_(model, graph_, step_ms) {}

  void build() {
    made_.place = made_.at_target = model_.place;
    find_roles();
    defaults_.declare_numbers();
    declare_variables();
    interpreter_.own_call = [this](const Expression& each) { return call(each); };
    for (const Declaration& each : model_.inlines) find_convolutions(each.value.value());
    find_decays();
    check_update();
    run(source_, &SynapseVariable::at_source);
    if (emitted_ != made_.variables[0].at_source)
      refuse(emission_->place, "the weight must not change after it has been passed on");
    run(target_, &SynapseVariable::at_target);
    check_target_traces();
    for (const auto& [key, convolution] : convolutions_) {
      SynapseVariable& variable = made_.variables[convolution.position];
      Node& after = key.second == source_->trigger.name ? variable.at_source : variable.at_target;
      after = graph_.add(variable.leaf, convolution.jump);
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
    if (emission_->operands[0].kind != Kind::name || emission_->operands.size() > 2) {
      refuse(emission_->place,
             "only a variable itself is supported as the weight that is passed on, and so "
             "short-term plasticity is not");
    }
    description.weight = emission_->operands[0].name;
    if (emission_->operands.size() == 2) description.delay = emission_->operands[1].name;
    for (const Declaration& each : model_.parameters) {
      if (each.is_delay) description.delay = each.name;
    }
    for (const InputPort& port : model_.ports) {
      if (port.name == source_->trigger.name) continue;
      if (port.takes != InputPort::Takes::spikes || !description.post_ports.empty())
        refuse(port.place, "a third factor, such as the port '{}', is not supported", port.name);
      description.post_ports.push_back(port.name);
    }
    if (description.post_ports.size() == model_.ports.size()) refuse(made_.at_source, "this is no port");
    for (const Handler& each : model_.on_receive) {
      if (&each == source_) continue;
      if (target_ != nullptr || std::ranges::count(description.post_ports, each.trigger.name) == 0)
        refuse(each.trigger.place, "each port may have one onReceive block");
      if (each.priority < source_->priority)
        refuse(each.trigger.place, "a higher priority for the source's spikes is not supported");
      target_ = &each;
      made_.at_target = each.trigger.place;
    }
    if (!model_.on_condition.empty())
      refuse(model_.on_condition[0].trigger.place, "onCondition is not supported in a synapse");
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
    made_.variables.push_back({declaration.place, declaration.name, leaf, initial, zero, leaf, leaf});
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
             "the weight that is passed on must be a variable of the state, or a parameter");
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
    const Value value = interpreter_.value_of_kernel(equation);
    interpreter_.globals.erase("t");
    const auto sum = as_exponential_sum(graph_, value.node, time);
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
        const std::optional<equations::Affine> form = as_affine(graph_, rate.per_ms, {&variable.leaf, 1});
        if (!form || form->rest != zero || variable.decay != zero || &variable == made_.variables.data() ||
            graph_[form->factor_of(variable.leaf)].level > Level::parameter)
          refuse(rate.place,
                 "only the decay of a trace, x' = -x / tau, is supported as a synapse's equation");
        variable.decay = graph_.subtract(zero, form->factor_of(variable.leaf));
      }
    }
  }

  /// Up to NESTML 7, a synapse had no update block, and its equations held all the same.
  void check_update() const {
    for (const Statement& each : model_.update) {
      const Expression& call = each.expression;
      const auto is_named = [&](const Equation& equation) {
        return call.has(Kind::name, equation.variable());
      };
      if (each.kind != Statement::Kind::call || call.name != "integrate_odes" || model_.update.size() > 1 ||
          !(call.operands.empty() || std::ranges::all_of(model_.equations, is_named))) {
        refuse(each.kind == Statement::Kind::declaration ? each.target.place : call.place,
               "only integrate_odes() of all variables is supported in a synapse's update block");
      }
    }
  }

  void run(const Handler* handler, Node SynapseVariable::*after) {
    if (handler == nullptr) return;
    const Scope before = interpreter_.globals;
    interpreter_.run(handler->body);
    for (SynapseVariable& each : made_.variables) each.*after = interpreter_.globals.at(each.name).node;
    interpreter_.globals = before;
  }

  /// NESTML moves the changes of a target's trace into the neuron, and its block then reads the trace without
  /// them, whatever their place. Where that would differ from the text, it is open which of the two is meant.
  void check_target_traces() {
    for (const SynapseVariable& trace : made_.variables) {
      if (trace.decay == zero || trace.at_source != trace.leaf || trace.at_target == trace.leaf) continue;
      const auto changes_it = [&](const Statement& each) {
        return each.kind == Statement::Kind::assignment && each.target.name == trace.name;
      };
      Block rest = target_->body;
      if (std::erase_if(rest, changes_it) == 0) continue;
      const Scope before = interpreter_.globals;
      interpreter_.run(rest);
      const Scope after = std::exchange(interpreter_.globals, before);
      for (const SynapseVariable& other : made_.variables) {
        if (&other == &trace || after.at(other.name).node == other.at_target) continue;
        refuse(std::ranges::find_if(target_->body, changes_it)->target.place,
               "'{}' is read after this change, which NESTML would not count; move this line to the end of "
               "its block",
               trace.name);
      }
    }
  }

  std::optional<Value> call(const Expression& call) {
    if (call.name == "convolve") {
      const auto found = convolutions_.find(kernel_and_port(call));
      if (found == convolutions_.end()) refuse(call.place, "convolve() may stand only in an inline");
      return Value{made_.variables[found->second.position].leaf};
    }
    if (call.name == "resolution" || call.name == "timestep")
      refuse(call.place, "{}() is not supported in a synapse's equations", call.name);
    if (!is_emission(call)) return {};
    if (&call != emission_ || interpreter_.active() != one)
      refuse(call.place, "a synapse must pass on each spike once; conditions for that are not supported");
    emitted_ = interpreter_.value_of(call.operands[0]).node;
    return Value();
  }

  void set_unread_aside() {
    std::vector<Node> roots;
    for (const SynapseVariable& each : made_.variables)
      roots.insert(roots.end(), {each.initial, each.decay, each.at_source, each.at_target});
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
  const Handler *source_ = nullptr, *target_ = nullptr;
  const Expression* emission_ = nullptr;
  Node emitted_ = zero;
  std::map<std::pair<std::string, std::string>, Convolution> convolutions_;  ///< By kernel and port.
};

}  // namespace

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
