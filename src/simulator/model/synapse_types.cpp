#include <fmt/format.h>

#include "simulator/model/sections.hpp"

namespace spikemux::sim {
namespace {

using SynapseModel = decltype(SynapseTypeSpec::model);

constexpr std::string_view built_in_type = "static_synapse";
constexpr Named<SynapseModel> models[] = {{built_in_type, StaticSynapse{}},
                                          {"tsodyks2_synapse", Tsodyks2Synapse{}},
                                          {"stdp_pl_synapse_hom", StdpSynapse{}}};

/// The positive ones and those that are not negative are time constants, which may be infinite.
enum class Condition { none, positive, not_negative, fraction };

struct Parameter {
  std::string_view name;
  double* value;
  Condition condition = Condition::none;
};

std::vector<Parameter> parameters_of(StaticSynapse& /*synapse*/) { return {}; }

std::vector<Parameter> parameters_of(Tsodyks2Synapse& synapse) {
  return {{"U", &synapse.U, Condition::fraction},
          {"u", &synapse.u, Condition::fraction},
          {"x", &synapse.x},
          {"tau_rec", &synapse.tau_rec, Condition::positive},
          {"tau_fac", &synapse.tau_fac, Condition::not_negative}};
}

std::vector<Parameter> parameters_of(StdpSynapse& synapse) {
  return {{"lambda", &synapse.lambda},
          {"alpha", &synapse.alpha},
          {"mu", &synapse.mu},
          {"tau_plus", &synapse.tau_plus, Condition::positive},
          {"Kplus", &synapse.Kplus}};
}

double read_parameter(const Field& field, Condition condition) {
  const bool is_time = condition == Condition::positive || condition == Condition::not_negative;
  const double value = is_time ? field.number_or(infinity) : field.number();
  if (condition == Condition::positive && value <= 0) field.must_be("above 0");
  if (condition == Condition::not_negative && value < 0) field.must_be("at least 0");
  if (condition == Condition::fraction && (value < 0 || value > 1)) field.must_be("from 0 to 1");
  return value;
}

void refuse_misplaced(const Table& params) {
  constexpr Named<std::string_view> places[] = {
      {"weight", "the projection"}, {"delay", "the projection"}, {"tau_minus", "the target population"}};
  for (const auto& [key, place] : places) {
    if (const auto field = params.find(key)) {
      field->refuse(fmt::format("{} belongs to {}, not to the synapse type", key, place));
    }
  }
}

void read_parameters(const Table& params, SynapseModel& model) {
  refuse_misplaced(params);
  const auto parameters = std::visit([](auto& synapse) { return parameters_of(synapse); }, model);
  Names names;
  for (const Parameter& parameter : parameters) names.push_back(parameter.name);
  params.allow_only(names, fmt::format("parameter of {}", models[model.index()].first));
  for (const Parameter& parameter : parameters) {
    if (const auto field = params.find(parameter.name)) {
      *parameter.value = read_parameter(*field, parameter.condition);
    }
  }
}

SynapseModel starting_point(const Table& table, const ModelDraft& draft) {
  const auto parent = table.find("copy_of");
  const auto model = table.find("model");
  if (parent.has_value() == model.has_value()) table.refuse("a synapse type needs either model or copy_of");
  if (model) return model->choice("synapse model", models);
  if (!draft.synapse_types.contains(parent->text())) {
    parent->refuse(fmt::format("copy_of must name a synapse type declared above, or {}; there is no {} yet",
                               built_in_type, in_quotes(parent->text())));
  }
  return draft.model.synapse_types[draft.synapse_types.position_of(*parent)].model;
}

}  // namespace

std::string_view synapse_model_name(const SynapseTypeSpec& type) { return models[type.model.index()].first; }

std::optional<double> synapse_parameter(SynapseTypeSpec type, std::string_view name) {
  for (const Parameter& parameter :
       std::visit([](auto& synapse) { return parameters_of(synapse); }, type.model)) {
    if (parameter.name == name) return *parameter.value;
  }
  return std::nullopt;
}

void read_synapse_types(const Table& document, ModelDraft& draft) {
  auto& types = draft.model.synapse_types;
  types.push_back({std::string(built_in_type), StaticSynapse{}});
  draft.synapse_types.add(built_in_type);
  for (const Table& table : document.tables("synapse_type")) {
    if (types.size() == max_synapse_types) {
      table.refuse(fmt::format("the limit is {} synapse types, with the built-in one", max_synapse_types));
    }
    table.allow_only({"name", "model", "copy_of", "params"});
    SynapseModel model = starting_point(table, draft);
    if (const auto params = table.find("params")) read_parameters(params->table(), model);
    draft.synapse_types.declare(table.get("name"));
    types.push_back({table.get("name").text(), model});
  }
}

}  // namespace spikemux::sim
