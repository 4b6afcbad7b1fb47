// The command that lists the models. The Python package learns them from it.
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/equations/neuron_equations.hpp"
#include "simulator/nestml/library.hpp"
#include "simulator/nestml/neuron.hpp"
#include "simulator/nestml/synapse.hpp"
#include "simulator/nestml/syntax.hpp"
#include "simulator/stimuli/stimulus_model.hpp"
#include "simulator/synapses/list.hpp"

namespace spikemux::cli {
namespace {

using Json = nlohmann::ordered_json;
using Form = sim::NeuronParameter::Form;

/// With one port. The parameters that have an entry for each are lists.
Json describe(const sim::NeuronModel& model) {
  Json parameters = Json::object(), recordables = Json::array();
  for (const sim::NeuronParameter& parameter : model.parameters) {
    const bool is_flag = parameter.form == Form::flag || parameter.form == Form::flag_or_number;
    Json& value = parameters[std::string(parameter.name)];
    if (parameter.list_length == 0)
      value = is_flag ? Json(parameter.default_value != 0) : Json(parameter.default_value);
    if (parameter.list_position < parameter.list_length) value.push_back(parameter.default_value);
  }
  for (const sim::NeuronParameter& parameter : model.each_port.parameters)
    parameters[std::string(parameter.name)] = Json::array({parameter.default_value});
  for (const sim::Recordable* recordable : sim::NeuronShape{&model}.recordables())
    recordables.push_back(recordable->name);
  return {{"parameters", parameters}, {"recordables", recordables}};
}

Json describe(const sim::StimulusModel& model) {
  Json parameters = Json::array();
  for (const sim::StimulusParameter& parameter : model.parameters) parameters.push_back(parameter.name);
  return {{"parameters", parameters}};
}

Json describe(const sim::SynapseModel& model) {
  Json parameters = Json::object(), state = Json::array();
  sim::for_each_parameter(model, [&](std::string_view name, double value, sim::SynapseCondition) {
    parameters[std::string(name)] = value;
    if (sim::role_of(model, name) == sim::SynapseRole::initial) state.push_back(name);
  });
  return {{"parameters", parameters}, {"state", state}, {"learns", sim::learns({"", model})}};
}

/// JSON has no infinite numbers.
Json number(double value) { return std::isinf(value) ? Json(value < 0 ? "-inf" : "inf") : Json(value); }

Json describe_defined(const sim::NeuronModel& model) {
  model.equations->verdict.enforce();
  Json all = describe(model);
  all["state"] = Json::array();
  for (const sim::NeuronParameter& each : model.parameters) {
    if (std::isinf(each.default_value))
      all["parameters"][std::string(each.name)] = number(each.default_value);
    if (each.is_initial) all["state"].push_back(each.name);
  }
  all["ports"] = model.equations->ports;
  all["is_random"] = model.equations->is_random();
  all["integers"] = model.equations->integers;
  return all;
}

Json describe_defined(const sim::nestml::SynapseDescription& synapse) {
  synapse.verdict.enforce();
  Json all = describe(sim::defined_model(synapse.rule));
  for (auto& value : all["parameters"]) value = number(value.get<double>());
  all["weight"] = synapse.weight;
  all["default_weight"] = number(synapse.default_weight);
  all["delay"] = synapse.delay;
  all["post_ports"] = synapse.post_ports;
  all["vt_ports"] = synapse.vt_ports;
  all["target_traces"] = synapse.target_traces;
  all["clocks"] = synapse.clocks;
  all["is_static"] = !synapse.rule;
  all["in_trace"] = Json::array();
  for (std::size_t i = 0; synapse.rule && i < synapse.rule->kept_in_trace.size(); ++i)
    all["in_trace"].push_back(synapse.rule->parameters[synapse.rule->kept_in_trace[i]].name);
  all["unread"] = Json::object();
  for (const auto& [name, value] : synapse.unread) all["unread"][name] = number(value);
  return all;
}

Json describe_file(const Path& file, double step_ms) {
  const auto known = sim::nestml::library_text(file.string());
  sim::nestml::Source source = {file.string(), known ? std::string(*known) : sim::nestml::read_file(file)};
  Json all = {{"neurons", Json::object()}, {"synapses", Json::object()}};
  for (const std::string& name :
       sim::nestml::within_file(source.file, [&] { return sim::nestml::model_names(source.text); })) {
    source.name = name;
    if (is_synapse(source)) {
      all["synapses"][name] = describe_defined(define_synapse(source, step_ms));
    } else {
      all["neurons"][name] = describe_defined(*define_neuron(source, step_ms));
    }
  }
  return all;
}

}  // namespace

int models(const Arguments& arguments) {
  if (arguments.request.model_file) {
    fmt::print(answers(), "{}\n", describe_file(*arguments.request.model_file, arguments.step_ms).dump(2));
    return launch::exit_finished;
  }
  Json all;
  for (const sim::NeuronModel& model : sim::neuron_models())
    all["neurons"][std::string(model.name)] = describe(model);
  for (const sim::StimulusModel& model : sim::stimulus_models())
    all["stimuli"][std::string(model.name)] = describe(model);
  for (const sim::SynapseModel& model : sim::synapse_models())
    all["synapses"][std::string(sim::name_of(model))] = describe(model);
  for (const sim::nestml::LibraryModel& model : sim::nestml::library())
    all["neurons_in_nestml"].push_back(model.name);
  fmt::print(answers(), "{}\n", all.dump(2));
  return launch::exit_finished;
}

}  // namespace spikemux::cli
