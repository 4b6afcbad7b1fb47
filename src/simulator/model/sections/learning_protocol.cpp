#include "simulator/model/sections/learning_protocol.hpp"

#include <fmt/format.h>

#include <cfloat>

#include "simulator/model/values/values.hpp"

namespace spikemux::sim {
namespace {

bool is_inhibitory(const SynapseTypeSpec& type) { return bound_of(type).value_or(0) < 0; }

/// Traces and histories are made for one set of time constants.
void refuse_lasting_parameters(const Table& params, const SynapseModel& model) {
  for_each_parameter(model, [&](std::string_view name, double /*value*/, SynapseCondition condition) {
    const auto field = params.find(name);
    if (field && (role_of(model, name) != SynapseRole::none || condition == SynapseCondition::time_constant))
      field->refuse(fmt::format("a schedule cannot change {}, nor any time constant or initial value", name));
  });
}

void read_schedule(const Field& schedule, double step_ms, const ReadParameters& read_parameters,
                   SynapseTypeSpec& type) {
  for (const Field& element : schedule.elements()) {
    const Table table = element.table();
    table.allow_only({"start", "params"});
    const RulePhase before = type.schedule.empty() ? RulePhase{0, type.model} : type.schedule.back();
    RulePhase phase = {read_time(table.get("start"), step_ms), before.model};
    if (phase.start <= before.start)
      table.get("start").must_be(type.schedule.empty() ? "above 0" : "later than the one before");
    const Table params = table.get("params").table();
    read_parameters(params, phase.model);
    refuse_lasting_parameters(params, phase.model);
    if (is_inhibitory({"", phase.model}) != is_inhibitory(type))
      params.refuse("a schedule cannot change the sign of the weights");
    type.schedule.push_back(phase);
  }
}

Normalization read_normalization(const Table& table, double step_ms, const SynapseTypeSpec& type) {
  table.allow_only({"interval", "sum", "mean", "method", "start", "stop"});
  Normalization read;
  read.interval = read_time(table.get("interval"), step_ms);
  if (read.interval == 0) table.get("interval").must_be("above 0");
  std::tie(read.start, read.stop) = read_window(table, step_ms);
  read.is_mean = table.find("mean").has_value();
  if (read.is_mean == table.find("sum").has_value()) table.refuse("a normalization needs either sum or mean");
  const Field goal = table.get(read.is_mean ? "mean" : "sum");
  read.goal = goal.number();
  if (read.goal == 0 || (read.goal < 0) != is_inhibitory(type))
    goal.must_be(
        fmt::format("{} 0, as the weights of this type are", is_inhibitory(type) ? "below" : "above"));
  if (std::abs(read.goal) < FLT_MIN || std::abs(read.goal) > FLT_MAX) goal.must_be("in the range of float32");
  constexpr Named<bool> methods[] = {{"scale", false}, {"shift", true}};
  if (const auto method = table.find("method")) read.shifts = method->choice("method", methods);
  return read;
}

}  // namespace

void read_learning_protocol(const Table& section, double step_ms, const ReadParameters& read_parameters,
                            SynapseTypeSpec& type) {
  const auto schedule = section.find("schedule"), normalization = section.find("normalization");
  for (const auto& field : {schedule, normalization}) {
    if (field && !learns(type))
      field->refuse(
          fmt::format("a {} does not learn, so it can have no {}", name_of(type.model), field->key()));
  }
  if (schedule) read_schedule(*schedule, step_ms, read_parameters, type);
  if (normalization) type.normalization = read_normalization(normalization->table(), step_ms, type);
}

}  // namespace spikemux::sim
