#include <fmt/format.h>

#include <algorithm>

#include "simulator/model/sections.hpp"
#include "simulator/model/values.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

using enum NeuronParameter;

constexpr Named<NeuronModel> models[] = {{"iaf_psc_exp", NeuronModel::iaf_psc_exp},
                                         {"iaf_psc_alpha", NeuronModel::iaf_psc_alpha},
                                         {"iaf_psc_delta", NeuronModel::iaf_psc_delta},
                                         {"parrot_neuron", NeuronModel::parrot_neuron}};

constexpr unsigned bit(NeuronModel model) { return 1U << static_cast<unsigned>(model); }
constexpr unsigned in_exp = bit(NeuronModel::iaf_psc_exp);
constexpr unsigned in_alpha = bit(NeuronModel::iaf_psc_alpha);
constexpr unsigned in_delta = bit(NeuronModel::iaf_psc_delta);
constexpr unsigned in_iaf = in_exp | in_alpha | in_delta;

enum class Form { any, positive, duration, lower_bound, flag };

struct Parameter {
  std::string_view name;
  NeuronParameter id;
  double default_value;
  unsigned models;
  Form form = Form::any;
};

constexpr Parameter parameters[] = {
    {"C_m", C_m, 250, in_iaf, Form::positive},
    {"tau_m", tau_m, 10, in_iaf, Form::positive},
    {"t_ref", t_ref, 2, in_iaf, Form::duration},
    {"E_L", E_L, -70, in_iaf},
    {"V_th", V_th, -55, in_iaf},
    {"V_reset", V_reset, -70, in_iaf},
    {"V_m", V_m, -70, in_iaf},
    {"I_e", I_e, 0, in_iaf},
    {"tau_syn_ex", tau_syn_ex, 2, in_exp | in_alpha, Form::positive},
    {"tau_syn_in", tau_syn_in, 2, in_exp | in_alpha, Form::positive},
    {"V_min", V_min, -infinity, in_alpha | in_delta, Form::lower_bound},
    {"refractory_input", refractory_input, 0, in_delta, Form::flag},
    {"tau_minus", tau_minus, 20, in_iaf | bit(NeuronModel::parrot_neuron), Form::positive}};

/// When so many draws are expected to break a condition, no seed will do. Rarer ones show when drawn.
constexpr double hopeless_draws = 20;

double read_number(const Field& field, Form form, double step_ms) {
  if (form == Form::flag) return field.flag() ? 1 : 0;
  if (form == Form::lower_bound) return field.number_or(-infinity);
  const double value = field.number();
  if (form == Form::positive && value <= 0) field.must_be("above 0");
  if (form == Form::duration && (value < 0 || value > max_step * step_ms)) {
    field.must_be(fmt::format("from 0 to {:.13g} ms", max_step * step_ms));
  }
  return value;
}

Distribution read_drawn(const Field& field, Form form, std::uint32_t neurons) {
  const Distribution distribution = read_distribution(field);
  if (form != Form::positive && form != Form::duration) return distribution;
  const double share = share_below(distribution, 0);
  if (share * neurons >= std::min<double>(hopeless_draws, neurons)) {
    field.refuse(fmt::format("{} must not be negative, but {:.2g}% of its draws would be; give it a min",
                             field.key(), 100 * share));
  }
  return distribution;
}

NeuronValue read_value(const Field& field, Form form, std::uint32_t neurons, double step_ms) {
  if (field.node().is_table() && form != Form::flag) return read_drawn(field, form, neurons);
  if (!field.node().is_array()) return Distribution::constant(read_number(field, form, step_ms));
  std::vector<double> values;
  for (const Field& element : field.elements()) values.push_back(read_number(element, form, step_ms));
  if (values.size() != neurons) {
    field.refuse(fmt::format("{} has {} values, but the population has {} neurons", field.key(),
                             values.size(), neurons));
  }
  return values;
}

ValueRange range_at(const NeuronValue& value, std::size_t index) {
  if (const auto* values = std::get_if<std::vector<double>>(&value))
    return {(*values)[index], (*values)[index]};
  return range_of(std::get<Distribution>(value));
}

void check_reset_below_threshold(const Table& params, const Population& population) {
  const NeuronValue& reset = population.parameters.at(V_reset);
  const NeuronValue& threshold = population.parameters.at(V_th);
  const bool listed = !std::holds_alternative<Distribution>(reset) ||  //
                      !std::holds_alternative<Distribution>(threshold);
  for (std::size_t index = 0; index < (listed ? population.neurons.size : 1); ++index) {
    const double reset_mv = range_at(reset, index).low;
    const double threshold_mv = range_at(threshold, index).high;
    if (reset_mv < threshold_mv) continue;
    params.get(params.find("V_reset") ? "V_reset" : "V_th")
        .refuse(fmt::format("V_reset ({} mV) must be below V_th ({} mV){}", reset_mv, threshold_mv,
                            listed ? fmt::format(" for the population's neuron {}", index + 1) : ""));
  }
}

void read_parameters(const Table& table, Population& population, double step_ms) {
  Names names;
  for (const Parameter& parameter : parameters) {
    if ((parameter.models & bit(population.model)) == 0) continue;
    names.push_back(parameter.name);
    population.parameters[parameter.id] = Distribution::constant(parameter.default_value);
  }
  if (!table.find("params")) return;
  const Table params = table.get("params").table();
  params.allow_only(names, "parameter of " + table.get("model").text());
  for (const Parameter& parameter : parameters) {
    if (const auto field = params.find(parameter.name)) {
      population.parameters[parameter.id] =
          read_value(*field, parameter.form, population.neurons.size, step_ms);
    }
  }
  if (population.parameters.contains(V_th)) check_reset_below_threshold(params, population);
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

}  // namespace

void read_populations(const Table& document, ModelDraft& draft) {
  for (const Table& table : document.tables("population")) {
    table.allow_only({"name", "size", "model", "record", "params"});
    draft.populations.declare(table.get("name"));
    Population population;
    population.name = table.get("name").text();
    population.origin = table.origin();
    population.neurons = read_range(table.get("size"), draft.model.neurons());
    population.model = table.get("model").choice("neuron model", models);
    population.recorded = read_recorded(table.find("record"), population.neurons.size);
    read_parameters(table, population, draft.model.step_ms);
    draft.model.populations.push_back(std::move(population));
  }
  if (draft.model.populations.empty()) document.refuse("a model needs at least one [[population]]");
}

}  // namespace spikemux::sim
