#include <fmt/format.h>

#include "base/affordable_threads.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/output/csv_text.hpp"
#include "simulator/output/destination.hpp"
#include "simulator/output/statistics/window_meter.hpp"

namespace spikemux::sim {
namespace {

constexpr double default_bin_ms = 2;
/// With less in a window, a further worker costs more than it gains.
constexpr double neuron_steps_for_a_worker = 2e6;

Step steps_in(const char* option, double ms, double step_ms) {
  const double steps = in_microseconds(ms) / in_microseconds(step_ms);
  if (steps >= 1 && steps == std::floor(steps)) return static_cast<Step>(std::min<double>(steps, max_step));
  throw InputError(
      fmt::format("{} must be a positive multiple of the step of {} ms, not {}", option, step_ms, ms));
}

Worker workers_for(const Selection& selection, Step window_steps) {
  double neuron_steps = 0;
  for (const Population& population : selection.populations())
    neuron_steps += static_cast<double>(population.recorded) * window_steps;
  return static_cast<Worker>(
      std::clamp(neuron_steps / neuron_steps_for_a_worker, 1.0, static_cast<double>(affordable_threads())));
}

void write_rows(const Selection& selection, Interval steps, std::span<const PopulationStatistics> results,
                OutputStream& out) {
  const TimeScale time = selection.time();
  for (std::size_t i = 0; i < results.size(); ++i) {
    const PopulationStatistics& result = results[i];
    if (result.neurons == 0) continue;
    const double rate_hz = 1000 * static_cast<double>(result.spikes) /
                           (result.neurons * time.milliseconds(steps.last - steps.first + 1));
    out.write(fmt::format("{},{},{},{},{},{:.9g},{:.9g},{:.9g}\n", csv_text(selection.populations()[i].name),
                          time.milliseconds(steps.first - 1), time.milliseconds(steps.last), result.neurons,
                          result.spikes, rate_hz, result.cv, result.correlation));
  }
}

}  // namespace

Step export_statistics(const RunFolder& run, const SpikeFilter& filter, const Windows& windows,
                       const Path& output) {
  const Selection selection(run, filter);
  selection.require_known_recordings("which neurons were recorded");
  const double step_ms = selection.model().step_ms;
  const Step bin_steps = windows.bin_ms
                             ? steps_in("--bin", *windows.bin_ms, step_ms)
                             : static_cast<Step>(std::max(1.0, std::round(default_bin_ms / step_ms)));
  const Step window_steps = windows.window_ms ? steps_in("--window", *windows.window_ms, step_ms) : max_step;
  const Interval steps = selection.steps();
  // A spike's time is the end of its step, so the step that ends at --from lies before the first window.
  const bool skips_first = static_cast<double>(selection.time().microseconds(steps.first)) ==
                           in_microseconds(filter.from_ms.value_or(0));

  const auto workers = make_thread_pool(workers_for(selection, std::min(window_steps, steps.last)));
  WindowMeter meter(selection, *workers);
  OutputStream out(output);
  out.write("population,from_ms,to_ms,neurons,spikes,rate_hz,cv,correlation\n");
  for (std::uint64_t first = std::uint64_t{steps.first} + (skips_first ? 1 : 0); first <= steps.last;
       first += window_steps) {
    const Interval window{static_cast<Step>(first),
                          static_cast<Step>(std::min<std::uint64_t>(first + window_steps - 1, steps.last))};
    write_rows(selection, window, meter.measure({window, bin_steps}), out);
  }
  out.finish();
  return selection.last_step();
}

}  // namespace spikemux::sim
