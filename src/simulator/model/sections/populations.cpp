#include <fmt/format.h>

#include <algorithm>

#include "simulator/model/sections/listed_draws.hpp"
#include "simulator/model/sections/named_draws.hpp"
#include "simulator/model/sections/positions.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/values/nestml_source.hpp"
#include "simulator/model/values/numbered_lists.hpp"
#include "simulator/model/values/values.hpp"
#include "simulator/nestml/library.hpp"
#include "simulator/nestml/neuron.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

using Form = NeuronParameter::Form;

/// When so many draws are expected to break a condition, no seed will do. Rarer ones show when drawn.
constexpr double hopeless_draws = 20;

NeuronValue read_drawn(const Field& field, const NeuronParameter& parameter, const Population& population,
                       const Model& model) {
  Distribution distribution = read_distribution(field, position_inputs(population));
  count_within(population, model, distribution.draws);
  if (distribution.expression && distribution.expression->has_inputs())
    return values_by_position(distribution, population, model.seed, parameter.key);
  if (parameter.form == Form::any) return distribution;
  const std::uint32_t neurons = population.neurons.size;
  const double share = share_below(distribution, 0);
  if (share * neurons >= std::min<double>(hopeless_draws, neurons)) {
    field.refuse(fmt::format("{} must not be negative, but {:.2g}% of its draws would be; give it a min",
                             field.key(), 100 * share));
  }
  return distribution;
}

NeuronValue read_value(const Field& given, const NeuronParameter& parameter, const Population& population,
                       const Model& model) {
  const Field field = value_under_seed(given, model.seed);
  if ((field.node().is_table() || field.node().is_string()) && parameter.form != Form::flag)
    return read_drawn(field, parameter, population, model);
  if (!field.node().is_array())
    return Distribution::constant(read_parameter(field, parameter, model.step_ms));
  std::vector<double> values;
  for (const Field& element : field.elements())
    values.push_back(read_parameter(element, parameter, model.step_ms));
  require_one_for_each(field, values.size(), population.neurons.size);
  return values;
}

ValueRange range_at(const NeuronValue& value, std::size_t index) {
  if (const auto* values = std::get_if<std::vector<double>>(&value))
    return {(*values)[index], (*values)[index]};
  return range_of(std::get<Distribution>(value));
}

void check_condition(const Table& params, const Population& population, const Below& condition) {
  const NeuronValue& lower = population.parameters.at(condition.lower.key);
  const NeuronValue& upper = population.parameters.at(condition.upper.key);
  const bool listed = !std::holds_alternative<Distribution>(lower) ||  //
                      !std::holds_alternative<Distribution>(upper);
  for (std::size_t index = 0; index < (listed ? population.neurons.size : 1); ++index) {
    const double lower_mv = range_at(lower, index).low;
    const double upper_mv = range_at(upper, index).high;
    if (condition.holds(lower_mv, upper_mv)) continue;
    const std::string_view low = condition.lower.name, high = condition.upper.name;
    const std::string demand = condition.lower.form == Form::flag
                                   ? fmt::format("{} needs {} to be true", low, high)
                                   : fmt::format("{} ({} mV) must be {} {} ({} mV)", low, lower_mv,
                                                 condition.relation(), high, upper_mv);
    params.get(params.find(low) ? low : high)
        .refuse(demand + (listed ? fmt::format(" for the population's neuron {}", index + 1) : ""));
  }
}

bool draws_by_position(const Field& field, const Population& population) {
  if (!field.node().is_table() && !field.node().is_string()) return false;
  const Distribution value = read_distribution(field, position_inputs(population));
  return value.expression && !value.draws && value.expression->has_inputs() &&
         value.expression->has_random_terms();
}

/// The first list gives the number of ports. One that is left out has its default for each.
void read_port_parameters(const std::optional<Table>& params, Population& population, const Model& model) {
  for (const NeuronParameter& parameter : population.model->each_port.parameters) {
    const bool is_first = population.port_parameters.empty();
    std::vector<NeuronValue>& values = population.port_parameters[parameter.key];
    const std::optional<Field> field = params ? params->find(parameter.name) : std::nullopt;
    if (!field) {
      values.assign(population.ports, Distribution::constant(parameter.default_value));
      continue;
    }
    if (!field->node().is_array()) field->must_be("an array with an entry for each port");
    const std::vector<Field> entries = field->elements();
    if (is_first) population.ports = std::clamp<std::size_t>(entries.size(), 1, most_ports);
    if (entries.size() != population.ports) {
      field->refuse(fmt::format(
          "{} has {} entries, but must have one for each of {} ports", parameter.name, entries.size(),
          is_first ? fmt::format("1 to {}", most_ports) : fmt::to_string(population.ports)));
    }
    bool is_key_taken = false;  // The first to be drawn here has the list's own key.
    for (const Field& entry : entries) {
      const NeuronParameter own = is_key_taken ? parameter.entry(values.size()) : parameter;
      values.push_back(read_value(entry, own, population, model));
      is_key_taken |= draws_by_position(entry, population) && !entry.quirks().has(Quirk::shared_port_draws);
    }
  }
}

/// The lists that do not go by the ports. One that is left out keeps its default length.
void read_short_lists(const Table& params, Population& population, const Model& model) {
  const NeuronParameter* first_list = nullptr;
  std::size_t length = 0;
  for (const NeuronParameter& head : population.model->parameters) {
    if (head.list_length == 0 || head.list_position != 0) continue;
    const std::span list(&head, most_entries);
    const std::optional<Field> field = params.find(head.name);
    if (field && (!field->node().is_array() || field->elements().size() > most_entries))
      field->must_be(fmt::format("an array of at most {} entries", most_entries));
    const std::vector<Field> entries = field ? field->elements() : std::vector<Field>();
    const std::size_t own_length = field ? entries.size() : head.list_length;
    if (first_list == nullptr) {
      first_list = &head;
      length = own_length;
    } else if (own_length != length) {
      params.get(field ? head.name : first_list->name)
          .refuse(fmt::format("{} has {} entries and {} has {}; give both the same number", first_list->name,
                              length, head.name, own_length));
    }
    for (std::size_t i = 0; field && i < most_entries; ++i) {
      population.parameters[list[i].key] = i < length ? read_value(entries[i], list[i], population, model)
                                                      : Distribution::constant(list.back().default_value);
    }
  }
}

/// Populations with the same NESTML text share a model.
using DefinedModels = std::map<nestml::Source, std::shared_ptr<const NeuronModel>>;

void read_defined_model(const Field& field, const ModelDraft& draft, DefinedModels& defined,
                        Population& population) {
  const auto [entry, is_new] = defined.try_emplace(read_nestml_source(field, draft.folder));
  if (is_new) entry->second = nestml::define_neuron(entry->first, draft.model.step_ms);
  population.defined_model = entry->second;
  population.model = entry->second.get();
  population.ports = std::max<Port>(1, population.model->port_names.size());
}

const NeuronModel* read_neuron_model(const Field& field) {
  std::vector<Named<const NeuronModel*>> models;
  for (const NeuronModel& model : neuron_models()) models.emplace_back(model.name, &model);
  // Only for the message, since names_nestml() has taken these.
  for (const nestml::LibraryModel& model : nestml::library()) models.emplace_back(model.name, nullptr);
  return field.choice("neuron model", models);
}

/// In the library's neurons, as in NEST, an array is the whole list, and the last entry's default marks those
/// that it lacks. In a user's text, those keep their defaults.
void read_numbered_lists(const Table& params, const NumberedLists& lists, bool are_whole,
                         Population& population, const Model& model) {
  for (const auto& [name, list] : lists) {
    const std::optional<Field> field = params.find(name);
    if (!field) continue;
    if (!field->node().is_array() || field->elements().size() > list.size())
      field->must_be(fmt::format("an array of at most {} entries", list.size()));
    const std::vector<Field> entries = field->elements();
    for (std::size_t i = 0; i < (are_whole ? list.size() : entries.size()); ++i) {
      if (params.find(list[i]->name)) field->refuse(fmt::format("give either {} or {}", name, list[i]->name));
      population.parameters[list[i]->key] = i < entries.size()
                                                ? read_value(entries[i], *list[i], population, model)
                                                : Distribution::constant(list.back()->default_value);
    }
  }
}

void read_parameters(const Table& table, Population& population, const Model& model) {
  Names names;
  for (const NeuronParameter& parameter : population.model->parameters) {
    if (parameter.list_position == 0) names.push_back(parameter.name);
    population.parameters[parameter.key] = Distribution::constant(parameter.default_value);
  }
  for (const NeuronParameter& parameter : population.model->each_port.parameters)
    names.push_back(parameter.name);
  if (!table.find("params")) return read_port_parameters({}, population, model);
  const Table params = table.get("params").table();
  const NumberedLists lists = numbered_lists(*population.model);
  for (const auto& [name, list] : lists) names.push_back(name);
  params.allow_only(names, fmt::format("parameter of {}", population.model->name));
  read_numbered_lists(params, lists, names_library_model(table.get("model").node()), population, model);
  for (const NeuronParameter& parameter : population.model->parameters) {
    if (const auto field = params.find(parameter.name); field && parameter.list_length == 0) {
      population.parameters[parameter.key] = read_value(*field, parameter, population, model);
    }
  }
  read_short_lists(params, population, model);
  read_port_parameters(params, population, model);
  for (const Below& condition : population.model->conditions) check_condition(params, population, condition);
}

std::uint32_t read_recorded(const std::optional<Field>& record, std::uint32_t neurons) {
  if (!record) return neurons;
  if (record->node().is_boolean()) return record->flag() ? neurons : 0;
  if (!record->node().is_number()) record->must_be("true, false or a number of neurons");
  return record->whole_number(0, neurons);
}

NeuronRange read_range(const Field& size, std::uint64_t first) {
  const std::uint64_t neurons = size.whole_number(1, max_sources);
  if (first + neurons > max_sources) {
    size.refuse(fmt::format("this makes {} neurons, and the limit is {}", first + neurons, max_sources));
  }
  return {static_cast<SourceId>(first), static_cast<std::uint32_t>(neurons)};
}

/// Ids ascend, so that whatever is sorted by neuron is sorted by id. `model` has the earlier populations.
std::uint32_t read_skipped_ids(const Table& table, NeuronRange neurons, const Model& model) {
  const std::uint64_t taken = model.populations.empty() ? 0 : model.populations.back().last_id();
  const auto given = table.find("first_id");
  const std::uint64_t first_id = given ? given->whole_number(1, max_sources) : taken + 1;
  if (first_id <= taken)
    given.value().must_be(fmt::format("above {}, the last id of the population before", taken));
  if (const std::uint64_t last_id = first_id + neurons.size - 1; last_id > max_sources)
    table.get("size").refuse(
        fmt::format("this makes ids up to {}, and the limit is {}", last_id, max_sources));
  return static_cast<std::uint32_t>(first_id - 1 - neurons.first);
}

/// Empty if all are false.
std::vector<bool> read_flags(const std::optional<Field>& field, std::uint32_t size) {
  std::vector<bool> flags;
  if (!field) return flags;
  if (!field->node().is_array()) {
    flags.assign(size, field->flag());
  } else {
    for (const Field& each : field->elements()) flags.push_back(each.flag());
  }
  if (flags.size() != size) field->must_be(fmt::format("true, false, or an array of {} of those", size));
  return std::find(flags.begin(), flags.end(), true) != flags.end() ? flags : std::vector<bool>();
}

}  // namespace

double read_parameter(const Field& field, const NeuronParameter& parameter, double step_ms) {
  const Form form = parameter.form;
  if (form == Form::flag || (form == Form::flag_or_number && field.node().is_boolean()))
    return field.flag() ? 1 : 0;
  const double value = field.number_or(parameter.allowed_infinity);
  if (form == Form::positive && value <= 0) field.must_be("above 0");
  if (form == Form::not_negative && value < 0) field.must_be("at least 0");
  if (form == Form::fraction && (value < 0 || value > 1)) field.must_be("from 0 to 1");
  if (form == Form::duration && (value < 0 || value > max_step * step_ms)) {
    field.must_be(fmt::format("from 0 to {:.13g} ms", max_step * step_ms));
  }
  return value;
}

void read_populations(const Table& document, ModelDraft& draft) {
  const std::vector<Table> tables = document.tables("population");
  StreamNumbers streams(draft.model, tables.size());
  DefinedModels defined;
  for (const Table& table : tables) {
    table.allow_only({"name", "size", "first_id", "model", "record", "params", "stream",
                      "tau_minus_at_spikes", "positions", "silent", "frozen"});
    draft.populations.declare(table.get("name"));
    Population population;
    population.name = table.get("name").text();
    population.origin = table.origin();
    population.stream = streams.read(table);
    name_draws(table, draft.model, population);
    population.neurons = read_range(table.get("size"), draft.model.neurons());
    population.skipped_ids = read_skipped_ids(table, population.neurons, draft.model);
    if (const Field model = table.get("model"); names_nestml(model.node())) {
      read_defined_model(model, draft, defined, population);
    } else {
      population.model = read_neuron_model(model);
    }
    population.recorded = read_recorded(table.find("record"), population.neurons.size);
    population.silent = read_flags(table.find("silent"), population.neurons.size);
    population.frozen = read_flags(table.find("frozen"), population.neurons.size);
    if (const auto positions = table.find("positions"))
      population.layer = read_positions(positions->table(), population, draft.model);
    read_parameters(table, population, draft.model);
    if (const auto tau = table.find("tau_minus_at_spikes")) {
      population.tau_minus_at_spikes = read_value(*tau, CommonParameters::tau_minus, population, draft.model);
    }
    draft.model.populations.push_back(std::move(population));
  }
  if (draft.model.populations.empty()) document.refuse("a model needs at least one [[population]]");
}

}  // namespace spikemux::sim
