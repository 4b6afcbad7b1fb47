#include "simulator/nestml/dynamics.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim::nestml {
namespace {

using equations::Affine;
using Kind = Expression::Kind;

/// Their propagators take the cube of this in time, for each neuron that has its own time constants.
constexpr std::size_t most_linear_variables = 48;

}  // namespace

std::pair<std::string, std::string> kernel_and_port(const Expression& call) {
  require_arguments(call, 2);
  if (call.operands[0].kind != Kind::name || call.operands[1].kind != Kind::name)
    refuse(call.place, "convolve() takes the names of a kernel and of a port");
  return {call.operands[0].name, call.operands[1].name};
}

bool is_of_kernel(const Definition& model, std::string_view variable) {
  return std::ranges::any_of(model.kernels, [&](const std::vector<Equation>& kernel) {
    return std::ranges::count(kernel, variable.substr(0, variable.find('\'')), &Equation::variable) > 0;
  });
}

Dynamics::Dynamics(const Definition& model, Graph& graph, Interpreter& interpreter, const PortSums& sums,
                   double step_ms)
    : model_(model),
      graph_(graph),
      interpreter_(interpreter),
      sums_(sums),
      step_ms_(step_ms),
      time_(graph.leaf(Level::state)) {
  interpreter.globals["t"] = {{time_, {Type::Kind::real, milliseconds}}};
  for (const auto& [port, sum] : sums) impulses_[port] = graph.leaf(Level::state);
  for (const Declaration& each : model.inlines) find_convolutions(each.value.value());
  for (const Equation& each : model.equations) find_convolutions(each.value);
  for (const auto& [name, variable] : interpreter.globals) {
    if (variable.may_change) leaves_[name] = variable.node;
  }
  // Inlines are read only once all convolutions are known, and those call back.
  auto outer_call = std::exchange(interpreter.own_call, [&](const Expression& call) -> std::optional<Value> {
    if (call.name != "convolve") return {};
    const auto key = kernel_and_port(call);
    const auto found = convolutions_.find(key);
    if (found == convolutions_.end() || !found->second.is_impulse) return convolve(call);
    return Value{impulses_.at(key.second), {Type::Kind::real, found->second.unit}};
  });
  add_equations();
  interpreter.own_call = std::move(outer_call);
  find_linear();
}

void Dynamics::find_convolutions(const Expression& expression) {
  for (const Expression& operand : expression.operands) find_convolutions(operand);
  if (expression.kind != Kind::call || expression.name != "convolve") return;
  const auto key = kernel_and_port(expression);
  const auto& [name, port] = key;
  if (convolutions_.contains(key)) return;
  if (!sums_.contains(port)) refuse(expression.operands[1].place, "'{}' is no port for spikes", port);
  const auto kernel = std::ranges::find_if(model_.kernels, [&](const std::vector<Equation>& each) {
    return std::ranges::count(each, key.first, &Equation::variable) > 0;
  });
  if (kernel == model_.kernels.end()) refuse(expression.operands[0].place, "'{}' is no kernel", name);
  const bool is_function = kernel->size() == 1 && kernel->front().name == name;
  Convolution made =
      is_function ? convolve_function(kernel->front(), port) : convolve_equations(*kernel, name, port);
  made.unit = sums_.at(port).type.unit;  // NESTML drops the kernel's own.
  convolutions_[key] = std::move(made);
}

std::size_t Dynamics::add_convolution_variable(const std::string& name, const std::string& port, Node jump,
                                               Place place) {
  if (variables_.size() == most_variables)
    refuse(place, "a model may have at most {} variables", most_variables);
  const std::size_t primes = std::min(name.find('\''), name.size());
  const std::string own = name.substr(0, primes) + "__X__" + port + name.substr(primes);
  const Node leaf = graph_.leaf(Level::state);
  interpreter_.declare({place, own}, leaf, true);
  convolution_variables_.push_back(own);
  variables_.push_back({own, leaf, zero, graph_.multiply(jump, sums_.at(port).node), true});
  return variables_.size() - 1;
}

// With z_k' = r z_k + z_(k+1), a jump of z_k by k! c gives z_0 the term c t^k exp(r t).
Dynamics::Convolution Dynamics::convolve_function(const Equation& kernel, const std::string& port) {
  if (const Expression& call = kernel.value; call.kind == Kind::call && call.name == "delta") {
    require_arguments(call, 1);
    if (call.operands[0].name != "t") refuse(call.place, "here this must be delta(t)");
    return {.is_impulse = true};
  }
  const Node value = interpreter_.value_of_kernel(kernel);
  const auto sum = as_exponential_sum(graph_, value, time_);
  if (!sum) {
    refuse(kernel.place,
           "the kernel '{}' is no short sum of terms c * t**k * exp(-t / tau); write it as "
           "differential equations",
           kernel.name);
  }
  Convolution convolution;
  convolution.is_own_variable = sum->size() == 1 && sum->begin()->second.size() == 1;
  std::size_t count = 0;
  for (const auto& [rate, factors] : *sum) {
    double factorial = 1;
    for (std::size_t k = 0; k < factors.size(); factorial *= static_cast<double>(++k)) {
      if (std::max(graph_[rate].level, graph_[factors[k]].level) > Level::parameter)
        refuse(kernel.place, "the kernel '{}' may depend only on t and on parameters", kernel.name);
      const bool is_whole = sum->size() == 1 && k == 0;
      const std::size_t at =
          add_convolution_variable(is_whole ? kernel.name : fmt::format("{}__{}", kernel.name, ++count), port,
                                   graph_.multiply(graph_.number(factorial), factors[k]), kernel.place);
      variables_[at].rate = graph_.multiply(rate, variables_[at].leaf);
      if (k == 0) convolution.terms.push_back(variables_[at].name);
      if (k > 0) variables_[at - 1].rate = graph_.add(variables_[at - 1].rate, variables_[at].leaf);
    }
  }
  return convolution;
}

Dynamics::Convolution Dynamics::convolve_equations(const std::vector<Equation>& kernel,
                                                   const std::string& name, const std::string& port) {
  Convolution convolution = {.is_own_variable = true};
  std::map<std::string, std::size_t> own;
  std::vector<Node> leaves;
  for (const Declaration& each : model_.state) {
    if (std::ranges::count(kernel, each.name.substr(0, each.name.find('\'')), &Equation::variable) == 0)
      continue;
    const Node jump = interpreter_.initial_value(each);
    if (graph_[jump].level > Level::parameter)
      refuse(each.place, "the kernel's '{}' may depend only on parameters", each.name);
    const Evolving& variable =
        variables_[own[each.name] = add_convolution_variable(each.name, port, jump, each.place)];
    interpreter_.declare(each, leaves.emplace_back(variable.leaf), true);
    if (each.name == name) convolution.terms = {variable.name};
  }
  for (const Equation& equation : kernel) {
    if (equation.name == equation.variable())
      refuse(equation.place, "expected a derivative of '{}'", equation.name);
    for (const Rate& rate : interpreter_.rates_of(equation)) {
      const std::optional<Affine> form = as_affine(graph_, rate.per_ms, leaves);
      if (!form || form->rest != zero || !own.contains(rate.variable) ||
          std::ranges::any_of(form->factors,
                              [&](auto each) { return graph_[each.second].level > Level::parameter; }))
        refuse(equation.place, "a kernel's equation must be linear in the kernel's own variables");
      variables_[own.at(rate.variable)].rate = rate.per_ms;
    }
  }
  for (const auto& entry : own) interpreter_.globals.erase(entry.first);
  return convolution;
}

Value Dynamics::convolve(const Expression& call) {
  const auto found = convolutions_.find(kernel_and_port(call));
  if (found == convolutions_.end()) refuse(call.place, "convolve() may stand only in the equations block");
  if (found->second.is_impulse)
    refuse(call.place, "a delta kernel can be used only in a differential equation");
  Node sum = zero;
  for (const std::string& term : found->second.terms)
    sum = graph_.add(sum, interpreter_.globals.at(term).node);
  return {sum, {Type::Kind::real, found->second.unit}};
}

std::optional<std::string> Dynamics::variable_of(const Expression& call) const {
  if (call.kind != Kind::call || call.name != "convolve") return {};
  const Convolution& convolution = convolutions_.at(kernel_and_port(call));
  return convolution.is_own_variable ? std::optional(convolution.terms.front()) : std::nullopt;
}

void Dynamics::add_equations() {
  std::vector<Node> impulses;
  for (const auto& [port, leaf] : impulses_) {
    const Type type = {Type::Kind::real, sums_.at(port).type.unit.over(milliseconds)};
    interpreter_.declare({model_.place, port, type}, impulses.emplace_back(leaf), false);
  }
  for (const Equation& equation : model_.equations) {
    for (const Rate& rate : interpreter_.rates_of(equation)) {
      if (std::ranges::count(variables_, rate.variable, &Evolving::name) > 0)
        refuse(rate.place, "'{}' has two equations", rate.variable);
      if (interpreter_.globals.at(rate.variable).type.kind != Type::Kind::real)
        refuse(rate.place, "'{}' has an equation, and so must be real", rate.variable);
      const std::optional<Affine> form = as_affine(graph_, rate.per_ms, impulses);
      if (!form) refuse(rate.place, "a port must enter an equation as a term that is proportional to it");
      Node jump = zero;
      for (const auto& [port, leaf] : impulses_)
        jump = graph_.add(jump, graph_.multiply(form->factor_of(leaf), sums_.at(port).node));
      variables_.push_back({rate.variable, leaves_.at(rate.variable), form->rest, jump});
    }
  }
  for (const auto& entry : impulses_) interpreter_.globals.erase(entry.first);
}

/// The largest set whose rates are linear in each other, with factors that the parameters give.
void Dynamics::find_linear() {
  std::vector<Node> unknowns = {time_};
  for (const Evolving& each : variables_) unknowns.push_back(each.leaf);
  std::map<Node, Affine> forms;
  for (const Evolving& each : variables_) {
    if (std::optional<Affine> form = as_affine(graph_, each.rate, unknowns))
      forms[each.leaf] = std::move(*form);
  }
  const auto is_unfit = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.factors, [&](const auto& term) {
      return !forms.contains(term.first) || graph_[term.second].level > Level::parameter;
    });
  };
  while (std::erase_if(forms, is_unfit) > 0) {
  }
  if (forms.size() > most_linear_variables)
    refuse(model_.place, "a model may have at most {} linear equations", most_linear_variables);

  std::vector<std::size_t> all;
  for (std::size_t at = 0; at < variables_.size(); ++at) {
    if (forms.contains(variables_[at].leaf)) forms_[all.emplace_back(at)] = forms.at(variables_[at].leaf);
  }
  system_of(all);
}

const Dynamics::LinearSystem& Dynamics::system_of(const std::vector<std::size_t>& members) {
  const auto known = std::ranges::find(systems_, members, &LinearSystem::members);
  if (known != systems_.end()) return *known;
  LinearSystem& system = systems_.emplace_back(LinearSystem{members});
  std::vector<Affine> rows;
  for (const std::size_t member : members) {
    Affine& row = rows.emplace_back(forms_.at(member));
    for (const auto& [at, unused] : forms_) {
      const Node leaf = variables_[at].leaf, factor = row.factor_of(leaf);
      if (std::ranges::binary_search(members, at)) {
        system.matrix.push_back(factor);
      } else if (row.factors.erase(leaf) > 0) {
        row.rest = graph_.add(row.rest, graph_.multiply(factor, leaf));
      }
    }
  }
  system.propagators.resize(2 * system.matrix.size());
  for (Node& leaf : system.propagators) leaf = graph_.leaf(Level::parameter);
  for (std::size_t row = 0; row < rows.size(); ++row)
    system.steps[members[row]] = exact_step(system, row, rows);
  return system;
}

/// The system of all serves, unless one of the wanted variables reads one that stands still.
std::vector<Node> Dynamics::exact_steps(const std::vector<std::size_t>& wanted,
                                        const std::vector<bool>& is_chosen) {
  std::vector<std::size_t> moving = wanted;
  bool reads_held = false;
  for (std::size_t i = 0; i < moving.size(); ++i) {  // NOLINT(modernize-loop-convert): it grows
    for (const auto& [at, unused] : forms_) {
      if (forms_.at(moving[i]).factor_of(variables_[at].leaf) == zero) continue;
      const bool moves = is_chosen[at] || variables_[at].is_convolution;
      reads_held |= !moves;
      if (moves && std::ranges::count(moving, at) == 0) moving.push_back(at);
    }
  }
  interpreter_.findings().note_misread(reads_held);
  std::ranges::sort(moving);
  const LinearSystem& system = reads_held ? system_of(moving) : systems_.front();
  std::vector<Node> steps(wanted.size());
  std::ranges::transform(wanted, steps.begin(), [&](std::size_t at) { return system.steps.at(at); });
  return steps;
}

/// A sum with one coefficient for each value of the state that reaches this variable.
Node Dynamics::exact_step(const LinearSystem& system, std::size_t row, const std::vector<Affine>& forms) {
  const std::size_t size = system.members.size();
  std::vector<std::size_t> sources = {row};
  for (std::size_t i = 0; i < sources.size(); ++i) {
    for (std::size_t column = 0; column < size; ++column) {
      if (system.matrix[sources[i] * size + column] != zero && std::ranges::count(sources, column) == 0)
        sources.push_back(column);
    }
  }
  const bool is_timer = forms[row].factors.empty();
  Affine step;
  for (const std::size_t column : sources) {
    step.factors[variables_[system.members[column]].leaf] =
        is_timer ? one : system.propagators[row * size + column];
    const Node gain = is_timer ? graph_.number(step_ms_) : system.propagators[(size + row) * size + column];
    const Node rest = forms[column].rest;
    std::vector<Node> held = graph_.reached({&rest, 1});
    std::erase_if(
        held, [&](Node node) { return graph_[node].op != Op::leaf || graph_[node].level != Level::state; });
    const Affine drive = as_affine(graph_, rest, held).value_or(Affine{{{rest, one}}});
    step.rest = graph_.add(step.rest, graph_.multiply(gain, drive.rest));
    for (const auto& [node, factor] : drive.factors)
      step.factors[node] = graph_.add(step.factor_of(node), graph_.multiply(gain, factor));
  }
  Node sum = step.rest;
  for (const auto& [node, factor] : step.factors) sum = graph_.add(sum, graph_.multiply(factor, node));
  return sum;
}

equations::Substitution Dynamics::now() const {
  equations::Substitution values = {{time_, interpreter_.globals.at("t").node}};
  for (const auto& [name, leaf] : leaves_) values[leaf] = interpreter_.globals.at(name).node;
  return values;
}

/// The solver also follows the convolutions and chosen variables that the system needs. Others stand still.
std::vector<Node> Dynamics::solve(std::vector<std::size_t> system, const std::vector<bool>& is_chosen,
                                  const Control& control) {
  std::vector<Node> rates;
  for (std::size_t i = 0; i < system.size(); ++i) {
    rates.push_back(variables_[system[i]].rate);
    const std::vector<Node> read = graph_.reached({&rates.back(), 1});
    for (std::size_t at = 0; at < variables_.size(); ++at) {
      if ((is_chosen[at] || variables_[at].is_convolution) && std::ranges::count(system, at) == 0 &&
          std::ranges::binary_search(read, variables_[at].leaf))
        system.push_back(at);
    }
  }
  equations::System made = {{},
                            {},
                            graph_.leaf(Level::stage),
                            {},
                            control.active,
                            control.absolute_error,
                            control.relative_error,
                            step_ms_};
  equations::Substitution values = now();
  values[time_] = graph_.add(control.start_ms, made.elapsed);
  for (const std::size_t at : system) {
    made.stage.push_back(graph_.leaf(Level::stage));
    made.initial.push_back(std::exchange(values.at(variables_[at].leaf), made.stage.back()));
  }
  made.rates = graph_.substitute(rates, std::move(values));
  return graph_.solve(std::move(made));
}

void Dynamics::integrate(const Expression& call, const Control& control) {
  interpreter_.charge(graph_.size(), call.place);
  std::vector<bool> is_chosen(variables_.size());
  for (std::size_t at = 0; at < variables_.size(); ++at)
    is_chosen[at] = call.operands.empty() && !variables_[at].is_convolution;
  for (const Expression& argument : call.operands) {
    bool is_known = false;
    for (std::size_t at = 0; argument.kind == Kind::name && at < variables_.size(); ++at) {
      const std::string& name = variables_[at].name;
      if (!variables_[at].is_convolution && (name == argument.name || name.starts_with(argument.name + '\'')))
        is_known = is_chosen[at] = true;
    }
    if (!is_known) refuse(argument.place, "this is no variable with a differential equation");
  }
  std::vector<std::size_t> exact, solved;
  std::vector<Node> jumps;
  for (std::size_t at = 0; at < variables_.size(); ++at) {
    if (is_chosen[at]) (forms_.contains(at) ? exact : solved).push_back(at);
  }
  std::vector<Node> values = graph_.substitute(exact_steps(exact, is_chosen), now());
  if (!solved.empty()) {
    const std::vector<Node> results = solve(solved, is_chosen, control);
    values.insert(values.end(), results.begin(), results.begin() + std::ssize(solved));
  }
  exact.insert(exact.end(), solved.begin(), solved.end());
  for (std::size_t i = 0; i < exact.size(); ++i) {
    interpreter_.globals.at(variables_[exact[i]].name).node = values[i];
    jumps.push_back(variables_[exact[i]].jump);
  }
  jumps = graph_.substitute(jumps, now());
  for (std::size_t i = 0; i < exact.size(); ++i)
    interpreter_.globals.at(variables_[exact[i]].name).node = graph_.add(values[i], jumps[i]);
}

void Dynamics::advance_convolutions() {
  for (const auto& [at, step] : systems_.front().steps) {
    if (const Evolving& each = variables_[at]; each.is_convolution)
      interpreter_.globals.at(each.name).node = graph_.add(step, each.jump);
  }
}

}  // namespace spikemux::sim::nestml
