#include "simulator/nestml/neuron.hpp"

#include <cmath>
#include <deque>

#include "simulator/equations/compile.hpp"
#include "simulator/equations/neuron_equations.hpp"
#include "simulator/nestml/library.hpp"
#include "simulator/nestml/neuron_step.hpp"

namespace spikemux::sim::nestml {
namespace {

using Common = CommonParameters;
using Form = NeuronParameter::Form;

constexpr std::size_t most_parameters = 500;

// NESTML's names and defaults. A substep's error stays below the first, plus the second times the variable.
constexpr NeuronParameter absolute_error = {"gsl_abs_error_tol", 1e-6, Form::positive};
constexpr NeuronParameter relative_error = {"gsl_rel_error_tol", 1e-6, Form::not_negative};
/// With these, a script makes the random numbers begin anew, and follow a later seed.
constexpr NeuronParameter rng_seed_mask = {"rng_seed_mask", 0, Form::not_negative};
constexpr NeuronParameter rng_shift = {"rng_shift", 0, Form::not_negative};

/// With their keys, a copy of a built-in model draws the same values.
constexpr NeuronParameter keyed[] = {
    Common::C_m, Common::tau_m, Common::t_ref, Common::E_L,        Common::V_th,       Common::V_reset,
    Common::V_m, Common::I_e,   Common::V_min, Common::tau_syn_ex, Common::tau_syn_in, Common::tau_minus};

/// Owns all that its NeuronModel refers to.
struct DefinedNeuron {
  NeuronModel model = {};
  NeuronEquations equations;
  std::deque<std::string> texts;
  std::vector<NeuronParameter> parameters;
  std::vector<Recordable> recordables;
  std::vector<std::string_view> port_names;
};

/// An invariant `p > 0` or `p >= 0` is one of the usual forms, whose refusals name the value.
std::optional<Form> form_of(const Declaration& declaration) {
  if (!declaration.invariant) return Form::any;
  const Expression& test = *declaration.invariant;
  if (test.kind != Expression::Kind::operation || (test.name != ">" && test.name != ">=") ||
      test.operands[0].kind != Expression::Kind::name || test.operands[0].name != declaration.name ||
      test.operands[1].kind != Expression::Kind::number || test.operands[1].value != 0)
    return {};
  return test.name == ">" ? Form::positive : Form::not_negative;
}

class Builder {
 public:
  Builder(const Source& source, double step_ms, DefinedNeuron& made)
      : source_(source),
        model_(with_nested_returns(parse(source.text, source.name))),
        step_ms_(step_ms),
        made_(made),
        defaults_(model_, graph_, findings_, step_ms),
        interpreter_(model_, graph_, findings_, step_ms) {}

  void build() {
    defaults_.declare_numbers();
    for (const Declaration& each : model_.parameters)
      interpreter_.declare(each, add_parameter(each, false), false);
    share_infinities();
    for (const Declaration& each : model_.internals)
      interpreter_.declare(each, interpreter_.initial_value(each), false);
    std::vector<const Declaration*> state;
    for (const Declaration& each : model_.state) {
      if (is_of_kernel(model_, each.name)) continue;
      state.push_back(&each);
      interpreter_.declare(each, initial_.emplace_back(add_parameter(each, true)), true);
    }
    add_conditions();
    for (const Declaration* each : state)
      interpreter_.globals.at(each->name).node = graph_.leaf(Level::state);

    const Node absolute = graph_.leaf(Level::parameter), relative = graph_.leaf(Level::parameter);
    const NeuronStep step(model_, graph_, interpreter_, step_ms_, absolute, relative);
    if (step.dynamics().needs_solver()) {
      add_parameter(absolute_error, absolute, model_.place);
      add_parameter(relative_error, relative, model_.place);
    }
    if (const auto shifts = step.shifts()) {
      add_parameter(rng_shift, shifts->parameter, model_.place);
      made_.equations.seed_mask = parameters_.size();
      add_parameter(rng_seed_mask, graph_.leaf(Level::parameter), model_.place);
    }
    for (const NeuronParameter& each : {Common::tau_minus, Common::tau_minus_triplet}) {
      if (!defaults_.globals.contains(each.name))
        add_parameter(each, graph_.leaf(Level::parameter), model_.place);
    }
    for (const Declaration* each : state)
      add_variable(*each, step.before().at(each->name).node, interpreter_.globals.at(each->name).node);
    for (const std::string& name : step.dynamics().convolution_variables())
      add_variable({model_.place, name}, step.before().at(name).node, interpreter_.globals.at(name).node);
    for (const Declaration& each : model_.inlines) {
      const bool is_alias = each.value->kind == Expression::Kind::call && each.value->name == "convolve";
      if (each.is_recordable || (is_alias && step.dynamics().variable_of(*each.value)))
        add_variable(each, graph_.leaf(Level::state), interpreter_.value_of_inline(each).node);
    }
    compile_programs(step);
    describe_model(step);
  }

 private:
  std::string_view kept(std::string text) { return made_.texts.emplace_back(std::move(text)); }

  void add_parameter(const NeuronParameter& parameter, Node leaf, Place place) {
    if (parameters_.size() == most_parameters)
      refuse(place, "a model may have at most {} parameters", most_parameters);
    for (const NeuronParameter& other : made_.parameters) {
      if (other.key == parameter.key)
        refuse(place, "'{}' needs another name, beside '{}'", parameter.name, other.name);
    }
    made_.parameters.push_back(parameter);
    parameters_.push_back(leaf);
  }

  Node add_parameter(const Declaration& declaration, bool is_initial) {
    const double value = defaults_.number_of(declaration);
    NeuronParameter parameter = {kept(public_name(declaration.name)), value,
                                 form_of(declaration).value_or(Form::any)};
    if (declaration.type.kind == Type::Kind::boolean && parameter.form == Form::any)
      parameter.form = Form::flag_or_number;
    if (declaration.type.kind == Type::Kind::integer) made_.equations.integers.emplace_back(parameter.name);
    if (const auto* same = std::ranges::find(keyed, parameter.name, &NeuronParameter::name);
        same != std::end(keyed))
      parameter.key = same->key;
    parameter.allowed_infinity = std::isinf(value) ? value : 0;
    parameter.is_initial = is_initial;
    if (is_of_trace(parameter) && is_initial)
      refuse(declaration.place, "the name '{}' is taken", parameter.name);
    if (is_of_trace(parameter)) parameter.form = Form::positive;
    if ((parameter.form == Form::positive && value <= 0) ||
        (parameter.form == Form::not_negative && value < 0))
      refuse(declaration.place, "the value of '{}' is too low", declaration.name);
    add_parameter(parameter, graph_.leaf(Level::parameter), declaration.place);
    return parameters_.back();
  }

  /// A list of the library is filled up with the default of its last entry, so each must allow it.
  void share_infinities() {
    std::vector<NeuronParameter>& all = made_.parameters;
    for (const NeuronParameter& head : all) {
      if (!head.name.ends_with("_1")) continue;
      const std::string_view stem = head.name.substr(0, head.name.size() - 1);
      std::vector<NeuronParameter*> list;
      while (true) {
        const auto next =
            std::ranges::find(all, fmt::format("{}{}", stem, list.size() + 1), &NeuronParameter::name);
        if (next == all.end()) break;
        list.push_back(&*next);
      }
      for (NeuronParameter* each : list) {
        if (each->allowed_infinity == 0) each->allowed_infinity = list.back()->allowed_infinity;
      }
    }
  }

  void add_condition(Node holds, Place place, std::string_view what) {
    conditions_.push_back(holds);
    made_.equations.conditions.push_back(fmt::format("{} at {}", what, describe(source_.file, place)));
  }

  void add_conditions() {
    for (const auto* block : {&model_.parameters, &model_.internals, &model_.state}) {
      for (const Declaration& each : *block) {
        if (is_of_kernel(model_, each.name)) continue;
        const bool is_given = block != &model_.internals;
        if (each.invariant && !(is_given && form_of(each)))
          add_condition(interpreter_.truth_of(*each.invariant), each.place, "the condition on " + each.name);
        const Node value = interpreter_.globals.at(each.name).node;
        if (is_given && each.type.kind == Type::Kind::integer)
          add_condition(graph_.apply(Op::equal, value, graph_.apply(Op::floor, value)), each.place,
                        "the type integer of " + each.name);
        if (is_given && each.type.kind == Type::Kind::boolean)
          add_condition(graph_.apply(Op::equal, value, graph_.apply(Op::unequal, value, zero)), each.place,
                        "the type boolean of " + each.name);
      }
    }
  }

  void add_variable(const Declaration& declaration, Node before, Node after) {
    if (before_.size() == most_variables)
      refuse(declaration.place, "a model may have at most {} variables", most_variables);
    made_.recordables.push_back({kept(public_name(declaration.name)), kept(declaration.type_text),
                                 variable::common + before_.size()});
    before_.push_back(before);
    after_.push_back(after);
  }

  static std::vector<Node> joined(std::vector<Node> nodes, const std::vector<Node>& more) {
    nodes.insert(nodes.end(), more.begin(), more.end());
    return nodes;
  }

  void compile_programs(const NeuronStep& step) {
    const std::vector<Node> outputs = joined(after_, {step.spikes()});
    std::vector<Node> coefficients = coefficients_of(graph_, outputs), matrices, propagators;
    NeuronEquations& all = made_.equations;
    for (const Dynamics::LinearSystem& each : step.dynamics().linear_systems()) {
      all.linear_systems.push_back(each.members.size());
      matrices = joined(std::move(matrices), each.matrix);
      propagators = joined(std::move(propagators), each.propagators);
    }
    initial_.resize(before_.size(), zero);
    std::vector<Node> started = joined(initial_, coefficients);
    const std::size_t seed_slot = started.size();
    if (const auto shifts = step.shifts()) {  // NeuronEquations::set_up() fills these in.
      coefficients.insert(coefficients.end(),
                          {graph_.leaf(Level::state), graph_.leaf(Level::state), shifts->to_place});
      started.resize(started.size() + NeuronEquations::draw_coefficients, zero);
    }
    all.variables = before_.size();
    all.coefficients = coefficients.size();
    all.step_ms = step_ms_;
    all.check = compile(graph_, parameters_, conditions_);
    all.matrix = compile(graph_, parameters_, matrices);
    all.start = compile(graph_, joined(parameters_, propagators), started);
    // A neuron without a port for spikes still has the engine's one.
    std::vector<Node> inputs = step.inputs();
    while (inputs.size() < NeuronEquations::first_port + 2) inputs.push_back(graph_.leaf(Level::state));
    all.step = compile(graph_, joined(joined(before_, coefficients), inputs), outputs);
    all.step.seed = static_cast<equations::Slot>(seed_slot);
  }

  void describe_model(const NeuronStep& step) {
    const std::vector<std::string>& ports = made_.equations.ports = step.receptors();
    if (ports.size() > 1) made_.port_names.assign(ports.begin(), ports.end());
    made_.equations.takes_current =
        std::ranges::count(model_.ports, InputPort::Takes::current, &InputPort::takes) > 0;
    for (const auto& [name, place] : step.clipped())
      made_.equations.clipped.push_back(
          fmt::format("{} at {}", public_name(name), describe(source_.file, place)));
    made_.equations.verdict = findings_.verdict(source_.file);
    NeuronModel& model = made_.model;
    model.name = kept(model_.name);
    model.number = defined_model_number;
    model.weight_effect = WeightEffect::none;
    model.may_fail = true;
    model.parameters = made_.parameters;
    model.recordables = made_.recordables;
    model.variables = variable::common + made_.equations.variables;
    model.coefficients = coefficient::common + made_.equations.coefficients;
    model.equations = &made_.equations;
    model.content = earlier_library_digest(source_).value_or(model_.digest);
    model.port_names = made_.port_names;
  }

  const Source& source_;
  const Definition model_;
  double step_ms_;
  DefinedNeuron& made_;
  Graph graph_;
  Findings findings_ = model_.findings;
  Interpreter defaults_, interpreter_;
  std::vector<Node> parameters_, conditions_;
  std::vector<Node> initial_, before_, after_;  ///< By variable.
};

}  // namespace

std::shared_ptr<const NeuronModel> define_neuron(const Source& source, double step_ms) {
  const auto made = std::make_shared<DefinedNeuron>();
  within_file(source.file, [&] { Builder(source, step_ms, *made).build(); });
  return {made, &made->model};
}

}  // namespace spikemux::sim::nestml
