#include <fmt/format.h>

#include "simulator/model/sections/neuron_set.hpp"
#include "simulator/model/sections/sample_key.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/model/values/values.hpp"

namespace spikemux::sim {
namespace {

using RecorderModel = decltype(Recorder::model);

// For each model: its own keys, and a reader that returns a text for what its samples' indices mean.

Names keys_of(const Multimeter& /*meter*/) { return {"record_from"}; }

std::string read_into(Multimeter& meter, const Table& table, const ModelDraft& /*draft*/, NeuronShape shape) {
  const NeuronModel& target = *shape.model;
  const Field record_from = table.get("record_from");
  if (target.recordables.empty()) record_from.refuse(fmt::format("a {} has nothing to record", target.name));
  std::vector<Named<const Recordable*>> known;
  for (const Recordable* recordable : shape.recordables()) known.emplace_back(recordable->name, recordable);
  std::vector<std::string> names;
  for (const Field& name : record_from.elements()) {
    const Recordable* recordable = name.choice(fmt::format("recordable of {}", target.name), known);
    if (std::ranges::count(meter.recordables, recordable) > 0)
      name.refuse(fmt::format("record_from has {} twice", in_quotes(name.text())));
    meter.recordables.push_back(recordable);
    names.push_back(name.text());
  }
  if (meter.recordables.empty()) record_from.must_be("one or more names, such as [\"V_m\"]");
  return meaning_of(names);
}

Names keys_of(const WeightSampler& /*sampler*/) { return {"synapse_type"}; }

std::string read_into(WeightSampler& sampler, const Table& table, const ModelDraft& draft,
                      NeuronShape /*shape*/) {
  sampler.type = draft.synapse_types.position_of(table.get("synapse_type"));
  table.get("interval");  // NEST's default of 1 ms would fill a disk.
  return std::to_string(sampler.type);
}

Names keys_of(const WeightRecorder& /*recorder*/) { return {"synapse_type", "senders", "targets"}; }

NeuronSet read_end(const std::optional<Field>& field, const ModelDraft& draft) {
  if (!field) return {{0, static_cast<std::uint32_t>(draft.model.neurons())}};
  const Members members = read_members(*field, draft);
  NeuronSet set = {members.range()};
  for (std::uint32_t nth = 0; members.size() < set.range.size && nth < members.size(); ++nth)
    set.listed.push_back(members[nth]);
  return set;
}

std::string read_into(WeightRecorder& recorder, const Table& table, const ModelDraft& draft,
                      NeuronShape /*shape*/) {
  const Field type = table.get("synapse_type");
  recorder.type = draft.synapse_types.position_of(type);
  if (!has_trace(draft.model.synapse_types[recorder.type]))
    type.refuse("a weight_recorder needs a plastic synapse type; for static weights, use `spikemux weights`");
  recorder.senders = read_end(table.find("senders"), draft);
  return std::to_string(recorder.type);
}

template <class... Models>
std::vector<Named<RecorderModel>> named(const std::variant<Models...>& /*any*/) {
  return {{Models::name, Models()}...};
}

void read_interval(const Table& table, Recorder& recorder, double step_ms) {
  const auto interval = table.find("interval");
  const double default_steps = 1000 / in_microseconds(step_ms);
  if (!interval && default_steps != std::floor(default_steps))
    table.refuse(
        fmt::format("the default interval of 1 ms is no multiple of the step of {} ms; give one", step_ms));
  recorder.interval = interval ? read_time(*interval, step_ms) : static_cast<Step>(default_steps);
  if (interval && recorder.interval == 0) interval->must_be("above 0");
}

Recorder read_recorder(const Table& table, const ModelDraft& draft) {
  Recorder recorder;
  recorder.model = table.get("model").choice("recorder model", named(recorder.model));
  table.allow_only(keys_of_recorder(table.get("model").text()));

  recorder.name = table.get("name").text();
  const bool has_events = std::holds_alternative<WeightRecorder>(recorder.model);
  if (!has_events) recorder.population = draft.populations.position_of(table.get("target"));
  const Population& population = draft.model.populations[recorder.population];
  recorder.neurons = has_events ? read_end(table.find("targets"), draft)
                                : read_neuron_set(table.find("neurons"), population);
  if (recorder.neurons.size() == 0) table.get("neurons").refuse("a recorder needs at least one neuron");
  const std::string meaning = std::visit(
      [&](auto& model) { return read_into(model, table, draft, population.shape()); }, recorder.model);
  recorder.id = sample_key(recorder.name, table.get("model").text(), meaning);
  if (!has_events) read_interval(table, recorder, draft.model.step_ms);
  std::tie(recorder.start, recorder.stop) = read_window(table, draft.model.step_ms);
  return recorder;
}

/// A run that has stored such samples must still open.
void note_names_of_columns(const Table& table, Model& model) {
  const auto record_from = table.find("record_from");
  if (!record_from) return;
  for (const Field& name : record_from->elements()) {
    if (name.text() != "id" && name.text() != "time_ms") continue;
    model.vain_keys.push_back(
        {name.origin(),
         fmt::format("all samples have a column {}, so a variable of that name cannot be recorded; rename it",
                     in_quotes(name.text()))});
  }
}

}  // namespace

Names keys_of_recorder(std::string_view model) {
  Names keys;
  const std::vector<Named<RecorderModel>> models = named(RecorderModel());
  const bool is_known = std::ranges::count(models, model, &Named<RecorderModel>::first) > 0;
  for (const auto& [name, each] : models) {
    if (is_known && name != model) continue;
    std::ranges::copy(std::visit([](const auto& own) { return keys_of(own); }, each),
                      std::back_inserter(keys));
  }
  keys.insert(keys.end(), {"name", "model"});
  if (model != WeightRecorder::name) keys.insert(keys.end(), {"target", "neurons", "interval"});
  keys.insert(keys.end(), {"start", "stop"});
  return keys;
}

void read_recorders(const Table& document, ModelDraft& draft) {
  NameIndex names("recorder");
  std::map<std::uint32_t, std::string> by_id;
  for (const Table& table : document.tables("recorder")) {
    const Recorder& recorder = draft.model.recorders.emplace_back(read_recorder(table, draft));
    names.declare(table.get("name"));
    note_names_of_columns(table, draft.model);
    const auto [other, is_new] = by_id.emplace(recorder.id, recorder.name);
    if (is_new) continue;
    table.get("name").refuse(
        fmt::format("this recorder's samples would get the same key as those of {}; rename it",
                    in_quotes(other->second)));
  }
}

}  // namespace spikemux::sim
