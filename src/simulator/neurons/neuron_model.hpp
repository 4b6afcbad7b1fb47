// What the rest of the simulator knows of the neuron models in list-inl.hpp, but for their equations.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "simulator/neurons/parameters.hpp"

namespace spikemux::sim {

/// No model has more; the list checks that.
inline constexpr std::size_t most_variables = 6;
inline constexpr std::size_t most_coefficients = 20;

/// Every model that has a state begins it with these. A variable starts at 0, unless a parameter is its
/// initial value.
namespace variable {
enum Index : std::size_t {
  refractory_until,  ///< The last step in which the potential is held.
  potential,         ///< Relative to E_L, as all potentials among the coefficients are.
  common
};
}  // namespace variable

/// And its coefficients with these.
namespace coefficient {
enum Index : std::size_t {
  bias,          ///< current_gain times I_e.
  current_gain,  ///< From a current in pA that lasts a step to the equations' term for it.
  resting,       ///< E_L.
  threshold,
  reset,
  refractory_steps,
  common
};
}  // namespace coefficient

/// stop_decay() comes before each step that is a multiple of this.
inline constexpr std::uint32_t decay_stop_steps = 64;

using Coefficients = std::array<double, most_coefficients>;
/// As a model works them out. One that it leaves unset is an error.
using GivenCoefficients = std::array<std::optional<double>, most_coefficients>;

/// The first `count`. Throws std::logic_error if one of them is unset.
Coefficients all_set(const GivenCoefficients& given, std::size_t count, std::string_view model);

/// A neuron at step 0.
struct NeuronSetup {
  Coefficients coefficients{};
  std::array<double, most_variables> state{};
};

/// What a multimeter can read: a variable, plus a coefficient if one is given.
struct Recordable {
  std::string_view name;
  std::string_view unit;
  std::size_t variable = 0;
  std::optional<std::size_t> offset = {};
};

/// What a synapse's weight is added to.
enum class WeightEffect { none, potential, current, conductance };

struct NeuronModel {
  std::string_view name;
  std::uint8_t number;  ///< Its position in the list. Digests and checkpoints hold it.
  WeightEffect weight_effect;
  /// A parrot: it has no state, its excitatory input is the number of spikes that arrive, and it fires as
  /// many.
  bool counts_spikes;
  std::span<const NeuronParameter> parameters;
  std::span<const Recordable> recordables;
  std::size_t variables;
  std::size_t coefficients;
  /// `values` has the first neuron's parameters, in their order, then the second's, and so on.
  void (*set_up)(double step_ms, std::span<const double> values, std::span<NeuronSetup> neurons);
};

std::span<const NeuronModel> neuron_models();

}  // namespace spikemux::sim
