// From a neuron's parameters, given or drawn, to the coefficients of its equations.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Potentials are relative to E_L.
namespace coefficient {
enum Index : std::size_t {
  step_ms,
  leak_exponent,  ///< -h / tau_m
  leak,           ///< The factor on the potential, from step to step.
  bias,           ///< What I_e adds to it.
  threshold,
  reset,
  lowest,
  refractory_steps,
  holds_input,  ///< 1 for refractory_input, else 0.
  ex_decay,
  ex_current_gain,  ///< From the current to the potential ...
  ex_slope_gain,    ///< ... from its slope to the potential ...
  ex_jump,          ///< ... and from a weight to the slope.
  in_decay,
  in_current_gain,
  in_slope_gain,
  in_jump,
  count
};
}  // namespace coefficient

using Coefficients = std::array<double, coefficient::count>;

/// A neuron's changing state. All but the potential start at 0.
namespace variable {
enum Index : std::size_t {
  refractory_until,  ///< The last step in which the potential is held.
  potential,
  ex_current,
  in_current,
  ex_slope,
  in_slope,
  most,
  held_input = ex_current,  ///< iaf_psc_delta has no currents.
};

constexpr std::size_t count(NeuronModel model) {
  if (model == NeuronModel::iaf_psc_alpha) return in_slope + 1;
  if (model == NeuronModel::iaf_psc_exp) return in_current + 1;
  return model == NeuronModel::iaf_psc_delta ? held_input + 1 : 0;
}
}  // namespace variable

struct NeuronSetup {
  Coefficients coefficients{};
  double potential = 0;
};

/// For some neurons of the population. Throws InputError if one breaks a condition of its model.
std::vector<NeuronSetup> set_up_neurons(const Model& model, const Population& population,
                                        std::span<const SourceId> neurons);

/// In a step, a trace with this time constant falls by 2 to the power of the result.
double trace_exponent(double step_ms, double tau_ms);
/// That of tau_minus, for neurons of any populations.
std::vector<double> trace_exponents(const Model& model, std::span<const SourceId> neurons);

}  // namespace spikemux::sim
