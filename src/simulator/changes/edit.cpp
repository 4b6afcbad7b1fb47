#include "simulator/changes/edit.hpp"

#include <fmt/format.h>

#include "simulator/changes/edit_text.hpp"
#include "simulator/changes/rewiring.hpp"
#include "simulator/changes/single_weights.hpp"
#include "simulator/changes/variants.hpp"
#include "simulator/dynamics/groups/neuron_group.hpp"
#include "simulator/dynamics/input/grid_change.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/branches/branch_limits.hpp"
#include "simulator/model/limits.hpp"
#include "simulator/model/sections/gain.hpp"
#include "simulator/model/sections/listed_draws.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/synapse_values.hpp"
#include "simulator/model/values/values.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

ModelDraft empty_draft(const Model& model) {
  ModelDraft draft;
  draft.model.seed = model.seed;
  draft.model.step_ms = model.step_ms;
  return draft;
}

/// Stimuli and recorders do not need the populations' parameters, which may be long lists.
ModelDraft draft_for_devices(const Model& model) {
  ModelDraft draft = empty_draft(model);
  draft.model.synapse_types = model.synapse_types;
  for (const SynapseTypeSpec& each : model.synapse_types) draft.synapse_types.add(each.name);
  for (const Population& each : model.populations) {
    draft.populations.add(each.name);
    Population& outline = draft.model.populations.emplace_back();
    std::tie(outline.name, outline.neurons, outline.skipped_ids, outline.model, outline.ports) =
        std::tie(each.name, each.neurons, each.skipped_ids, each.model, each.ports);
  }
  return draft;
}

/// Returns whether the time constant of a trace differs.
bool take_values(Population given, Population& population) {
  if (given.name != population.name || given.neurons.size != population.neurons.size ||
      given.shape() != population.shape() || given.recorded < population.recorded) {
    throw InputError(given.origin +
                     ": a population keeps its name, size, model and ports, and records no fewer neurons");
  }
  const bool differs = std::ranges::any_of(population.model->parameters, [&](const NeuronParameter& each) {
    return is_of_trace(each) &&
           value_digest(given.parameters.at(each.key)) != value_digest(population.parameters.at(each.key));
  });
  population.recorded = given.recorded;
  population.silent = std::move(given.silent);
  population.frozen = std::move(given.frozen);
  population.parameters = std::move(given.parameters);
  population.port_parameters = std::move(given.port_parameters);
  population.origin = std::move(given.origin);
  return differs;
}

void take_gain(const Table& table, const Model& model, Projection& projection) {
  table.allow_only({"gain"});
  const Field gain = table.get("gain");
  projection = with_gain(model, projection, read_gain(gain));
  for (const double weight : {range_of(projection.weight).low, range_of(projection.weight).high}) {
    if (!is_valid_weight(weight)) gain.refuse("with this gain, " + describe_bad_weight(weight));
  }
}

std::size_t variable_of(const Population& population, const Field& name) {
  std::vector<Named<std::size_t>> variables;
  for (const Recordable& each : population.model->recordables)
    variables.emplace_back(each.name, each.variable);
  return name.choice("variable", variables);
}

const NeuronParameter& parameter_of(const Population& population, const Field& name, bool is_initial) {
  std::vector<Named<const NeuronParameter*>> parameters;
  for (const NeuronParameter& each : population.model->parameters) {
    if (each.is_initial == is_initial) parameters.emplace_back(each.name, &each);
  }
  return *name.choice("parameter", parameters);
}

/// Puts the table's values into the parameter's array. Returns their neurons, ascending.
std::vector<SourceId> take_listed(const Table& table, const NeuronParameter& parameter, double step_ms,
                                  Population& population) {
  const std::vector<Field> places = table.get("neurons").elements(), values = table.get("values").elements();
  if (values.size() != places.size()) table.get("values").must_be("as many as the neurons");
  auto& all = std::get<std::vector<double>>(population.parameters.at(parameter.key));
  std::vector<SourceId> neurons;
  for (std::size_t nth = 0; nth < places.size(); ++nth) {
    const auto place = static_cast<SourceId>(places[nth].whole_number(0, population.neurons.size - 1));
    all[place] = read_parameter(values[nth], parameter, step_ms);
    neurons.push_back(population.neurons.first + place);
  }
  std::ranges::sort(neurons);
  return neurons;
}

std::vector<Stimulus> read_variants(const Table& edit, const Model& model) {
  std::vector<Stimulus> variants;
  variants.reserve(model.stimuli.size());
  for_each_variant(edit, model.stimuli.size(), [&](std::size_t old, const toml::table& keys) {
    read_signal({keys, "variants"}, model, variants.emplace_back(model.stimuli[old]));
  });
  return variants;
}

std::optional<Model> read_rewiring(toml::table& edit, const Model& model) {
  const Rewiring rewiring(edit);
  return rewiring.is_empty() ? std::nullopt : std::optional(rewiring.applied_to(model));
}

}  // namespace

struct Edit::Sections {
  Sections(const Model& unedited, ByteView text)
      : root(parse_edit(text)),
        rewired(read_rewiring(root, unedited)),
        model(rewired ? *rewired : unedited),
        old_types(unedited.synapse_types.size()),
        table(root, edit_name, model.quirks),
        variants(read_variants(table, model)),
        stimuli(table, "stimulus", model.stimuli.size() + variants.size()),
        recorders(table, "recorder", model.recorders.size()),
        devices(draft_for_devices(model)) {}

  toml::table root;
  std::optional<Model> rewired;
  const Model& model;  ///< To which the other sections refer.
  std::size_t old_types;
  Table table;
  std::vector<std::pair<std::size_t, Step>> endings;
  std::vector<Stimulus> variants;
  SectionOrder stimuli;
  SectionOrder recorders;
  ModelDraft devices;            ///< Has the new ones.
  std::optional<Model> network;  ///< With all else edited, if there is anything else.
};

Edit::Edit(const Model& unedited, ByteView text)
    : sections_(std::make_unique<Sections>(unedited, text)), rewires_(sections_->rewired.has_value()) {
  const Model& model = sections_->model;
  const Table& table = sections_->table;
  table.allow_only({"order", "restart", "synapse_type", "synapse_values", "population", "projection",
                    "stimulus", "recorder", "values", "state", "ending", "variants", "weights",
                    listed_draws_key});
  for_each_ending(table, model.stimuli.size(), [&](std::size_t at, const Table& ending) {
    const Step stop = read_window(ending, model.step_ms).second;
    if (stop < model.stimuli[at].settings.start) ending.get("stop").must_be("at least start");
    sections_->endings.emplace_back(at, stop);
  });
  read_stimuli(table, sections_->devices);
  read_recorders(table, sections_->devices);
  renewal_.stimuli = sections_->stimuli.changes() || !sections_->endings.empty();
  renewal_.recorders = sections_->recorders.changes();
  if (rewires_ || table.find("synapse_type") || table.get("order").table().find("synapse_values") ||
      table.find("population") || table.find("projection") || table.find("values") || table.find("weights"))
    read_network(model);
  read_restarts(model);
  const std::optional<Model>& edited = sections_->network;
  for (const Table& state : table.tables("state")) read_state(state, edited ? *edited : model);
}

Edit::~Edit() = default;

toml::table& Edit::sections() { return sections_->root; }

// These only change which spikes are fired or recorded. A kind of section that is not listed counts as
// harmful.
bool Edit::leaves_learning() const {
  const auto has_only_harmless = [](const toml::table& sections) {
    static const std::set<std::string_view> harmless = {"order",    "stimulus",      "ending", "variants",
                                                        "recorder", "population",    "values", "state",
                                                        "restart",  listed_draws_key};
    for (const auto& [kind, given] : sections) {
      if (!harmless.contains(kind.str())) return false;
    }
    return true;
  };
  return has_only_harmless(sections_->root) && !needs_build() && !renewal_.synapse_types &&
         !renewal_.tau_minus;
}

void Edit::read_network(const Model& model) {
  const Table& table = sections_->table;
  Model& network = sections_->network.emplace(model);
  ModelDraft given = empty_draft(model);

  read_synapse_types(table, given);
  auto type = given.model.synapse_types.begin();  // The first is the built-in one.
  for (const std::size_t at :
       SectionOrder(table, "synapse_type", model.synapse_types.size() - 1).replaced()) {
    SynapseTypeSpec& own = network.synapse_types[at + 1];
    if (++type; type->name != own.name || !are_one_model(type->model, own.model))
      table.refuse("a synapse type keeps its name and model");
    for_each_parameter(type->model, [&](std::string_view name, double value, SynapseCondition /*condition*/) {
      if (role_of(own.model, name) == SynapseRole::fixed && synapse_parameter(own.model, name) != value)
        table.refuse(std::string(name) + " shapes a trace of this rule in NESTML, and so cannot change");
    });
    if (!own.schedule.empty() || !type->schedule.empty())
      table.refuse("a type with a schedule cannot be edited");
    if (!renewal_.synapse_types) keep_learned_ranges(network);
    type->transmitter = own.transmitter;
    own = *type;
    changed_types_.insert_or_assign(static_cast<SynapseType>(at + 1), own);
    renewal_.synapse_types = true;
  }
  read_individual_values(model, network);
  changes_grid_ = renewal_.synapse_types && (types_change_the_grid(model, network) ||
                                             InputGrid(model).limit() != InputGrid(network).limit());

  if (table.find("population")) read_populations(table, given);
  auto population = given.model.populations.begin();
  for (const std::size_t at : SectionOrder(table, "population", model.populations.size()).replaced()) {
    if (take_values(std::move(*population++), network.populations[at])) renewal_.tau_minus = true;
    renewal_.populations[at];
  }
  for (const Table& values : table.tables("values")) read_values(values, network);

  const std::vector<Table> gains = table.tables("projection");
  reweighted_ = SectionOrder(table, "projection", model.projections.size()).replaced();
  for (std::size_t nth = 0; nth < gains.size(); ++nth)
    take_gain(gains[nth], network, network.projections[reweighted_[nth]]);
  const SingleWeights singles(table, model.projections.size());
  for (const std::size_t at : singles.projections()) {
    Gain gain = network.projections[at].gain;
    gain.set = {singles.merged_with(gain.set, at)};
    network.projections[at] = with_gain(network, network.projections[at], gain);
    if (std::ranges::find(reweighted_, at) == reweighted_.end()) reweighted_.push_back(at);
  }
  if (needs_build()) static_cast<void>(InputGrid(network));
  check_neurons(network);
  // Later messages must name a place that the user still has.
  for (std::size_t at = 0; at < model.populations.size(); ++at)
    network.populations[at].origin = model.populations[at].origin;
}

void Edit::read_individual_values(const Model& model, Model& network) {
  const SectionOrder order(sections_->table, "synapse_values", model.synapse_values.size());
  if (order.changes() && !std::exchange(renewal_.synapse_types, true)) keep_learned_ranges(network);
  if (!renewal_.synapse_types) return;
  ModelDraft& draft = sections_->devices;
  draft.model.synapse_types = network.synapse_types;
  read_synapse_values(sections_->table, draft);
  network.synapse_values = order.merge(model.synapse_values, draft.model.synapse_values);
  note_synapse_values(network);
  for (SynapseType type = 0; type < model.synapse_types.size(); ++type) {
    const std::string& name = model.synapse_types[type].name;
    const std::string obstacle = obstacle_to_individual(model, network, type);
    const bool begins_now = type >= sections_->old_types && !learns(model.synapse_types[type]);
    if (!obstacle.empty() && !begins_now) sections_->table.refuse(fmt::format("{} {}", name, obstacle));
    if (as_defined(model.synapse_types[type].model) != nullptr && reverses_weights(model, network, type))
      sections_->table.refuse(name + " must keep the sign of its weights");
  }
}

void Edit::read_values(const Table& table, Model& network) {
  table.allow_only({"population", "name", "neurons", "values", "others"});
  Population& population =
      network.populations[sections_->devices.populations.position_of(table.get("population"))];
  const NeuronParameter& parameter = parameter_of(population, table.get("name"), false);
  NeuronValue& all = population.parameters.at(parameter.key);
  if (const auto others = table.find("others"))
    all = std::vector(population.neurons.size, read_parameter(*others, parameter, network.step_ms));
  if (std::holds_alternative<Distribution>(all)) table.get("name").must_be("a parameter that is an array");
  for (const SourceId neuron : take_listed(table, parameter, network.step_ms, population))
    renewal_.neurons[neuron];
  if (is_of_trace(parameter)) renewal_.tau_minus = true;
  population.origin = table.origin();
}

void Edit::read_state(const Table& table, const Model& edited) {
  table.allow_only({"population", "name", "neurons", "values"});
  // A copy, since a later restart of all its neurons must find the initial values as they were.
  Population population =
      edited.populations[sections_->devices.populations.position_of(table.get("population"))];
  const NeuronParameter& parameter = parameter_of(population, table.get("name"), true);
  population.parameters.at(parameter.key) = std::vector<double>(population.neurons.size);
  const std::vector<SourceId> neurons = take_listed(table, parameter, edited.step_ms, population);
  const std::vector<NeuronSetup> setups = set_up_neurons(edited, population, neurons);
  const std::size_t variable = variable_of(population, table.get("name"));
  for (std::size_t nth = 0; nth < neurons.size(); ++nth)
    renewal_.neurons[neurons[nth]][variable] = setups[nth].state[variable];
}

void Edit::read_restarts(const Model& model) {
  for (const Table& restart : sections_->table.tables("restart")) {
    restart.allow_only({"population", "name"});
    const std::size_t at = sections_->devices.populations.position_of(restart.get("population"));
    renewal_.populations[at].push_back(variable_of(model.populations[at], restart.get("name")));
    restarts_.insert({"population", at, restart.get("name").text()});
  }
}

void Edit::apply(Model& model) {
  if (sections_->rewired) model = *sections_->rewired;
  Model& devices = sections_->devices.model;
  if (renewal_.stimuli) {
    for (const auto& [at, stop] : sections_->endings) {
      model.stimuli[at].settings.stop = stop;
      make_signal(model, model.stimuli[at]);
    }
    model.stimuli = sections_->stimuli.merge(std::move(model.stimuli), std::move(devices.stimuli),
                                             std::move(sections_->variants));
    for (Stream at = 0; at < model.stimuli.size(); ++at) model.stimuli[at].stream = at;
  }
  if (renewal_.recorders)
    model.recorders = sections_->recorders.merge(std::move(model.recorders), std::move(devices.recorders));
  if (!sections_->network) return;
  Model& network = *sections_->network;
  if (renewal_.synapse_types) keep_learned_ranges(model);
  std::ranges::move(network.synapse_types, model.synapse_types.begin());
  model.synapse_values = std::move(network.synapse_values);
  std::ranges::move(network.populations, model.populations.begin());
  if (needs_build()) model.projections = std::move(network.projections);
}

}  // namespace spikemux::sim
