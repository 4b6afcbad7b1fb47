#include "simulator/model/branches/recordings.hpp"

#include "base/reading.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/values/fields.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

std::uint32_t read_count(const Field& field) { return field.whole_number(0, UINT32_MAX); }

std::vector<std::uint32_t> read_counts(const Field& field) {
  std::vector<std::uint32_t> counts;
  for (const Field& element : field.elements()) counts.push_back(read_count(element));
  return counts;
}

toml::array array_of(std::span<const std::uint32_t> counts) {
  toml::array array;
  for (const std::uint32_t count : counts) array.push_back(count);
  return array;
}

/// By numbers, since a branch may rename populations and types.
toml::table table_of(const NeuronSet& neurons) {
  return toml::table{
      {"first", neurons.range.first}, {"size", neurons.range.size}, {"listed", array_of(neurons.listed)}};
}

/// Those of weights.
toml::array array_of(std::span<const Recorder> recorders) {
  toml::array array;
  for (const Recorder& recorder : recorders) {
    const auto* events = std::get_if<WeightRecorder>(&recorder.model);
    toml::table table = table_of(recorder.neurons);
    table.insert("id", recorder.id);
    table.insert("type", events != nullptr ? events->type : std::get<WeightSampler>(recorder.model).type);
    table.insert("interval", recorder.interval);
    table.insert("start", recorder.start);
    table.insert("stop", recorder.stop);
    if (events != nullptr) table.insert("senders", table_of(events->senders));
    array.push_back(std::move(table));
  }
  return array;
}

toml::array meters_of(const Recording& recording) {
  toml::array meters;
  for (const auto& [id, quantities] : recording.quantities) {
    toml::array names;
    for (const std::string& name : quantities) names.push_back(name);
    meters.push_back(toml::table{{"id", id}, {"record_from", std::move(names)}});
  }
  return meters;
}

NeuronSet read_neurons(const Table& table) {
  return {{read_count(table.get("first")), read_count(table.get("size"))}, read_counts(table.get("listed"))};
}

Recorder read_recorder(const Table& table) {
  const auto count = [&](std::string_view key) { return read_count(table.get(key)); };
  const auto type = static_cast<SynapseType>(count("type"));
  Recorder recorder;
  recorder.id = count("id");
  recorder.model = WeightSampler{type};
  if (const auto senders = table.find("senders"))
    recorder.model = WeightRecorder{type, read_neurons(senders->table())};
  recorder.neurons = read_neurons(table);
  recorder.interval = table.get("interval").whole_number(1, max_step);
  recorder.start = count("start");
  recorder.stop = count("stop");
  return recorder;
}

}  // namespace

std::vector<Recording> read_recordings(const Path& file) {
  std::vector<Recording> recordings;
  const toml::table document = load_document(file, {});
  for (const Table& table : Table(document, "the recordings").tables("recording")) {
    recordings.push_back({read_count(table.get("until")), read_counts(table.get("recorded")), {}});
    for (const Field& sampler : table.get("samplers").elements())
      recordings.back().samplers.push_back(read_recorder(sampler.table()));
    for (const Table& recorder : table.tables("weight_recorders"))
      recordings.back().weight_recorders.push_back(read_recorder(recorder));
    for (const Table& meter : table.tables("meters")) {
      for (const Field& name : meter.get("record_from").elements())
        recordings.back().quantities[read_count(meter.get("id"))].emplace_back(name.text());
    }
  }
  return recordings;
}

bool samples_fixed_weights(const Model& model, const Recorder& recorder) {
  const auto* sampler = std::get_if<WeightSampler>(&recorder.model);
  return sampler != nullptr && !learns(model.synapse_types[sampler->type]);
}

Recording recording_of(const Model& model, Step until) {
  Recording recording{until, {}, {}};
  for (const Population& population : model.populations) recording.recorded.push_back(population.recorded);
  std::ranges::copy_if(model.recorders, std::back_inserter(recording.samplers),
                       [&](const Recorder& recorder) { return samples_fixed_weights(model, recorder); });
  for (const Recorder& recorder : model.recorders) {
    if (std::holds_alternative<WeightRecorder>(recorder.model))
      recording.weight_recorders.push_back(recorder);
    if (const auto* meter = std::get_if<Multimeter>(&recorder.model)) {
      for (const Recordable* each : meter->recordables)
        recording.quantities[recorder.id].emplace_back(each->name);
    }
  }
  return recording;
}

std::vector<Recording> load_past_recordings(const Path& copy, Step first_step, Step unknown_until) {
  const auto has = [&](const char* name) { return is_there(copy / name); };
  std::vector<Recording> past;
  if (has(recorded_before_name)) past = read_recordings(copy / recorded_before_name);
  if (first_step == 0) return past;
  if (past.empty() || past.back().until < first_step)  // or else the origin has made no step
    past.push_back(
        recording_of(load_populations(copy / (has(origin_name) ? origin_name : "model.toml")), first_step));
  if (unknown_until == 0) return past;
  Recording unknown = {unknown_until, past.back().recorded, {}, false};
  std::erase_if(past, [&](const Recording& each) { return each.until <= unknown_until; });
  past.insert(past.begin(), std::move(unknown));
  return past;
}

void write_recordings(std::span<const Recording> recordings, const Path& file) {
  toml::array tables;
  for (const Recording& recording : recordings) {
    toml::table table{{"until", recording.until},
                      {"recorded", array_of(recording.recorded)},
                      {"samplers", array_of(recording.samplers)}};
    if (!recording.weight_recorders.empty())
      table.insert("weight_recorders", array_of(recording.weight_recorders));
    if (!recording.quantities.empty()) table.insert("meters", meters_of(recording));
    if (!tables.empty()) {
      toml::table before = *tables.back().as_table();
      before.insert_or_assign("until", recording.until);
      if (before == table) tables.pop_back();
    }
    tables.push_back(std::move(table));
  }
  write_document(toml::table{{"recording", std::move(tables)}}, file);
}

}  // namespace spikemux::sim
