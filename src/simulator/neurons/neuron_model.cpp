#include "simulator/neurons/neuron_model.hpp"

#include <algorithm>
#include <string>

#include "simulator/neurons/list-inl.hpp"

namespace spikemux::sim {
namespace {

/// For each of the model's parameters, the recordable whose initial value it is, or null.
template <class Model>
constexpr auto initialized = [] {
  std::array<const Recordable*, Model::parameters.size()> found{};
  for (std::size_t position = 0; position < found.size(); ++position) {
    if (!Model::parameters[position].is_initial) continue;
    const auto match =
        std::ranges::find(Model::recordables, Model::parameters[position].name, &Recordable::name);
    found[position] = &Model::recordables.at(match - Model::recordables.begin());
  }
  return found;
}();

template <class Model>
Coefficients coefficients_of(double step_ms, const double* values) {
  GivenCoefficients given = Model::coefficients_for(step_ms, ParameterValues<Model::parameters>(values));
  given[coefficient::bias] = 0;  // set_up() gives each neuron its own.
  return all_set(given, Model::coefficients, Model::name);
}

template <class Model>
void set_up(double step_ms, std::span<const double> values, std::span<NeuronSetup> neurons) {
  if constexpr (Model::variables > 0) {
    constexpr std::size_t size = Model::parameters.size();
    constexpr std::size_t current = ParameterValues<Model::parameters>::position_of(Model::I_e);
    const auto share_coefficients = [](const double* a, const double* b) {
      for (std::size_t position = 0; position < size; ++position) {
        if (a[position] != b[position] && position != current && !Model::parameters[position].is_initial)
          return false;
      }
      return true;
    };
    for (std::size_t i = 0; i < neurons.size(); ++i) {
      const double* own = &values[i * size];
      Coefficients& c = neurons[i].coefficients;
      c = i > 0 && share_coefficients(own, own - size) ? neurons[i - 1].coefficients
                                                       : coefficients_of<Model>(step_ms, own);
      c[coefficient::bias] = c[coefficient::current_gain] * own[current];
      for (std::size_t position = 0; position < size; ++position) {
        if (const Recordable* what = initialized<Model>[position])
          neurons[i].state[what->variable] = own[position] - (what->offset ? c[*what->offset] : 0);
      }
    }
  }
}

constexpr std::ptrdiff_t count_key(std::span<const NeuronParameter> parameters, NeuronParameter wanted) {
  return std::ranges::count(parameters, wanted.key, &NeuronParameter::key);
}

template <class Model>
constexpr NeuronModel describe(Model /*model*/) {
  static_assert(Model::variables <= most_variables && Model::coefficients <= most_coefficients);
  static_assert(count_key(Model::parameters, Model::tau_minus) == 1, "any neuron can be a target of STDP");
  static_assert(std::ranges::all_of(
      Model::parameters, [](auto parameter) { return count_key(Model::parameters, parameter) == 1; }));
  return {.name = Model::name,
          .number = 0,
          .weight_effect = Model::weight_effect,
          .counts_spikes = std::is_same_v<Model, ParrotNeuron>,
          .parameters = Model::parameters,
          .recordables = Model::recordables,
          .variables = Model::variables,
          .coefficients = Model::coefficients,
          .set_up = set_up<Model>};
}

constexpr auto models = [] {
  auto list = HWY_NAMESPACE::for_each_neuron_model([](auto model) { return describe(model); });
  for (std::size_t number = 0; number < list.size(); ++number) list[number].number = number;
  return list;
}();

}  // namespace

Coefficients all_set(const GivenCoefficients& given, std::size_t count, std::string_view model) {
  Coefficients c{};
  for (std::size_t index = 0; index < count; ++index) {
    const std::optional<double>& value = given[index];
    if (!value)
      throw std::logic_error(std::string(model) + " leaves its coefficient " + std::to_string(index) +
                             " unset");
    c[index] = *value;
  }
  return c;
}

std::span<const NeuronModel> neuron_models() { return models; }

}  // namespace spikemux::sim
