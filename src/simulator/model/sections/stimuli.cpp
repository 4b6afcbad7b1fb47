#include <fmt/format.h>

#include "simulator/equations/neuron_equations.hpp"
#include "simulator/model/sections/defaults.hpp"
#include "simulator/model/sections/named_draws.hpp"
#include "simulator/model/sections/neuron_set.hpp"
#include "simulator/model/sections/receptors.hpp"
#include "simulator/model/values/values.hpp"
#include "simulator/stimuli/ou_noise_generator.hpp"
#include "simulator/stimuli/poisson_generator.hpp"
#include "simulator/stimuli/repeats.hpp"

namespace spikemux::sim {
namespace {

using Form = StimulusParameter::Form;

constexpr double most_spikes_per_step = 1e6;
constexpr double largest_number = 1e100;
/// Every process keeps a stimulus's pulses, spikes or changes of all turns, in up to 24 bytes each.
constexpr std::uint64_t most_repeated = 1'000'000;

/// One number, also of a list.
double read_number(const Field& field, Form form, double step_ms) {
  const double highest_hz = most_spikes_per_step * 1000 / step_ms;
  const auto require_hz_from = [&](double lowest_hz) {
    if (field.number() < lowest_hz || field.number() > highest_hz)
      field.must_be(fmt::format("from {:.6g} to {:.6g} Hz", lowest_hz, highest_hz));
  };
  switch (form) {
    case Form::rate:
    case Form::rates:
      require_hz_from(0);
      break;
    case Form::signed_rate:
      require_hz_from(-highest_hz);
      break;
    case Form::frequency:
      return std::remainder(field.number() / 1000 * step_ms, 1);
    case Form::angle:
      return std::remainder(field.number(), 360) / 360;
    case Form::flag:
      return field.flag() ? 1 : 0;
    case Form::positive:
      if (field.number() <= 0) field.must_be("above 0");
      break;
    case Form::period:
    case Form::spike_times:
    case Form::change_times:
      if (read_time(field, step_ms) == 0) field.must_be("above 0");
      return read_time(field, step_ms);
    case Form::not_negative:
      if (field.number() < 0) field.must_be("at least 0");
      [[fallthrough]];
    case Form::number:
    case Form::numbers:
    case Form::factors:
      if (std::abs(field.number()) > largest_number)
        field.must_be(fmt::format("at most {} in size", largest_number));
  }
  return field.number();
}

std::vector<double> read_list(const Field& field, Form form, double step_ms) {
  const std::vector<Field> elements = field.elements();
  std::vector<double> values;
  for (const Field& element : elements) {
    const double value = read_number(element, form, step_ms);
    if (!values.empty() && ((form == Form::spike_times && value < values.back()) ||
                            (form == Form::change_times && value <= values.back()))) {
      element.refuse(fmt::format("{} must {}, but {} follows {}", field.key(),
                                 form == Form::spike_times ? "not decrease" : "increase", element.number(),
                                 elements[values.size() - 1].number()));
    }
    values.push_back(value);
  }
  return values;
}

StimulusSettings read_parameters(const Table& table, const StimulusModel& model, double step_ms) {
  StimulusSettings settings;
  const StimulusParameter* times = nullptr;
  for (const StimulusParameter& parameter : model.parameters) {
    const auto field = table.find(parameter.name);
    if (field && parameter.is_list()) {
      if (auto list = read_list(*field, parameter.form, step_ms); !list.empty())
        settings.values[parameter.name] = std::move(list);
    } else if (field || parameter.form == Form::period) {
      const double value = field ? read_number(*field, parameter.form, step_ms) : default_period(step_ms);
      if (value != parameter.default_value) settings.values[parameter.name] = {value};
    }
    if (parameter.form == Form::change_times || parameter.form == Form::spike_times) times = &parameter;
    const bool is_left_out = parameter.form == Form::factors && settings.list(parameter).empty();
    if (times != nullptr && parameter.is_list() && !is_left_out &&
        settings.list(parameter).size() != settings.list(*times).size()) {
      field.value_or(table).refuse(fmt::format("{} must have a value for each of the {} {}, but has {}",
                                               parameter.name, settings.list(*times).size(), times->name,
                                               settings.list(parameter).size()));
    }
  }
  return settings;
}

StimulusSettings::Repeat read_repeat(const Field& field, const Stimulus& stimulus, double step_ms) {
  const StimulusSettings& settings = stimulus.settings;
  if (stimulus.model->name == OuNoiseGenerator::name)
    field.refuse("an ou_noise_generator cannot repeat; write a stimulus for each time that it is on");
  const Table table = field.table();
  table.allow_only({"every", "times"});
  const Step every = read_time(table.get("every"), step_ms);
  if (settings.stop == max_step)
    field.refuse("a stimulus that repeats needs a stop, which ends its first turn");
  if (every == 0) table.get("every").must_be("above 0");
  if (const Step turn = settings.stop - settings.start; every < turn)
    table.get("every").must_be(fmt::format("at least the {:.10g} ms from start to stop", turn * step_ms));
  std::size_t listed = 1;
  for (const auto& each : settings.values) listed = std::max(listed, each.second.size());
  const std::uint64_t most_times = std::max<std::uint64_t>(1, most_repeated / listed);
  const auto times = static_cast<std::uint32_t>(table.get("times").whole_number(1, most_times));
  return {times > 1 ? every : 0, times};
}

EarlierNoise read_earlier_noise(const Table& table, const StimulusModel& model, double step_ms) {
  Names keys = {"duration", "pause", "draws"};
  for (const StimulusParameter& parameter : model.parameters) keys.push_back(parameter.name);
  table.allow_only(keys);
  const Current current = OuNoiseGenerator::signal(read_parameters(table, model, step_ms));
  const Step duration = read_time(table.get("duration"), step_ms);
  if (duration == 0 || duration % current.noise_steps != 0)
    table.get("duration").must_be("a multiple of dt, and above 0");
  const auto pause = table.find("pause");
  const std::optional<Draws> draws = read_draws(table);
  if (!draws) table.refuse("earlier noise needs the draws that it had");
  return {.mean = current.mean.front().value,
          .std = current.std,
          .tau_ms = current.tau_ms,
          .period = current.noise_steps,
          .periods = duration / current.noise_steps,
          .pause = pause ? read_time(*pause, step_ms) : 0,
          .draws = *draws};
}

/// Also refuses unknown keys. Without a model any model's are allowed, since `model` may be the mistyped one.
const StimulusModel* read_model(const Table& table) {
  std::vector<Named<const StimulusModel*>> models;
  for (const StimulusModel& model : stimulus_models()) models.emplace_back(model.name, &model);
  const auto field = table.find("model");
  const StimulusModel* chosen = field ? field->choice("stimulus model", models) : nullptr;
  table.allow_only(keys_of_stimulus(chosen != nullptr ? chosen->name : ""));
  table.get("model");
  return chosen;
}

/// Reads a weight or delay. An array, which follows the order of `neurons`, goes into `listed`.
template <class Read>
Distribution read_for_targets(const Field& field, const std::optional<Field>& neurons,
                              const NeuronSet& targets, std::vector<double>& listed, Read read) {
  if (!field.node().is_array()) return read(field);
  const std::vector<Field> elements = field.elements();
  if (elements.size() != targets.size()) {
    field.refuse(fmt::format("{} has {} values, but the stimulus has {} targets", field.key(),
                             elements.size(), targets.size()));
  }
  if (elements.empty()) return Distribution::constant(1);
  const std::vector<Field> ids =
      neurons && neurons->node().is_array() ? neurons->elements() : std::vector<Field>();
  const auto id_in = [](const Field& id) { return id.whole_number(1, max_sources); };
  const std::uint64_t first_id = ids.empty() ? 0 : id_in(*std::ranges::min_element(ids, {}, id_in));
  listed.resize(elements.size());
  for (std::size_t i = 0; i < elements.size(); ++i) {
    if (!elements[i].node().is_number()) elements[i].must_be("a number, as it stands in an array");
    const std::size_t position =
        ids.empty() ? i : targets.position_of(targets.range.first + (id_in(ids[i]) - first_id));
    listed[position] = read(elements[i]).mean;
  }
  const auto [least, most] = std::ranges::minmax(listed);
  return {.kind = Distribution::Kind::uniform, .min = least, .max = most};
}

void read_synapses(const Table& table, Stimulus& stimulus, double step_ms) {
  const auto neurons = table.find("neurons");
  if (const auto weight = table.find("weight"))
    stimulus.weight = read_for_targets(*weight, neurons, stimulus.targets, stimulus.listed_weights,
                                       [](const Field& field) { return read_weight(field); });
  stimulus.delay_ms = Distribution::constant(step_ms);
  if (const auto delay = table.find("delay")) {
    stimulus.delay_ms = read_for_targets(*delay, neurons, stimulus.targets, stimulus.listed_delays_ms,
                                         [&](const Field& field) { return read_delay(field, step_ms); });
  }
}

Stimulus read_stimulus(const Table& table, const ModelDraft& draft) {
  const double step_ms = draft.model.step_ms;
  Stimulus stimulus;
  stimulus.origin = table.origin();
  stimulus.model = read_model(table);
  const Population& population = draft.model.populations[draft.populations.position_of(table.get("target"))];
  stimulus.targets = read_neuron_set(table.find("neurons"), population);
  read_signal(table, draft.model, stimulus);
  read_synapses(table, stimulus, step_ms);
  stimulus.receptor = read_receptor(table);
  if (!std::holds_alternative<Current>(stimulus.signal)) {
    check_receptor(table, stimulus.receptor, population);
  } else if (stimulus.receptor != 0) {
    table.get("receptor_type").must_be("0 for a current, which reaches no port");
  } else if (const NeuronEquations* own = population.model->equations;
             own != nullptr ? !own->takes_current : population.model->counts_spikes) {
    table.get("target").refuse(
        fmt::format("a {} takes no current from a {}", population.model->name, stimulus.model->name));
  }
  return stimulus;
}

Stimulus read_first_twin(const Table& table, const ModelDraft& draft) {
  table.allow_only({"target", "neurons", "delay", "draws"});
  table.get("draws");
  Stimulus twin;
  twin.model = &*std::ranges::find(stimulus_models(), PoissonGenerator::name, &StimulusModel::name);
  const Population& population = draft.model.populations[draft.populations.position_of(table.get("target"))];
  twin.targets = read_neuron_set(table.find("neurons"), population);
  twin.draws = read_draws(table, draft.model.step_ms);
  read_synapses(table, twin, draft.model.step_ms);
  name_draws(table, draft.model, twin);
  return twin;
}

}  // namespace

std::set<Stream> read_passed_streams(const Table& document) {
  std::set<Stream> streams;
  if (const auto listed = document.find(passed_streams_key)) {
    for (const Field& each : listed->elements()) streams.insert(each.whole_number(0, UINT32_MAX));
  }
  return streams;
}

Names keys_of_stimulus(std::string_view model) {
  Names keys = {"name",  "model", "target", "neurons", "weight",        "delay",
                "start", "stop",  "stream", "draws",   "receptor_type", "repeat"};
  const bool is_known = std::ranges::count(stimulus_models(), model, &StimulusModel::name) > 0;
  for (const StimulusModel& each : stimulus_models()) {
    if (is_known && each.name != model) continue;
    for (const StimulusParameter& parameter : each.parameters) keys.push_back(parameter.name);
    if (each.name == OuNoiseGenerator::name) keys.emplace_back("earlier");
  }
  return keys;
}

void read_signal(const Table& table, const Model& model, Stimulus& stimulus) {
  stimulus.settings = read_parameters(table, *stimulus.model, model.step_ms);
  stimulus.earlier.clear();
  if (const auto earlier = table.find("earlier")) {
    for (const Field& noise : earlier->elements())
      stimulus.earlier.push_back(read_earlier_noise(noise.table(), *stimulus.model, model.step_ms));
  }
  std::tie(stimulus.settings.start, stimulus.settings.stop) = read_window(table, model.step_ms);
  if (const auto repeat = table.find("repeat"))
    stimulus.settings.repeat = read_repeat(*repeat, stimulus, model.step_ms);
  stimulus.draws = read_draws(table, model.step_ms);
  make_signal(model, stimulus);
}

void make_signal(const Model& model, Stimulus& stimulus) {
  stimulus.signal = repeated_signal(*stimulus.model, stimulus.settings);
  if (auto* spikes = std::get_if<ListedSpikes>(&stimulus.signal);
      spikes != nullptr && population_of(model, stimulus.targets.range.first).model->counts_spikes)
    spikes->factors.clear();  // A parrot fires whatever the weight.
}

void read_stimuli(const Table& document, ModelDraft& draft) {
  NameIndex names("stimulus");
  const std::vector<Table> tables = document.tables("stimulus");
  StreamNumbers streams(draft.model, tables.size(), read_passed_streams(document));
  for (const Table& table : tables) {
    draft.model.stimuli.push_back(read_stimulus(table, draft));
    draft.model.stimuli.back().stream = streams.read(table);
    if (const auto name = table.find("name")) names.declare(*name);
    name_draws(table, draft.model, draft.model.stimuli.back());
  }
  for (const Table& table : document.tables(first_twin_key))
    draft.model.first_twins.push_back(read_first_twin(table, draft));
}

}  // namespace spikemux::sim
