#include "simulator/model/synapse_values.hpp"

#include <fmt/format.h>

#include "simulator/model/limits.hpp"
#include "simulator/model/sections/neuron_set.hpp"
#include "simulator/model/sections/receptors.hpp"
#include "simulator/model/values/packed.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {
namespace {

/// They may come many times, and in any order.
NeuronSet set_of(const std::vector<SourceId>& neurons) {
  const auto [first, last] = std::ranges::minmax(neurons);
  NeuronSet set = {{first, last - first + 1}};
  std::vector<bool> is_member(set.range.size);
  for (const SourceId each : neurons) is_member[each - first] = true;
  for (SourceId each = first; each <= last; ++each) {
    if (is_member[each - first]) set.listed.push_back(each);
  }
  if (set.listed.size() == set.range.size) set.listed = {};
  return set;
}

NeuronSet read_ends(const std::optional<Field>& field, const ModelDraft& draft) {
  if (!field) return {{0, static_cast<std::uint32_t>(draft.model.neurons())}};
  const Members members = read_members(*field, draft);
  if (members.range().size == members.size()) return {members.range()};
  std::vector<SourceId> neurons(members.size());
  for (std::uint32_t nth = 0; nth < members.size(); ++nth) neurons[nth] = members[nth];
  return set_of(neurons);
}

std::vector<std::uint32_t> read_whole_numbers(const Field& field) {
  if (!is_long_array(field.node())) field.must_be("an array, since the section lists its synapses");
  std::vector<std::uint32_t> numbers;
  for (const double each : read_long_array(field)) {
    if (each < 0 || each > UINT32_MAX || each != std::floor(each))
      field.refuse(fmt::format("{} must have whole numbers from 0 on, not {}", field.key(), each));
    numbers.push_back(static_cast<std::uint32_t>(each));
  }
  return numbers;
}

std::vector<SourceId> read_id_column(const Field& field, const Model& model) {
  std::vector<SourceId> neurons = read_whole_numbers(field);
  for (SourceId& each : neurons) {
    const std::optional<SourceId> neuron = neuron_with_id(model, each);
    if (!neuron)
      field.refuse(fmt::format("{} has {}, but {}", field.key(), each, describe_ids_near(each, model)));
    each = neuron.value_or(0);
  }
  return neurons;
}

void read_listed(const Table& table, const Model& model, SynapseValues& section) {
  const std::vector<SourceId> sources = read_id_column(table.get("source"), model);
  const std::vector<SourceId> targets = read_id_column(table.get("target"), model);
  const std::vector<std::uint32_t> turns =
      table.find("turn") ? read_whole_numbers(table.get("turn")) : std::vector<std::uint32_t>(sources.size());
  if (sources.empty() || targets.size() != sources.size() || turns.size() != sources.size())
    table.refuse("source, target and any turn must have one entry for each listed synapse");
  section.listed.reserve(sources.size());
  for (std::size_t row = 0; row < sources.size(); ++row)
    section.listed.push_back({sources[row], targets[row], turns[row]});
  if (std::ranges::adjacent_find(section.listed, std::greater_equal()) != section.listed.end())
    table.refuse("these synapses must be sorted by source, target and turn, and each listed once");
  section.choice.sources = set_of(sources);
  section.choice.targets = set_of(targets);
}

SynapseValues::Column read_column(const Field& field, const IndividualParameter& parameter,
                                  SynapseCondition condition, std::size_t rows) {
  SynapseValues::Column column = {parameter.position, read_long_array(field)};
  for (const double value : column.values) {
    std::string_view demand = broken_demand(value, condition);
    if (parameter.name == "Wmax" && (value < 0) != (parameter.largest < 0))
      demand = "of the sign that the type's Wmax has";
    if (!demand.empty()) field.refuse(fmt::format("{} must be {}, not {}", field.key(), demand, value));
    if (std::abs(value) > std::abs(column.largest)) column.largest = value;
  }
  if (is_long_array(field.node()) && column.values.size() != rows)
    field.refuse(
        fmt::format("{} must be a number, or an array with one for each listed synapse", field.key()));
  return column;
}

Digest digest_of(const SynapseValues& section) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(section.choice.type);
  out.put(section.port.value_or(0));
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
  if (const Receptor receptor = read_receptor(table); receptor > 0) section.port = port_of(receptor);
  const SynapseTypeSpec& type = draft.model.synapse_types[section.choice.type];
  const Table params = table.get("params").table();
  const auto is_array = [](const auto& entry) { return is_long_array(entry.second); };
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
