// What the rest of the simulator knows of the neuron models in list-inl.hpp, but for their equations.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "simulator/neurons/parameters.hpp"

namespace spikemux::sim {

/// Where spikes reach a neuron, counted from 0. Each port has two sums, one for each sign of the weights.
using Port = std::uint32_t;
inline constexpr Port most_ports = 255;
/// NEST's receptor_type: a port counted from 1, or 0 for the only port of a model that numbers none.
using Receptor = std::uint32_t;
constexpr Port port_of(Receptor receptor) { return receptor == 0 ? 0 : receptor - 1; }

/// Every model that has a state begins it with these. A variable starts at 0, unless a parameter is its
/// initial value.
namespace variable {
enum Index : std::size_t {
  refractory_until,  ///< The last step in which the neuron is refractory.
  potential,         ///< Relative to `resting`, as all potentials among the coefficients are.
  common
};
}  // namespace variable

/// And its coefficients with these.
namespace coefficient {
enum Index : std::size_t {
  bias,          ///< current_gain times I_e.
  current_gain,  ///< From a current in pA that lasts a step to the equations' term for it.
  resting,       ///< E_L, or 0 if there is none.
  common
};
}  // namespace coefficient

/// stop_decay() comes before each step that is a multiple of this.
inline constexpr std::uint32_t decay_stop_steps = 64;

/// Those of a model or of one port, as it works them out. One that it leaves unset is an error.
using GivenCoefficients = std::array<std::optional<double>, 32>;

/// Fills `into`. Throws std::logic_error if one of those is unset.
void copy_all_set(const GivenCoefficients& given, std::span<double> into, std::string_view model);

/// A neuron at step 0. Its model's own numbers come first, and then each port's.
struct NeuronSetup {
  std::vector<double> coefficients;
  std::vector<double> state;
};

/// What a multimeter can read: a variable, plus a coefficient if one is given.
struct Recordable {
  /// For one of a port: the sum over all of them.
  constexpr Recordable of_all_ports() const { return {name, unit, variable, offset, true}; }

  std::string_view name;
  std::string_view unit;
  std::size_t variable = 0;
  std::optional<std::size_t> offset = {};
  bool sums_ports = false;       ///< Then `variable` is one of a port's.
  bool is_next_current = false;  ///< No variable, but the stimuli's current in the step that follows.
};

/// What a synapse's weight is added to.
enum class WeightEffect { none, potential, current, conductance };

/// What each port adds to a model. All empty if the model numbers no ports.
struct PortModel {
  std::span<const NeuronParameter> parameters = {};
  std::span<const Recordable> recordables = {};  ///< Of all most_ports, port by port, such as I_syn_1.
  std::size_t variables = 0;
  std::size_t coefficients = 0;
};

struct NeuronEquations;

/// The NeuronModel::number of every model that a user has defined by equations.
inline constexpr std::uint8_t defined_model_number = 63;

struct NeuronModel {
  bool has_ports() const { return !each_port.parameters.empty() || !port_names.empty(); }

  std::string_view name;
  std::uint8_t number;  ///< Its position in the list. Digests and checkpoints hold it.
  WeightEffect weight_effect;
  /// A parrot: it has no state, its excitatory input is the number of spikes that arrive, and it fires as
  /// many.
  bool counts_spikes;
  bool may_fail;  ///< Its equation may be beyond its solver.
  std::span<const NeuronParameter> parameters;
  std::span<const Below> conditions;
  std::span<const Recordable> recordables;
  std::size_t variables;
  std::size_t coefficients;
  PortModel each_port;
  /// `values` has the first neuron's parameters, in their order, and those of each of its ports; then the
  /// second's, and so on. The setups come zeroed and in their full size.
  void (*set_up)(double step_ms, Inexactness inexactness, std::span<const double> values,
                 std::span<NeuronSetup> neurons);

  // Only for a model that a user has defined, which has these in place of `set_up`.
  const NeuronEquations* equations = nullptr;
  std::uint64_t content = 0;                          ///< The digest that identifies it.
  std::span<const std::string_view> port_names = {};  ///< Empty if it numbers no ports.
};

/// A model with its number of ports, which together give the size of a neuron.
struct NeuronShape {
  std::size_t variables() const { return model->variables + ports * model->each_port.variables; }
  std::size_t coefficients() const { return model->coefficients + ports * model->each_port.coefficients; }
  std::vector<const Recordable*> recordables() const;

  /// Both functions take an index.
  template <class VariableAt, class CoefficientAt>
  double read(const Recordable& what, VariableAt variable_at, CoefficientAt coefficient_at) const {
    if (!what.sums_ports)
      return what.offset ? variable_at(what.variable) + coefficient_at(*what.offset)
                         : variable_at(what.variable);
    double sum = 0;
    for (Port port = 0; port < ports; ++port)
      sum += variable_at(model->variables + port * model->each_port.variables + what.variable);
    return sum;
  }

  bool operator==(const NeuronShape& other) const {
    return model->number == other.model->number && model->content == other.model->content &&
           ports == other.ports;
  }

  const NeuronModel* model = nullptr;
  Port ports = 1;
};

std::span<const NeuronModel> neuron_models();

}  // namespace spikemux::sim
