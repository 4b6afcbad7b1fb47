#include "simulator/output/activity.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace spikemux::sim {
namespace {

/// Rows for more neurons than there are pixels would merge into a solid area.
constexpr std::uint64_t rows_by_size = 400;
constexpr std::uint64_t rows_by_population = 120;  ///< Shared equally, so that small populations show.
constexpr double most_bins = 300;
constexpr double shortest_bin_ms = 1;

std::uint64_t divide_up(std::uint64_t a, std::uint64_t b) { return (a + b - 1) / b; }

void lay_out_rows(std::span<const Population> populations, PlottedActivity& activity) {
  std::uint64_t recorded = 0;
  for (const Population& population : populations) recorded += population.recorded;
  for (const Population& population : populations) {
    PlottedPopulation& shown = activity.populations.emplace_back();
    if (population.recorded == 0) continue;
    const std::uint64_t wanted = std::max(divide_up(rows_by_size * population.recorded, recorded),
                                          rows_by_population / populations.size());
    shown.name = population.name;
    shown.recorded = population.recorded;
    shown.stride = divide_up(population.recorded, wanted);
    shown.first_row = activity.rows;
    shown.rows = divide_up(population.recorded, shown.stride);
    activity.rows += shown.rows;
  }
  activity.fired.resize(activity.rows * PlottedActivity::columns);
}

Step steps_per_bin(Step steps, double step_ms) {
  const double bin_ms = round_number_above(std::max(steps * step_ms / most_bins, shortest_bin_ms));
  return static_cast<Step>(std::max(1.0, std::round(bin_ms / step_ms)));
}

void turn_counts_into_rates(PlottedActivity& activity, Step steps, Step bin_steps, double step_ms) {
  for (PlottedPopulation& population : activity.populations) {
    const double hz_per_spike_and_step = 1000 / (step_ms * population.recorded);
    const double spikes = std::reduce(population.rate_hz.begin(), population.rate_hz.end());
    activity.spikes += static_cast<std::uint64_t>(spikes);
    population.mean_rate_hz = spikes * hz_per_spike_and_step / steps;
    for (Step bin = 0; bin < population.rate_hz.size(); ++bin) {
      population.rate_hz[bin] *= hz_per_spike_and_step / std::min(bin_steps, steps - bin * bin_steps);
    }
  }
}

}  // namespace

double round_number_above(double value) {
  const double decade = std::pow(10, std::floor(std::log10(value)));
  for (const double factor : {1, 2, 5}) {
    if (factor * decade >= value * (1 - 1e-9)) return factor * decade;
  }
  return 10 * decade;
}

PlottedActivity measure_activity(Selection& selection) {
  const Interval window = selection.steps();
  const TimeScale time = selection.time();
  const Step bin_steps = steps_per_bin(window.steps(), selection.model().step_ms);
  PlottedActivity activity;
  activity.from_ms = time.milliseconds(window.first - 1);
  activity.to_ms = time.milliseconds(window.last);
  activity.bin_ms = time.milliseconds(bin_steps);
  lay_out_rows(selection.populations(), activity);
  for (auto& population : activity.populations)
    population.rate_hz.resize(divide_up(window.steps(), bin_steps));

  Step step = 0;
  std::size_t bin = 0;
  std::size_t column = 0;
  selection.for_each([&](Spike spike, std::size_t index) {
    if (spike.step != step) {
      step = spike.step;
      bin = (step - window.first) / bin_steps;
      column = ((step - window.first + 1) * PlottedActivity::columns - 1) / window.steps();
    }
    PlottedPopulation& population = activity.populations[index];
    ++population.rate_hz[bin];
    const std::uint32_t neuron = spike.source - selection.populations()[index].neurons.first;
    if (neuron % population.stride != 0) return;
    activity.fired[(population.first_row + neuron / population.stride) * PlottedActivity::columns + column] =
        true;
  });
  std::erase_if(activity.populations, [](const auto& population) { return population.recorded == 0; });
  turn_counts_into_rates(activity, window.steps(), bin_steps, selection.model().step_ms);
  return activity;
}

}  // namespace spikemux::sim
