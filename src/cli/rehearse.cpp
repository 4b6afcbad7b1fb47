// The command that times one rank of a large run.
#include <fmt/format.h>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "cli/run_activity.hpp"
#include "launch/rehearsal/rehearsal.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"

namespace spikemux::cli {
namespace {

using launch::Report;

void row(std::string_view name, std::string_view value) {
  fmt::print(answers(), "  {:<36}{}\n", name, value);
}
double number(const Report& part, const char* key) { return part.at(key).get<double>(); }
std::string size(const Report& part, const char* key) { return launch::size_text(number(part, key)); }

void print_text(const Report& report, const launch::AssumedLayout& layout) {
  const Report& forecast = report.at("rehearsal");
  fmt::print(
      answers(),
      "Forecasts from a rehearsal of rank {} for {:.10g} ms, with made-up spikes of the other ranks\n{}\n",
      number(forecast, "rank"), number(report, "last_step") * number(report, "step_ms"), layout.text());

  fmt::print(answers(), "\nThis rank, with {:.4g} synapses:\n", number(report, "synapses"));
  row("firing rate", fmt::format("{:.3g} Hz, and {:.3g} Hz on the others", number(forecast, "own_rate_hz"),
                                 number(forecast, "rate_hz")));
  row("build", fmt::format("{:.3g} s", number(report, "build_s")));
  row("peak memory", size(report.at("memory_bytes"), "peak_rss"));
  row("a delivery", fmt::format("{:.3g} core-ns, or {:.3g} with all other work and waiting",
                                number(forecast, "delivery_core_ns"), number(forecast, "overall_core_ns")));
  row("real-time factor without a network", fmt::format("{:.3g}", number(report, "real_time_factor")));
  for (const auto& [phase, seconds] : report.at("phase_s").items()) {
    const double percent = 100 * seconds.get<double>() / number(report, "simulate_s");
    if (percent >= 0.5) row("  " + phase, fmt::format("{:.0f}%", percent));
  }
  row("checkpoint", size(forecast, "checkpoint_bytes"));
  if (number(forecast, "weight_bytes") > 0) row("  learned weights", size(forecast, "weight_bytes"));
  if (forecast.contains("brief_checkpoint_bytes"))
    row("brief checkpoint", size(forecast, "brief_checkpoint_bytes"));

  const Report& interval = forecast.at("per_interval");
  fmt::print(answers(), "\nIts intervals of {:.10g} ms:\n",
             number(report, "interval_steps") * number(report, "step_ms"));
  row("time", fmt::format("{:.3g} ms in the median, and {:.3g} ms at p99",
                          number(report.at("interval_ms"), "p50"), number(report.at("interval_ms"), "p99")));
  row("deliveries",
      fmt::format("{:.4g}, from {:.4g} spikes", number(interval, "deliveries"), number(interval, "entries")));
  row("received", fmt::format("{} in {:.3g} messages", size(interval, "bytes_received"),
                              number(interval, "messages_received")));
  row("sent",
      fmt::format("{} in {:.3g} messages", size(interval, "bytes_sent"), number(interval, "messages_sent")));
  fmt::print(answers(), "\nThe whole run of {:.10g} ms:\n", number(forecast, "record_ms"));
  row("record", size(forecast, "record_bytes"));
}

}  // namespace

int rehearse(const Arguments& arguments) {
  const launch::Request& request = arguments.request;
  const launch::Options options = launch::completed(launch::normalised(request.options));
  const launch::AssumedLayout layout(launch::settings_from(options), arguments.machines);
  sim::Model model = sim::checked(sim::load_model(request.model_file.value(), request.overrides));
  std::optional<launch::MeasuredActivity> measured;
  if (!arguments.rates_from.empty()) measured = activity_in_run(model, arguments.rates_from);
  const Report report = launch::rehearse(
      {std::move(model), options, layout, arguments.rank, arguments.rate_hz, std::move(measured)});
  if (arguments.json) {
    fmt::print(answers(), "{}\n", report.dump(2));
  } else {
    print_text(report, layout);
  }
  return launch::exit_finished;
}

}  // namespace spikemux::cli
