#include "simulator/output/activity.hpp"

#include <fmt/format.h>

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

/// Those of a population's recorded neurons that pass the filter.
std::uint32_t chosen_of(const Selection& selection, std::size_t population) {
  return selection.chosen_among(population, selection.populations()[population].recorded);
}

void lay_out_rows(const Selection& selection, PlottedActivity& activity) {
  const std::span<const Population> populations = selection.populations();
  std::uint64_t recorded = 0;
  for (std::size_t index = 0; index < populations.size(); ++index) recorded += chosen_of(selection, index);
  for (std::size_t index = 0; index < populations.size(); ++index) {
    PlottedPopulation& shown = activity.populations.emplace_back();
    shown.recorded = chosen_of(selection, index);
    if (shown.recorded == 0) continue;
    const std::uint64_t wanted =
        std::max(divide_up(rows_by_size * shown.recorded, recorded), rows_by_population / populations.size());
    shown.name = populations[index].name;
    shown.stride = divide_up(shown.recorded, wanted);
    shown.first_row = activity.rows;
    shown.rows = divide_up(shown.recorded, shown.stride);
    activity.rows += shown.rows;
  }
  activity.fired.resize(activity.rows * PlottedActivity::columns);
}

Step steps_per_bin(Step steps, double step_ms) {
  const double bin_ms = round_number_above(std::max(steps * step_ms / most_bins, shortest_bin_ms));
  return static_cast<Step>(std::max(1.0, std::round(bin_ms / step_ms)));
}

/// The sum, over some steps, of the neurons that a population recorded in each.
double neuron_steps(const Selection& selection, std::size_t population, Interval steps) {
  double sum = 0;
  while (steps.first <= steps.last) {
    const Recording& recording = selection.recording_in(steps.first);
    const Step last = std::min(recording.until, steps.last);
    sum += static_cast<double>(
               selection.chosen_among(population, selection.recorded_in(recording)[population])) *
           (last - steps.first + 1);
    steps.first = last + 1;
  }
  return sum;
}

void turn_counts_into_rates(PlottedActivity& activity, const Selection& selection, Step bin_steps) {
  const Interval window = selection.steps();
  for (std::size_t index = 0; index < activity.populations.size(); ++index) {
    PlottedPopulation& population = activity.populations[index];
    const auto rate_hz = [&](double spikes, Interval steps) {
      const double recorded = neuron_steps(selection, index, steps);
      return recorded > 0 ? std::optional(1000 * spikes / (selection.model().step_ms * recorded))
                          : std::nullopt;
    };
    const double spikes = std::reduce(population.rate_hz.begin(), population.rate_hz.end());
    activity.spikes += static_cast<std::uint64_t>(spikes);
    population.mean_rate_hz = rate_hz(spikes, window).value_or(0);
    for (Step bin = 0; bin < population.rate_hz.size(); ++bin) {
      const Step first = window.first + bin * bin_steps;
      const auto rate =
          rate_hz(population.rate_hz[bin], {first, std::min(first + bin_steps - 1, window.last)});
      population.rate_hz[bin] = rate.value_or(0);
      if (!rate) ++population.unrecorded_bins;
    }
  }
}

/// The last of the selected steps in which fewer neurons were recorded than in the end. 0 if there is none.
Step last_step_with_fewer(const Selection& selection) {
  Step last = 0;
  for (const Recording& recording : selection.recordings()) {
    if (!selection.had_fewer(recording)) continue;
    for (std::size_t index = 0; index < selection.populations().size(); ++index) {
      if (selection.chosen_among(index, selection.recorded_in(recording)[index]) !=
          chosen_of(selection, index))
        last = recording.until;
    }
  }
  return last;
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
  selection.require_known_recordings("which neurons were recorded");
  const Step bin_steps = steps_per_bin(window.steps(), selection.model().step_ms);
  PlottedActivity activity;
  activity.from_ms = time.milliseconds(window.first - 1);
  activity.to_ms = time.milliseconds(window.last);
  activity.bin_ms = time.milliseconds(bin_steps);
  activity.are_listed = !selection.listed().empty();
  lay_out_rows(selection, activity);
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
    const std::uint32_t neuron =
        selection.chosen_among(index, spike.source - selection.populations()[index].neurons.first);
    if (neuron % population.stride != 0) return;
    activity.fired[(population.first_row + neuron / population.stride) * PlottedActivity::columns + column] =
        true;
  });
  turn_counts_into_rates(activity, selection, bin_steps);
  activity.fewer_until_ms = time.milliseconds(last_step_with_fewer(selection));
  std::erase_if(activity.populations, [](const auto& population) { return population.recorded == 0; });
  return activity;
}

}  // namespace spikemux::sim
