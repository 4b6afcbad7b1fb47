#include <fmt/format.h>

#include "simulator/model/sections/learning_protocol.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/values/nestml_source.hpp"
#include "simulator/model/values/values.hpp"
#include "simulator/nestml/synapse.hpp"
#include "simulator/neurons/parrot_neuron.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view built_in_type = StaticSynapse::name;

SynapseModel read_model(const Field& name, ModelDraft& draft) {
  if (names_nestml(name.node())) {
    const nestml::SynapseDescription made =
        nestml::define_synapse(read_nestml_source(name, draft.folder), draft.model.step_ms);
    if (!made.rule && !made.verdict.objection.empty())  // It has no definition that could keep that.
      draft.model.vain_keys.push_back({name.origin(), made.verdict.objection});
    return defined_model(made.rule);
  }
  std::vector<Named<SynapseModel>> models;
  models.reserve(synapse_models().size());
  for (const SynapseModel& model : synapse_models()) models.emplace_back(name_of(model), model);
  return name.choice("synapse model", models);
}

void refuse_misplaced(const Table& params) {
  constexpr Named<std::string_view> places[] = {{"weight", "the projection"},
                                                {"delay", "the projection"},
                                                {"tau_minus", "the target population"},
                                                {"tau_minus_triplet", "the target population"}};
  for (const auto& [key, place] : places) {
    if (const auto field = params.find(key)) {
      field->refuse(fmt::format("{} belongs to {}, not to the synapse type", key, place));
    }
  }
}

void read_parameters(const Table& params, SynapseModel& model) {
  if (as_defined(model) == nullptr) refuse_misplaced(params);
  if (const auto field = params.find("volume_transmitter"))
    field->refuse("volume_transmitter is a key of the synapse type, beside params");
  Names names;
  for_each_parameter(model, [&](std::string_view name, double, SynapseCondition) { names.push_back(name); });
  params.allow_only(names, fmt::format("parameter of {}", name_of(model)));
  for_each_parameter(model, [&](std::string_view name, double& value, SynapseCondition condition) {
    const auto field = params.find(name);
    if (!field) return;
    value = field->number_or(infinity);
    if (const std::string_view demand = broken_demand(value, condition); !demand.empty())
      field->must_be(demand);
  });
  if (auto* defined = std::get_if<DefinedSynapse>(&model)) return defined->compile();
  if (auto* defined = std::get_if<DefinedRelease>(&model)) return defined->compile();
  if (const auto* synapse = std::get_if<TsodyksSynapse>(&model);
      synapse != nullptr && synapse->x + synapse->y > 1)
    params.refuse(fmt::format("x ({}) and y ({}) must add up to at most 1", synapse->x, synapse->y));
  if (const auto modulator = modulator_of({"", model})) {
    const auto [low, high] = modulator->range;
    if (low > high || (low < 0 && high > 0) || (low == 0 && high == 0))
      params.refuse(fmt::format("Wmin ({}) and Wmax ({}) must ascend, and lie on one side of 0", low, high));
  }
}

SynapseModel starting_point(const Table& table, ModelDraft& draft) {
  const auto parent = table.find("copy_of");
  const auto model = table.find("model");
  if (parent.has_value() == model.has_value()) table.refuse("a synapse type needs either model or copy_of");
  if (model) return read_model(*model, draft);
  if (!draft.synapse_types.contains(parent->text())) {
    parent->refuse(fmt::format("copy_of must name a synapse type declared above, or {}; there is no {} yet",
                               built_in_type, in_quotes(parent->text())));
  }
  return draft.model.synapse_types[draft.synapse_types.position_of(*parent)].model;
}

SourceId read_transmitter(const Field& field, const ModelDraft& draft) {
  std::optional<SourceId> found;
  if (!field.node().is_string()) {
    found = neuron_with_id(draft.model, field.whole_number(1, UINT32_MAX));
  } else if (const NeuronRange neurons = draft.neurons_of(field); neurons.size == 1) {
    found = neurons.first;
  }
  if (!found || population_of(draft.model, *found).model->name != VolumeTransmitter::name)
    field.must_be("the id of a volume_transmitter, or the name of a population that has just one");
  return *found;
}

Visits read_visits(const Field& field, const SynapseModel& model, double step_ms) {
  if (!std::holds_alternative<StdpDopamineSynapse>(model))
    field.refuse(fmt::format("only a {} has visits", StdpDopamineSynapse::name));
  const Table table = field.table();
  table.allow_only({"slice", "deliver_interval"});
  const Step slice = read_time(table.get("slice"), step_ms);
  if (slice == 0) table.get("slice").must_be("above 0");
  return {slice, static_cast<std::uint32_t>(table.get("deliver_interval").whole_number(1, max_step))};
}

}  // namespace

std::string_view broken_demand(double value, SynapseCondition condition) {
  using enum SynapseCondition;
  const bool is_time = condition == time_constant || condition == time_constant_or_zero;
  if (!std::isfinite(value) && !(is_time && value > 0)) return "a finite number";
  if (condition == time_constant && value <= 0) return "above 0";
  if ((condition == time_constant_or_zero || condition == not_negative) && value < 0) return "at least 0";
  if (condition == not_zero && value == 0) return "above or below 0";
  return condition == fraction && (value < 0 || value > 1) ? "from 0 to 1" : "";
}

void read_volume_transmitters(const Table& document, ModelDraft& draft) {
  auto& types = draft.model.synapse_types;
  for (auto type = types.begin(); const Table& table : document.tables("synapse_type")) {
    const auto field = table.find("volume_transmitter"), parent = table.find("copy_of");
    if (!modulator_of(*++type)) {
      if (field) field->refuse(fmt::format("a {} has no volume_transmitter", name_of(type->model)));
    } else if (parent && !field) {
      type->transmitter = types[draft.synapse_types.position_of(*parent)].transmitter;
    } else {
      type->transmitter = read_transmitter(table.get("volume_transmitter"), draft);
    }
  }
}

void read_synapse_types(const Table& document, ModelDraft& draft) {
  auto& types = draft.model.synapse_types;
  types.push_back({std::string(built_in_type), StaticSynapse{}});
  draft.synapse_types.add(built_in_type);
  for (const Table& table : document.tables("synapse_type")) {
    if (types.size() == max_synapse_types) {
      table.refuse(fmt::format("the limit is {} synapse types, with the built-in one", max_synapse_types));
    }
    table.allow_only({"name", "model", "copy_of", "params", "schedule", "normalization", "volume_transmitter",
                      "individual", "silent", "visits"});
    SynapseModel model = starting_point(table, draft);
    if (const auto params = table.find("params")) read_parameters(params->table(), model);
    draft.synapse_types.declare(table.get("name"));
    types.push_back({table.get("name").text(), model});
    read_learning_protocol(table, draft.model.step_ms, read_parameters, types.back());
    if (const auto names = table.find("individual")) read_individual(*names, types.back());
    types.back().is_silent = table.find("silent") && table.get("silent").flag();
    if (types.back().is_silent && !has_trace(types.back()))
      table.get("silent").refuse("only plastic synapses can be silent; give static ones the weight 0");
    if (const auto visits = table.find("visits"))
      types.back().visits = read_visits(*visits, model, draft.model.step_ms);
  }
}

}  // namespace spikemux::sim
