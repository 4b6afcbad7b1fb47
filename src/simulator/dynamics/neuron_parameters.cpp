#include "simulator/dynamics/neuron_parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "simulator/dynamics/fine_thresholds.hpp"
#include "simulator/equations/neuron_equations.hpp"
#include "simulator/model/sections/vain_streams.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/durations.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {
namespace {

using Form = NeuronParameter::Form;
using Common = CommonParameters;

bool has_own_stream(const Model& model, const Population& population) {
  return !population.old_first &&
         population.stream != find_population(model.populations, population.neurons.first);
}

/// A stream of its own goes by the place in the population, so that the draws move with it.
PopulationDraws draws_of(const Model& model, const Population& population) {
  const std::int64_t first = population.neurons.first;
  if (has_own_stream(model, population)) return {mix(mix(model.seed) + population.stream), -first};
  return {model.seed, population.old_first.value_or(population.neurons.first) - first};
}

std::vector<double> values_of(const Model& model, const Population& population,
                              const NeuronParameter& parameter, const NeuronValue& value,
                              std::span<const SourceId> neurons) {
  std::vector<double> values(neurons.size());
  if (const auto* list = std::get_if<std::vector<double>>(&value)) {
    for (std::size_t i = 0; i < neurons.size(); ++i)
      values[i] = (*list)[neurons[i] - population.neurons.first];
  } else if (!takes_populations_stream(value)) {
    draw(std::get<Distribution>(value), {model.seed, Purpose::neuron_parameter, parameter.key}, neurons,
         values);
  } else {
    const auto [seed, to_place] = draws_of(model, population);
    std::vector<SourceId> places(neurons.begin(), neurons.end());
    for (SourceId& place : places) place += static_cast<SourceId>(to_place);
    draw(std::get<Distribution>(value), {seed, Purpose::neuron_parameter, parameter.key}, places, values);
  }
  return values;
}

/// The condition that the value breaks; empty if none.
std::string_view broken_condition(const NeuronParameter& parameter, double value) {
  const Form form = parameter.form;
  if (!std::isfinite(value) && value != parameter.allowed_infinity) return "finite";
  if ((form == Form::duration || form == Form::not_negative) && value < 0) return "at least 0";
  if (form == Form::fraction && (value < 0 || value > 1)) return "from 0 to 1";
  return form == Form::positive && value <= 0 ? "above 0" : "";
}

[[noreturn]] void refuse(const Population& population, SourceId neuron, const NeuronParameter& parameter,
                         double value, std::string_view condition) {
  throw InputError(fmt::format(
      "{}: neuron {} of population '{}' drew {} = {:.6g}, which must be {}; "
      "limit the distribution with min or max",
      population.origin, population.id_of(neuron), population.name, parameter.name, value, condition));
}

/// One of a neuron's numbers: a parameter, or a port's entry of one.
struct Setting {
  NeuronParameter parameter;
  const NeuronValue* value;
};

/// In the order in which NeuronModel::set_up takes them.
std::vector<Setting> settings_of(const Population& population) {
  std::vector<Setting> settings;
  for (const NeuronParameter& parameter : population.model->parameters)
    settings.push_back({parameter, &population.parameters.at(parameter.key)});
  for (Port port = 0; port < population.ports; ++port) {
    for (const NeuronParameter& parameter : population.model->each_port.parameters)
      settings.push_back({parameter.entry(port), &population.port_parameters.at(parameter.key)[port]});
  }
  return settings;
}

/// By key, the parameters that the population draws from its stream.
std::multimap<std::uint32_t, Distribution> drawn_from_stream(const Population& population) {
  std::vector<Setting> settings = settings_of(population);
  if (population.tau_minus_at_spikes)
    settings.push_back({Common::tau_minus, &*population.tau_minus_at_spikes});
  std::multimap<std::uint32_t, Distribution> drawn;
  for (const auto& [parameter, value] : settings) {
    if (takes_populations_stream(*value)) drawn.emplace(parameter.key, std::get<Distribution>(*value));
  }
  return drawn;
}

/// Of the population's draws of one parameter.
std::vector<Digest> laws_of(const Population& population, std::uint32_t key) {
  std::vector<Digest> laws;
  for (const auto& [own, law] : drawn_from_stream(population)) {
    if (own == key) laws.push_back(value_digest(law));
  }
  return laws;
}

bool has_random_term(const Expression& expression, const Expression::Term& term, Stream number) {
  return (number != 0 && term.stream == number) ||
         std::ranges::any_of(term.operands, [&](Expression::TermId id) {
           return has_random_term(expression, expression.term(id), number);
         });
}

/// As NeuronModel::set_up takes them.
std::vector<double> checked_parameters(const Model& model, const Population& population,
                                       std::span<const SourceId> neurons) {
  const std::vector<Setting> settings = settings_of(population);
  std::vector<double> all(neurons.size() * settings.size());
  for (std::size_t position = 0; position < settings.size(); ++position) {
    const auto& [parameter, value] = settings[position];
    const std::vector<double> values = values_of(model, population, parameter, *value, neurons);
    for (std::size_t i = 0; i < neurons.size(); ++i) {
      const std::string_view condition = broken_condition(parameter, values[i]);
      if (!condition.empty()) refuse(population, neurons[i], parameter, values[i], condition);
      all[i * settings.size() + position] =
          parameter.form == Form::duration ? in_whole_steps(values[i], model.step_ms) : values[i];
    }
  }
  for (const Below& condition : population.model->conditions) {
    const NeuronParameter &lower = condition.lower, &upper = condition.upper;
    const std::vector<double> lows = parameter_values(model, population, lower, neurons);
    const std::vector<double> highs = parameter_values(model, population, upper, neurons);
    for (std::size_t i = 0; i < neurons.size(); ++i) {
      if (!condition.holds(lows[i], highs[i]))
        refuse(population, neurons[i], lower, lows[i],
               fmt::format("{} its {} of {:.6g}", condition.relation(), upper.name, highs[i]));
    }
  }
  for (std::size_t i = 0; population.model->equations != nullptr && i < neurons.size(); ++i) {
    const std::span own = std::span(all).subspan(i * settings.size(), settings.size());
    if (const auto broken = population.model->equations->broken_condition(own)) {
      throw InputError(fmt::format("{}: neuron {} of population '{}' breaks {}", population.origin,
                                   population.id_of(neurons[i]), population.name, *broken));
    }
  }
  return all;
}

ValueRange range_of(const NeuronValue& value) {
  const auto* list = std::get_if<std::vector<double>>(&value);
  if (list == nullptr) return sim::range_of(std::get<Distribution>(value));
  const auto [low, high] = std::minmax_element(list->begin(), list->end());
  return {*low, *high};
}

bool surely_valid(const Population& population) {
  const NeuronEquations* equations = population.model->equations;
  std::vector<double> lows;
  for (const auto& [parameter, value] : settings_of(population)) {
    const ValueRange range = range_of(*value);
    if (equations != nullptr && equations->check.reads[lows.size()] && range.low != range.high) return false;
    lows.push_back(range.low);
    if (!broken_condition(parameter, range.low).empty()) return false;
    if (!broken_condition(parameter, range.high).empty()) return false;
  }
  if (equations != nullptr) return !equations->broken_condition(lows);
  return std::ranges::all_of(population.model->conditions, [&](const Below& each) {
    return each.holds(range_of(population.parameters.at(each.lower.key)).high,
                      range_of(population.parameters.at(each.upper.key)).low);
  });
}

bool has_defined_rules(const Model& model) {
  return std::ranges::any_of(model.synapse_types,
                             [](const SynapseTypeSpec& type) { return as_defined(type.model) != nullptr; });
}

bool learns_onto(const Model& model, const Projection& projection, const Population& population) {
  return learns(model.synapse_types[projection.type]) &&
         overlap(projection.targets, population.neurons) > 0 &&
         (projection.rule != Rule::from_file ||
          projection.given_onto.contains(find_population(model.populations, population.neurons.first)));
}

Counting slow_counting(const Model& model, const Population& population) {
  std::optional<Counting> wanted;
  for (const Projection& each : model.projections) {
    const SynapseTypeSpec& type = model.synapse_types[each.type];
    if (!reads_slow_trace(type) || !learns_onto(model, each, population)) continue;
    const Counting counting = declared_state(type).value().slow_target;
    if (std::exchange(wanted, counting).value_or(counting) == counting) continue;
    throw InputError(
        fmt::format("{}: one rule onto population '{}' adds each spike to its slow trace, and another sets "
                    "that trace, but only one way is supported",
                    each.origin, population.name));
  }
  return wanted.value_or(Counting::all);
}

/// A rule in NESTML has its own time constant for the target's trace, of which a neuron keeps only one.
std::optional<double> tau_of_defined_rules(const Model& model, const Population& population, bool is_slow) {
  if (!has_defined_rules(model)) return {};
  const NeuronParameter& parameter = is_slow ? Common::tau_minus_triplet : Common::tau_minus;
  std::optional<double> wanted;
  bool has_built_in = false;
  for (const Projection& each : model.projections) {
    const SynapseTypeSpec& type = model.synapse_types[each.type];
    if (!learns_onto(model, each, population)) continue;
    const DefinedModel* rule = as_defined(type.model);
    has_built_in |= rule == nullptr && (!is_slow || reads_slow_trace(type));
    if (rule == nullptr) continue;
    const std::optional<double> tau = is_slow ? rule->compiled.tau_minus_triplet : rule->compiled.tau_minus;
    if (tau && wanted && tau != wanted) {
      throw InputError(
          fmt::format("{}: the rules onto population '{}' give its trace the time constants {} and {} ms, "
                      "but only one is supported",
                      each.origin, population.name, *wanted, *tau));
    }
    if (tau) wanted = tau;
  }
  if (!wanted || !has_built_in) return wanted;
  if (const ValueRange own = range_of(population.parameters.at(parameter.key));
      own.low != wanted || own.high != wanted) {
    throw InputError(fmt::format(
        "{}: population '{}' needs a {} of {} ms, since a built-in rule and one in NESTML share that trace",
        population.origin, population.name, parameter.name, *wanted));
  }
  return {};
}

}  // namespace

void for_batches_of(NeuronRange neurons, const std::function<void(std::span<const SourceId>)>& visit) {
  constexpr std::uint32_t batch_size = 1024;
  std::vector<SourceId> batch;
  for (std::uint32_t first = 0; first < neurons.size; first += batch_size) {
    batch.resize(std::min(batch_size, neurons.size - first));
    std::iota(batch.begin(), batch.end(), neurons.first + first);
    visit(batch);
  }
}

std::vector<double> parameter_values(const Model& model, const Population& population,
                                     const NeuronParameter& parameter, std::span<const SourceId> neurons) {
  return values_of(model, population, parameter, population.parameters.at(parameter.key), neurons);
}

std::vector<NeuronSetup> set_up_neurons(const Model& model, const Population& population,
                                        std::span<const SourceId> neurons) {
  std::vector<NeuronSetup> setups(neurons.size(), {std::vector<double>(population.shape().coefficients()),
                                                   std::vector<double>(population.shape().variables())});
  if (const NeuronEquations* equations = population.model->equations) {
    equations->set_up(checked_parameters(model, population, neurons), setups, draws_of(model, population));
    return setups;
  }
  const Inexactness inexactness = {model.quirks.has(Quirk::nest_alpha_charge),
                                   model.quirks.has(Quirk::loose_series),
                                   model.quirks.has(Quirk::lowered_reset)};
  population.model->set_up(model.step_ms, inexactness, checked_parameters(model, population, neurons),
                           setups);
  return setups;
}

double trace_exponent(double step_ms, double tau_ms) {
  return std::max(-step_ms / tau_ms * std::numbers::log2e, -0x1p20);  // finite, since an age may be 0
}

std::vector<double> trace_exponents(const Model& model, std::span<const SourceId> neurons, TraceUse use) {
  std::vector<double> exponents;
  exponents.reserve(neurons.size());
  const NeuronParameter& parameter = use == TraceUse::slow ? Common::tau_minus_triplet : Common::tau_minus;
  for (auto first = neurons.begin(); first != neurons.end();) {
    const Population& population = population_of(model, *first);
    const auto last =
        std::find_if(first, neurons.end(), [&](SourceId n) { return !population.neurons.contains(n); });
    if (const auto tau = tau_of_defined_rules(model, population, use == TraceUse::slow)) {
      exponents.insert(exponents.end(), last - first, trace_exponent(model.step_ms, *tau));
      first = last;
      continue;
    }
    const NeuronValue& value = use == TraceUse::adding && population.tau_minus_at_spikes
                                   ? *population.tau_minus_at_spikes
                                   : population.parameters.at(parameter.key);
    for (const double tau : values_of(model, population, parameter, value, {first, last})) {
      if (!(tau > 0)) refuse(population, neurons[exponents.size()], parameter, tau, "above 0");
      exponents.push_back(trace_exponent(model.step_ms, tau));
    }
    first = last;
  }
  return exponents;
}

std::vector<Counting> slow_countings(const Model& model, std::span<const SourceId> neurons) {
  std::vector<Counting> countings(neurons.size(), Counting::all);
  if (!has_defined_rules(model)) return countings;
  std::vector<std::optional<Counting>> by_population(model.populations.size());
  for (std::size_t i = 0; i < neurons.size(); ++i) {
    const std::size_t position = find_population(model.populations, neurons[i]);
    std::optional<Counting>& counting = by_population[position];
    countings[i] = counting ? *counting : counting.emplace(slow_counting(model, model.populations[position]));
  }
  return countings;
}

void refuse_objections(const Model& model) {
  for (const Population& each : model.populations) {
    if (each.model->equations != nullptr) each.model->equations->verdict.enforce();
  }
  for (const SynapseTypeSpec& type : model.synapse_types) {
    const DefinedModel* rule = as_defined(type.model);
    if (rule != nullptr) rule->definition->verdict.enforce();
    if (rule == nullptr || !type.normalization || !rule->compiled.may_have_other_bound) continue;
    throw InputError(
        fmt::format("{}: a normalization must know the bounds of synapse type '{}', whose rule may hold the "
                    "weight in another "
                    "way than by min, max, clip or `if w > Wmax: w = Wmax`; write its bounds so",
                    model.file.string(), type.name));
  }
}

void check_neurons(const Model& model) {
  refuse_objections(model);
  for (const Population& population : model.populations) {
    for (const bool is_slow : {false, true}) tau_of_defined_rules(model, population, is_slow);
    if (has_defined_rules(model)) slow_counting(model, population);
    if (surely_valid(population)) continue;
    for_batches_of(population.neurons, [&](std::span<const SourceId> neurons) {
      checked_parameters(model, population, neurons);
    });
  }
  check_fine_thresholds(model);
}

void check_streams(const Model& model, const Model* origin) {
  const auto is_inherited = [&](const Population& population, std::uint32_t key) {
    return origin != nullptr &&
           laws_of(population, key) == laws_of(population_of(*origin, population.neurons.first), key);
  };
  for (const Population& moved : model.populations) {
    if (!has_own_stream(model, moved)) continue;
    const auto drawn = drawn_from_stream(moved);
    for (const Population& other : model.populations) {
      if (has_own_stream(model, other) || other.old_first.value_or(other.neurons.first) >= moved.neurons.size)
        continue;
      for (const auto& [key, law] : drawn_from_stream(other)) {
        if (!law.expression || !has_random_term(*law.expression, law.expression->whole(), moved.stream))
          continue;
        const auto [first, last] = drawn.equal_range(key);
        if (std::all_of(first, last, [](const auto& own) { return own.second.expression != nullptr; }))
          continue;
        if (is_inherited(moved, key) && is_inherited(other, key)) continue;
        throw InputError(fmt::format(
            "{}: with stream {}, population '{}' would get the same random numbers as an expression of "
            "population '{}'; give it a stream of 1000 or more",
            moved.origin, moved.stream, moved.name, other.name));
      }
    }
  }
}

Model checked(Model model) {
  check_neurons(model);
  check_streams(model);
  refuse_vain_keys(model);
  return model;
}

}  // namespace spikemux::sim
