#include "simulator/equations/neuron_equations.hpp"

#include <algorithm>

#include "simulator/equations/propagators.hpp"

namespace spikemux::sim {

void NeuronEquations::set_up(std::span<const double> values, std::span<NeuronSetup> neurons,
                             PopulationDraws draws) const {
  const std::size_t parameters = matrix.reads.size();
  std::vector<double> slots(start.slots);
  std::optional<std::vector<double>> last_matrix;
  for (NeuronSetup& neuron : neurons) {
    const std::span<const double> own = values.first(parameters);
    values = values.subspan(parameters);
    std::ranges::copy(own, slots.begin());
    if (std::vector<double> entries = evaluate(matrix, own); entries != last_matrix) {
      for (std::size_t first = 0; const std::size_t size : linear_systems) {
        std::ranges::copy(
            equations::propagators(std::span(entries).subspan(first, size * size), size, step_ms),
            slots.data() + parameters + 2 * first);
        first += size * size;
      }
      last_matrix = std::move(entries);
    }
    run_lane(start, slots);
    for (std::size_t i = 0; i < variables; ++i) neuron.state[variable::common + i] = slots[start.outputs[i]];
    for (std::size_t i = 0; i < coefficients; ++i)
      neuron.coefficients[coefficient::common + i] = slots[start.outputs[variables + i]];
    if (!seed_mask) continue;
    const std::uint64_t seed = draws.seed ^ static_cast<std::uint64_t>(std::min(own[*seed_mask], 0x1p63));
    const std::span last = std::span(neuron.coefficients).last(draw_coefficients);
    last[lower_seed] = static_cast<std::uint32_t>(seed);
    last[upper_seed] = static_cast<std::uint32_t>(seed >> 32);
    last[to_place] = static_cast<double>(draws.to_place);
  }
}

std::optional<std::string> NeuronEquations::broken_condition(std::span<const double> values) const {
  const std::vector<double> holds = evaluate(check, values);
  const auto broken = std::ranges::find(holds, 0);
  return broken == holds.end() ? std::nullopt : std::optional(conditions[broken - holds.begin()]);
}

}  // namespace spikemux::sim
