#include "simulator/neurons/neuron_model.hpp"

#include <algorithm>
#include <string>

#include "simulator/neurons/list-inl.hpp"

namespace spikemux::sim {
namespace {

using HWY_NAMESPACE::has_ports;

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

/// The names of a port's recordables, with an underscore and the port's receptor_type: port by port.
template <class EachPort>
constexpr auto numbered_names = [] {
  std::array<std::array<char, 24>, most_ports * EachPort::recordables.size()> names{};
  auto name = names.begin();
  for (Receptor receptor = 1; receptor <= most_ports; ++receptor) {
    for (const Recordable& what : EachPort::recordables) {
      auto end = std::ranges::copy(what.name, (name++)->begin()).out;
      *end++ = '_';
      for (const Receptor place : {100, 10, 1}) {
        if (receptor >= place) *end++ = static_cast<char>('0' + receptor / place % 10);
      }
    }
  }
  return names;
}();

template <class Model, class EachPort = typename Model::EachPort>
constexpr auto numbered_recordables = [] {
  constexpr std::size_t each = EachPort::recordables.size();
  std::array<Recordable, most_ports * each> all{};
  for (std::size_t port = 0, i = 0; port < most_ports; ++port) {
    for (const Recordable& what : EachPort::recordables) {
      all[i] = {numbered_names<EachPort>[i].data(), what.unit,
                Model::variables + port * EachPort::variables + what.variable};
      ++i;
    }
  }
  return all;
}();

template <class Model>
void set_coefficients(double step_ms, Inexactness inexactness, const double* values, std::span<double> c) {
  const ParameterValues<Model::parameters> parameters(values, inexactness);
  GivenCoefficients given = Model::coefficients_for(step_ms, parameters);
  given[coefficient::bias] = 0;  // set_up() gives each neuron its own.
  copy_all_set(given, c.first(Model::coefficients), Model::name);
  if constexpr (has_ports<Model>) {
    using EachPort = typename Model::EachPort;
    values += Model::parameters.size();
    for (c = c.subspan(Model::coefficients); !c.empty(); c = c.subspan(EachPort::coefficients)) {
      copy_all_set(
          EachPort::coefficients_for(step_ms, parameters, ParameterValues<EachPort::parameters>(values)),
          c.first(EachPort::coefficients), Model::name);
      values += EachPort::parameters.size();
    }
  }
}

template <class Model>
void set_up(double step_ms, Inexactness inexactness, std::span<const double> values,
            std::span<NeuronSetup> neurons) {
  if constexpr (Model::variables > 0) {
    constexpr std::size_t size = Model::parameters.size();
    constexpr std::size_t current =  // or `size`, if the model has none
        std::ranges::find(Model::parameters, Model::I_e.key, &NeuronParameter::key) -
        Model::parameters.begin();
    const std::size_t stride = values.size() / std::max<std::size_t>(1, neurons.size());
    const auto share_coefficients = [&](const double* a, const double* b) {
      for (std::size_t position = 0; position < size; ++position) {
        if (a[position] != b[position] && position != current && !Model::parameters[position].is_initial)
          return false;
      }
      return std::equal(a + size, a + stride, b + size);
    };
    for (std::size_t i = 0; i < neurons.size(); ++i) {
      const double* own = &values[i * stride];
      std::vector<double>& c = neurons[i].coefficients;
      if (i > 0 && share_coefficients(own, own - stride)) {
        c = neurons[i - 1].coefficients;
      } else {
        set_coefficients<Model>(step_ms, inexactness, own, c);
      }
      if constexpr (current < size) c[coefficient::bias] = c[coefficient::current_gain] * own[current];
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
constexpr PortModel describe_ports() {
  if constexpr (has_ports<Model>) {
    using EachPort = typename Model::EachPort;
    static_assert(!EachPort::parameters.empty(), "a list must give the number of ports");
    static_assert(std::ranges::none_of(EachPort::parameters, &NeuronParameter::is_initial));
    static_assert(EachPort::coefficients > 0 && EachPort::coefficients <= GivenCoefficients().size());
    return {EachPort::parameters, numbered_recordables<Model>, EachPort::variables, EachPort::coefficients};
  } else {
    return {};
  }
}

template <class Model>
constexpr NeuronModel describe(Model /*model*/) {
  static_assert(Model::coefficients <= GivenCoefficients().size());
  static_assert(std::ranges::all_of(Model::conditions,
                                    [](const Below& each) {
                                      return count_key(Model::parameters, each.lower) == 1 &&
                                             count_key(Model::parameters, each.upper) == 1;
                                    }),
                "a condition names a parameter that the model does not list");
  static_assert(count_key(Model::parameters, Model::tau_minus) == 1 &&
                    count_key(Model::parameters, Model::tau_minus_triplet) == 1,
                "any neuron can be a target of STDP");
  static_assert(std::ranges::all_of(
      Model::parameters, [](auto parameter) { return count_key(Model::parameters, parameter) == 1; }));
  return {.name = Model::name,
          .number = 0,
          .weight_effect = Model::weight_effect,
          .counts_spikes = std::is_base_of_v<ParrotNeuron, Model>,
          .may_fail = HWY_NAMESPACE::may_fail<Model>,
          .parameters = Model::parameters,
          .conditions = Model::conditions,
          .recordables = Model::recordables,
          .variables = Model::variables,
          .coefficients = Model::coefficients,
          .each_port = describe_ports<Model>(),
          .set_up = set_up<Model>};
}

constexpr auto models = [] {
  auto list = HWY_NAMESPACE::for_each_neuron_model([](auto model) { return describe(model); });
  for (std::size_t number = 0; number < list.size(); ++number) list[number].number = number;
  return list;
}();
static_assert(models.size() <= defined_model_number);

}  // namespace

void copy_all_set(const GivenCoefficients& given, std::span<double> into, std::string_view model) {
  for (std::size_t index = 0; index < into.size(); ++index) {
    const std::optional<double>& value = given[index];
    if (!value)
      throw std::logic_error(std::string(model) + " leaves its coefficient " + std::to_string(index) +
                             " unset");
    into[index] = *value;
  }
}

std::vector<const Recordable*> NeuronShape::recordables() const {
  const std::span<const Recordable> numbered = model->each_port.recordables;
  std::vector<const Recordable*> all;
  for (const auto some : {model->recordables, numbered.first(numbered.size() / most_ports * ports)}) {
    for (const Recordable& what : some) all.push_back(&what);
  }
  return all;
}

std::span<const NeuronModel> neuron_models() { return models; }

}  // namespace spikemux::sim
