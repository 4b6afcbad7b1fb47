// The command that predicts a run.
#include "simulator/engine/plan/plan.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/rehearsal/assumed_layout.hpp"
#include "launch/rehearsal/disk_need.hpp"
#include "launch/rehearsal/hourly_storage.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/edges/edge_file.hpp"

namespace spikemux::cli {
namespace {

bool has_brief_ones(const sim::Model& model, const sim::Plan& plan) {
  return plan.weight_bytes > 0 && sim::can_replay(model);
}

void print_json(const sim::Model& model, const launch::AssumedLayout& layout, const sim::Plan& plan,
                const launch::DiskUse& use, double disk_bytes, const launch::HourlyStorage& hourly) {
  const auto whole = [](double value) { return std::llround(std::min(value, 9e18)); };
  nlohmann::ordered_json json = {
      {"neurons", model.neurons()},
      {"synapses", whole(plan.synapses)},
      {"interval_steps", model.interval_steps},
      {"rate_hz", use.rate_hz},
      {"layout",
       {{"hosts", layout.machines.count()},
        {"processes", layout.machines.processes()},
        {"threads", layout.threads},
        {"workers", layout.workers}}},
      {"memory_bytes",
       {{"synapses", whole(plan.synapse_bytes)},
        {"tables", whole(plan.table_bytes)},
        {"buffers", whole(plan.buffer_bytes)},
        {"neurons", whole(plan.neuron_bytes)},
        {"peak_rss", whole(plan.peak_rss)}}},
      {"burst_buffer_bytes", whole(plan.burst_buffer_bytes)},
      {"checkpoint_bytes", whole(plan.checkpoint_bytes)},
      {"weight_bytes", whole(plan.weight_bytes)},
      {"disk_bytes", whole(disk_bytes)},
      {"storage",
       {{"real_time_factor", hourly.real_time_factor},
        {"written_bytes_per_hour", whole(hourly.written_bytes)},
        {"metadata_calls_per_hour", whole(hourly.metadata_calls)}}},
      {"entries_per_interval", plan.entries},
      {"bytes_per_interval", plan.entry_bytes},
  };
  if (has_brief_ones(model, plan)) json["brief_checkpoint_bytes"] = whole(plan.brief_bytes());
  for (const sim::RowCount& count : sim::count_edge_rows(model))
    json["edge_files"].push_back({{"file", count.file.string()}, {"rows", count.rows}});
  fmt::print(answers(), "{}\n", json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

void print_text(const sim::Model& model, const launch::AssumedLayout& layout, const sim::Plan& plan,
                const launch::DiskUse& use, double disk_bytes, const launch::HourlyStorage& hourly) {
  const auto row = [](std::string_view name, double bytes) {
    fmt::print(answers(), "  {:<24}{:>10}\n", name, launch::size_text(bytes));
  };
  for (const sim::RowCount& count : sim::count_edge_rows(model)) fmt::print(answers(), "{}\n", count.text());
  fmt::print(answers(), "{} neurons, {:.4g} synapses\n{}\n\nThe largest process:\n", model.neurons(),
             plan.synapses, layout.text());
  row("synapses", plan.synapse_bytes);
  row("tables", plan.table_bytes);
  row("buffers", plan.buffer_bytes);
  row("neurons", plan.neuron_bytes);
  row("peak memory", plan.peak_rss);
  row("buffers in a full burst", plan.burst_buffer_bytes);
  row(has_brief_ones(model, plan) ? "whole checkpoint" : "checkpoint", plan.checkpoint_bytes);
  if (has_brief_ones(model, plan)) row("brief checkpoint", plan.brief_bytes());
  fmt::print(answers(), "\nAll processes, in one interval of {:.10g} ms at {} Hz:\n  {:<24}{:>10.4g}\n",
             model.interval_steps * model.step_ms, use.rate_hz, "entries", plan.entries);
  row("their bytes", plan.entry_bytes);
  fmt::print(answers(), "\nAll disks, in an hour at a real-time factor of {}:\n", hourly.real_time_factor);
  row("written", hourly.written_bytes);
  fmt::print(answers(), "  {:<24}{:>10.3g}\n", "metadata calls", hourly.metadata_calls);
  const auto [unit, name] = disk_bytes < 1e9 ? std::pair(1e6, "MB") : std::pair(1e9, "GB");
  fmt::print(answers(), "\nThe folder of a {} to {:.10g} ms at {} Hz{}:\n  --disk-budget {:.15g}{}\n",
             use.is_branch ? "branch" : "run", model.last_step * model.step_ms, use.rate_hz,
             use.disks > 1 ? fmt::format(", on each of {} disks", use.disks) : "", disk_bytes / unit, name);
}

}  // namespace

int plan(const Arguments& arguments) {
  const launch::Request& request = arguments.request;
  const double rate_hz = arguments.rate_hz.value_or(5);
  const launch::Settings settings =
      launch::settings_from(launch::changed({{"processes", "1"}}, request.options));
  sim::ModelOverrides overrides = request.overrides;
  overrides.duration_ms = settings.duration_ms;
  const sim::Model model = sim::checked(sim::load_model(request.model_file.value(), overrides));
  const launch::AssumedLayout layout(settings, arguments.machines);
  if (arguments.disks == 0 || arguments.disks > layout.machines.count()) {
    throw InputError(fmt::format("--disks must be from 1 to the number of machines, {}, not {}",
                                 layout.machines.count(), arguments.disks));
  }
  const sim::Plan plan = sim::plan(model, settings.processes, layout.workers, settings.engine, rate_hz);
  const launch::DiskUse use{layout.machines.count(), arguments.disks, arguments.plans_branch, rate_hz,
                            arguments.plans_script};
  (arguments.json ? print_json : print_text)(
      model, layout, plan, use, launch::disk_need(model, settings, plan, use),
      launch::hourly_storage(model, settings, plan, use, arguments.real_time_factor));
  return launch::exit_finished;
}

}  // namespace spikemux::cli
