#include "simulator/model/synapse_values.hpp"

#include <fmt/format.h>

#include "simulator/model/sections/neuron_set.hpp"
#include "simulator/model/sections/receptors.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {
namespace {

NeuronSet set_of(std::vector<SourceId> neurons) {
  std::ranges::sort(neurons);
  neurons.erase(std::unique(neurons.begin(), neurons.end()), neurons.end());
  const NeuronRange range = {neurons.front(), neurons.back() - neurons.front() + 1};
  return range.size == neurons.size() ? NeuronSet{range} : NeuronSet{range, std::move(neurons)};
}

NeuronSet read_ends(const std::optional<Field>& field, const ModelDraft& draft) {
  if (!field) return {{0, static_cast<std::uint32_t>(draft.model.neurons())}};
  const Members members = read_members(*field, draft);
  if (members.range().size == members.size()) return {members.range()};
  std::vector<SourceId> neurons(members.size());
  for (std::uint32_t nth = 0; nth < members.size(); ++nth) neurons[nth] = members[nth];
  return set_of(std::move(neurons));
}

std::vector<SourceId> read_id_column(const Field& field, const Model& model) {
  std::vector<SourceId> neurons;
  for (const Field& id : field.elements()) neurons.push_back(read_neuron(id, 1, model));
  return neurons;
}

void read_listed(const Table& table, const Model& model, SynapseValues& section) {
  std::vector<SourceId> sources = read_id_column(table.get("source"), model);
  std::vector<SourceId> targets = read_id_column(table.get("target"), model);
  const std::vector<Field> turns = table.find("turn") ? table.get("turn").elements() : std::vector<Field>();
  if (sources.empty() || targets.size() != sources.size() ||
      (table.find("turn") && turns.size() != sources.size()))
    table.refuse("source, target and any turn must have one entry for each listed synapse");
  for (std::size_t row = 0; row < sources.size(); ++row) {
    const auto turn = static_cast<std::uint32_t>(turns.empty() ? 0 : turns[row].whole_number(0, UINT32_MAX));
    section.listed.push_back({sources[row], targets[row], turn});
  }
  if (std::ranges::adjacent_find(section.listed, std::greater_equal()) != section.listed.end())
    table.refuse("these synapses must be sorted by source, target and turn, and each listed once");
  section.choice.sources = set_of(std::move(sources));
  section.choice.targets = set_of(std::move(targets));
}

SynapseValues::Column read_column(const Field& field, const IndividualParameter& parameter,
                                  SynapseCondition condition, std::size_t rows) {
  SynapseValues::Column column = {parameter.position, {}};
  for (const Field& each : field.node().is_array() ? field.elements() : std::vector{field}) {
    const double value = column.values.emplace_back(read_synapse_parameter(each, condition));
    if (parameter.name == "Wmax" && (value < 0) != (parameter.largest < 0))
      each.must_be("of the sign that the type's Wmax has");
    if (std::abs(value) > std::abs(column.largest)) column.largest = value;
  }
  if (field.node().is_array() && column.values.size() != rows)
    field.must_be("a number, or an array with one for each listed synapse");
  return column;
}

Digest digest_of(const SynapseValues& section) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(section.choice.type);
  out.put(section.port);
  for (const NeuronSet* ends : {&section.choice.sources, &section.choice.targets}) {
    out.put(ends->range);
    out.array(ends->listed);
  }
  out.array(section.listed);
  for (const SynapseValues::Column& column : section.columns) {
    out.varint(column.position);
    out.array(column.values);
  }
  return checksum(bytes);
}

SynapseValues read_section(const Table& table, const ModelDraft& draft) {
  table.allow_only({"synapse_type", "source", "target", "turn", "receptor_type", "params"});
  SynapseValues section;
  section.choice.type = draft.synapse_types.position_of(table.get("synapse_type"));
  section.port = port_of(read_receptor(table));
  const SynapseTypeSpec& type = draft.model.synapse_types[section.choice.type];
  const Table params = table.get("params").table();
  const auto is_array = [](const auto& entry) { return entry.second.is_array(); };
  const toml::table& entries = *params.node().as_table();
  if (table.find("turn") || std::any_of(entries.begin(), entries.end(), is_array)) {
    read_listed(table, draft.model, section);
  } else {
    section.choice.sources = read_ends(table.find("source"), draft);
    section.choice.targets = read_ends(table.find("target"), draft);
  }
  Names names;
  for_each_parameter(type.model, [&](std::string_view name, double, SynapseCondition condition) {
    names.push_back(name);
    const auto field = params.find(name);
    if (!field) return;
    const IndividualParameter* own = find_individual(type, name);
    if (own == nullptr)
      field->refuse(
          fmt::format("the synapse type {} must list {} as individual", in_quotes(type.name), name));
    section.columns.push_back(read_column(*field, *own, condition, section.listed.size()));
    if (role_of(type.model, name) == SynapseRole::initial) section.has_initial_values = true;
  });
  params.allow_only(names, fmt::format("parameter of {}", name_of(type.model)));
  section.digest = digest_of(section);
  return section;
}

}  // namespace

void read_individual(const Field& names, SynapseTypeSpec& type) {
  if (modulator_of(type) || !type.schedule.empty())
    names.refuse("a type with a schedule or a volume_transmitter cannot be individual");
  std::vector<Named<IndividualParameter>> known;
  for_each_parameter(type.model, [&](std::string_view name, double value, SynapseCondition condition) {
    const bool shapes_trace = !learns(type) || role_of(type.model, name) != SynapseRole::none ||
                              condition == SynapseCondition::time_constant;
    known.emplace_back(name, IndividualParameter{name, known.size(), shapes_trace, value});
  });
  for (const Field& name : names.elements()) {
    const IndividualParameter& parameter = name.choice("parameter", known);
    const bool is_initial = role_of(type.model, parameter.name) == SynapseRole::initial;
    if (as_defined(type.model) != nullptr && (learns(type) || !is_initial))
      name.refuse("of a model in NESTML, only the initial values of short-term plasticity can be individual");
    if (parameter.name == "Wmax" && type.normalization)
      name.refuse("a type with a normalization has one Wmax for all its synapses");
    if (initial_own(type) && is_initial)
      name.refuse(fmt::format("all synapses of a {} begin with one {}", name_of(type.model), parameter.name));
    if (find_individual(type, parameter.name) == nullptr) type.individual.push_back(parameter);
  }
  std::ranges::sort(type.individual, {}, &IndividualParameter::position);
}

void read_synapse_values(const Table& document, ModelDraft& draft) {
  for (const Table& table : document.tables("synapse_values"))
    draft.model.synapse_values.push_back(std::make_shared<SynapseValues>(read_section(table, draft)));
  note_synapse_values(draft.model);
}

}  // namespace spikemux::sim
