#include "simulator/dynamics/neuron_parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "simulator/dynamics/neuron_group.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

using enum NeuronParameter;

/// Something for each parameter.
template <class T>
struct ByParameter {
  std::array<T, static_cast<std::size_t>(tau_minus) + 1> items{};
  T& operator[](NeuronParameter parameter) { return items[static_cast<std::size_t>(parameter)]; }
  const T& operator[](NeuronParameter parameter) const { return items[static_cast<std::size_t>(parameter)]; }
};

using Parameters = ByParameter<double>;

constexpr ByParameter<std::string_view> names = {{"C_m", "tau_m", "t_ref", "E_L", "V_th", "V_reset", "V_m",
                                                  "I_e", "tau_syn_ex", "tau_syn_in", "V_min",
                                                  "refractory_input", "tau_minus"}};

std::vector<double> values_of(const Model& model, const Population& population, NeuronParameter parameter,
                              std::span<const SourceId> neurons) {
  std::vector<double> values(neurons.size());
  const NeuronValue& value = population.parameters.at(parameter);
  if (const auto* list = std::get_if<std::vector<double>>(&value)) {
    for (std::size_t i = 0; i < neurons.size(); ++i)
      values[i] = (*list)[neurons[i] - population.neurons.first];
  } else {
    const RandomKey key{model.seed, Purpose::neuron_parameter, static_cast<std::uint32_t>(parameter)};
    draw(std::get<Distribution>(value), key, neurons, values);
  }
  return values;
}

/// The condition that the value breaks; empty if none.
std::string_view broken_condition(NeuronParameter parameter, double value) {
  if (!std::isfinite(value) && !(parameter == V_min && value < 0)) return "finite";
  if (parameter == t_ref && value < 0) return "at least 0";
  constexpr std::array positive = {C_m, tau_m, tau_syn_ex, tau_syn_in, tau_minus};
  return value <= 0 && std::count(positive.begin(), positive.end(), parameter) > 0 ? "above 0" : "";
}

[[noreturn]] void refuse(const Population& population, SourceId neuron, NeuronParameter parameter,
                         double value, std::string_view condition) {
  throw InputError(
      fmt::format("{}: neuron {} of population '{}' drew {} = {:.6g}, which must be {}; "
                  "limit the distribution with min or max",
                  population.origin, neuron + 1, population.name, names[parameter], value, condition));
}

std::vector<Parameters> checked_parameters(const Model& model, const Population& population,
                                           std::span<const SourceId> neurons) {
  std::vector<Parameters> all(neurons.size());
  for (const auto& entry : population.parameters) {
    const std::vector<double> values = values_of(model, population, entry.first, neurons);
    for (std::size_t i = 0; i < neurons.size(); ++i) {
      all[i][entry.first] = values[i];
      const std::string_view condition = broken_condition(entry.first, values[i]);
      if (!condition.empty()) refuse(population, neurons[i], entry.first, values[i], condition);
    }
  }
  for (std::size_t i = 0; i < neurons.size() && population.model != NeuronModel::parrot_neuron; ++i) {
    if (all[i][V_reset] < all[i][V_th]) continue;
    refuse(population, neurons[i], V_reset, all[i][V_reset],
           fmt::format("below its V_th of {:.6g}", all[i][V_th]));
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
  ByParameter<ValueRange> ranges;
  for (const auto& [parameter, value] : population.parameters) {
    const ValueRange range = ranges[parameter] = range_of(value);
    if (!broken_condition(parameter, range.low).empty()) return false;
    if (!broken_condition(parameter, range.high).empty()) return false;
  }
  return population.model == NeuronModel::parrot_neuron || ranges[V_reset].high < ranges[V_th].low;
}

/// The exact solution's factors over one step, for one kind of synaptic current.
struct CurrentPropagators {
  double decay = 0;
  double current_gain = 0;
  double slope_gain = 0;
  double jump = 0;
};

CurrentPropagators current_propagators(double h, double tau, double capacitance, double tau_syn) {
  const double leak = math::exp(-h / tau);
  const double decay = math::exp(-h / tau_syn);
  const double k = (tau - tau_syn) / (tau * tau_syn);
  // decay * expm1(h k) is leak - decay, which serves where the product would be 0 * infinity.
  const double spread = h * k < 700 ? decay * math::expm1(h * k) : leak - decay;
  const double current_gain = spread / (k * capacitance);
  const bool nearly_equal = h * std::abs(tau - tau_syn) <= 1e-7 * tau * tau;
  return {decay, std::isfinite(current_gain) && current_gain > 0 ? current_gain : h * leak / capacitance,
          nearly_equal ? h * h * leak / (2 * capacitance) : (spread / k - decay * h) / (k * capacitance),
          std::numbers::e / tau_syn};
}

/// The costly coefficients, which depend on C_m and the time constants alone. The bias is for 1 pA.
Coefficients propagators(NeuronModel model, double h, const Parameters& p) {
  using namespace coefficient;
  Coefficients c{};
  c[step_ms] = h;
  c[leak_exponent] = -h / p[tau_m];
  c[leak] = math::exp(c[leak_exponent]);
  c[bias] = -p[tau_m] / p[C_m] * math::expm1(c[leak_exponent]);
  if (model == NeuronModel::iaf_psc_delta) return c;
  const CurrentPropagators ex = current_propagators(h, p[tau_m], p[C_m], p[tau_syn_ex]);
  const CurrentPropagators in = current_propagators(h, p[tau_m], p[C_m], p[tau_syn_in]);
  c[ex_decay] = ex.decay;
  c[in_decay] = in.decay;
  c[ex_current_gain] = ex.current_gain;
  c[in_current_gain] = in.current_gain;
  if (model == NeuronModel::iaf_psc_exp) return c;
  c[ex_slope_gain] = ex.slope_gain;
  c[in_slope_gain] = in.slope_gain;
  c[ex_jump] = ex.jump;
  c[in_jump] = in.jump;
  return c;
}

bool same_propagators(const Parameters& a, const Parameters& b) {
  return a[C_m] == b[C_m] && a[tau_m] == b[tau_m] && a[tau_syn_ex] == b[tau_syn_ex] &&
         a[tau_syn_in] == b[tau_syn_in];
}

NeuronSetup complete(NeuronModel model, double h, const Parameters& p, Coefficients c) {
  using namespace coefficient;
  c[bias] *= p[I_e];
  c[threshold] = p[V_th] - p[E_L];
  c[reset] = p[V_reset] - p[E_L];
  c[lowest] = model == NeuronModel::iaf_psc_exp ? -infinity : p[V_min] - p[E_L];
  c[refractory_steps] = std::min<double>(std::ceil(in_microseconds(p[t_ref]) / in_microseconds(h)), max_step);
  c[holds_input] = p[refractory_input];
  return {c, p[V_m] - p[E_L]};
}

}  // namespace

std::vector<NeuronSetup> set_up_neurons(const Model& model, const Population& population,
                                        std::span<const SourceId> neurons) {
  const std::vector<Parameters> all = checked_parameters(model, population, neurons);
  std::vector<NeuronSetup> setups(neurons.size());
  if (population.model == NeuronModel::parrot_neuron) return setups;
  Coefficients shared{};
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (i == 0 || !same_propagators(all[i], all[i - 1]))
      shared = propagators(population.model, model.step_ms, all[i]);
    setups[i] = complete(population.model, model.step_ms, all[i], shared);
  }
  return setups;
}

double trace_exponent(double step_ms, double tau_ms) {
  return std::max(-step_ms / tau_ms * std::numbers::log2e, -0x1p20);  // finite, since an age may be 0
}

std::vector<double> trace_exponents(const Model& model, std::span<const SourceId> neurons) {
  std::vector<double> exponents;
  exponents.reserve(neurons.size());
  for (auto first = neurons.begin(); first != neurons.end();) {
    const Population& population = population_of(model, *first);
    const auto last =
        std::find_if(first, neurons.end(), [&](SourceId n) { return !population.neurons.contains(n); });
    for (const double tau : values_of(model, population, tau_minus, {first, last})) {
      exponents.push_back(trace_exponent(model.step_ms, tau));
    }
    first = last;
  }
  return exponents;
}

void check_neurons(const Model& model) {
  constexpr std::uint32_t batch_size = 1024;
  std::vector<SourceId> neurons;
  for (const Population& population : model.populations) {
    if (surely_valid(population)) continue;
    for (std::uint32_t first = 0; first < population.neurons.size; first += batch_size) {
      neurons.resize(std::min(batch_size, population.neurons.size - first));
      std::iota(neurons.begin(), neurons.end(), population.neurons.first + first);
      checked_parameters(model, population, neurons);
    }
  }
}

}  // namespace spikemux::sim
