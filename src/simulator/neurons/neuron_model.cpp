#include "simulator/neurons/neuron_model.hpp"

#include <algorithm>

#include "simulator/neurons/list-inl.hpp"

namespace spikemux::sim {
namespace {

template <class Model>
void set_up(double step_ms, std::span<const double> values, std::span<NeuronSetup> neurons) {
  if constexpr (Model::variables > 0) {
    using Values = ParameterValues<Model::parameters>;
    constexpr std::size_t size = Model::parameters.size();
    constexpr std::size_t potential = Values::position_of(Model::V_m);
    constexpr std::size_t current = Values::position_of(Model::I_e);
    std::array<double, size> before{};
    for (std::size_t i = 0; i < neurons.size(); ++i) {
      const std::span<const double> own = values.subspan(i * size, size);
      before[potential] = own[potential];
      before[current] = own[current];
      Coefficients& c = neurons[i].coefficients;
      c = i > 0 && std::ranges::equal(own, before) ? neurons[i - 1].coefficients
                                                   : Model::coefficients_for(step_ms, Values(own.data()));
      c[coefficient::bias] = c[coefficient::current_gain] * own[current];
      neurons[i].potential = own[potential] - c[coefficient::resting];
      std::ranges::copy(own, before.begin());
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

std::span<const NeuronModel> neuron_models() { return models; }

}  // namespace spikemux::sim
