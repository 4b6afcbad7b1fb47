#include "simulator/equations/neuron_equations.hpp"

#include <algorithm>

#include "simulator/equations/propagators.hpp"

namespace spikemux::sim {

void NeuronEquations::set_up(std::span<const double> values, std::span<NeuronSetup> neurons) const {
  const std::size_t parameters = matrix.reads.size();
  std::vector<double> slots(start.slots);
  std::optional<std::vector<double>> last_matrix;
  for (NeuronSetup& neuron : neurons) {
    const std::span<const double> own = values.first(parameters);
    values = values.subspan(parameters);
    std::ranges::copy(own, slots.begin());
    if (std::vector<double> entries = evaluate(matrix, own); entries != last_matrix) {
      std::ranges::copy(equations::propagators(entries, linear_variables, step_ms),
                        slots.data() + parameters);
      last_matrix = std::move(entries);
    }
    run_lane(start, slots);
    for (std::size_t i = 0; i < variables; ++i) neuron.state[variable::common + i] = slots[start.outputs[i]];
    for (std::size_t i = 0; i < coefficients; ++i)
      neuron.coefficients[coefficient::common + i] = slots[start.outputs[variables + i]];
  }
}

std::optional<std::string> NeuronEquations::broken_condition(std::span<const double> values) const {
  const std::vector<double> holds = evaluate(check, values);
  const auto broken = std::ranges::find(holds, 0);
  return broken == holds.end() ? std::nullopt : std::optional(conditions[broken - holds.begin()]);
}

}  // namespace spikemux::sim
