// Benchmarks of the receiver's side of the exchange. Every run checks the neurons' input.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "process.hpp"
#include "sweep.hpp"

namespace spikemux::bench {
namespace {

constexpr double megabyte = 1e6;

const std::map<std::string, Compression> compressions{
    {"auto", Compression::automatic}, {"on", Compression::on}, {"off", Compression::off}};
const std::map<std::string, Sharing> sharings{
    {"auto", Sharing::automatic}, {"target", Sharing::by_target}, {"source", Sharing::by_source}};
const std::map<std::string, Host> hosts{{"visitor", Host::visitor},       {"masks", Host::masked_rows},
                                        {"dispatcher", Host::dispatcher}, {"split", Host::split},
                                        {"canonical", Host::canonical},   {"own-order", Host::own_order},
                                        {"sorted", Host::sorted},         {"deadline", Host::by_deadline},
                                        {"queues", Host::queues},         {"sums", Host::input_sums}};

ExchangeForecast forecast_for(const Workload& workload, const Setting& setting) {
  const double firing_share = static_cast<double>(workload.spikes(0).size()) / workload.sources;
  return Exchange::predict(options_for(workload, setting), setting.workers, workload.fan_outs(),
                           firing_share);
}

void run_process(const Workload& workload, const Setting& setting) {
  const Measurement result = measure(workload, setting);
  const ExchangeStats& stats = result.stats;
  fmt::print("{} sources, {} synapses, {} threads on {} workers, shared by {}: the input is right\n",
             workload.sources, workload.connections(), workload.threads, setting.workers,
             name_of(result.sharing));
  fmt::print("core-ns for each of an interval's {:.0f} deliveries: {:.2f} = {:.2f} frames + {:.2f} delivery",
             result.deliveries, result.frames_ns + result.deliver_ns, result.frames_ns, result.deliver_ns);
  fmt::print(" ({:.2f} at best)", result.fastest_ns);
  if (result.floor_ns > 0) fmt::print("; reading the rows alone {:.2f}", result.floor_ns);
  fmt::print("\n");
  fmt::print(
      "MB: tables {:.1f}, buffers {:.1f}, host's layer {:.1f}, peak of the build beside the synapses "
      "{:.0f}\n",
      stats.table_bytes / megabyte, stats.buffer_bytes / megabyte, result.extra_bytes / megabyte,
      result.setup_bytes / megabyte);
  const ExchangeForecast forecast = forecast_for(workload, setting);
  fmt::print("MB predicted: tables {:.1f}, buffers {:.1f}, peak of the build {:.0f}\n",
             forecast.table_bytes / megabyte, forecast.buffer_bytes / megabyte,
             (forecast.table_bytes + forecast.setup_bytes) / megabyte);
  fmt::print("sources: {} plain, {} sparse, {} dense; core-ns to build a connection: {:.2f}\n",
             stats.plain_sources, stats.sparse_sources, stats.dense_sources, result.build_ns);
  const auto ms = [](Duration time) { return std::chrono::duration<double, std::milli>(time).count(); };
  fmt::print("build, ms: count {:.0f}, assign_slots {:.0f}, place {:.0f}, finish {:.0f}\n",
             ms(result.build.count), ms(result.build.assign), ms(result.build.place),
             ms(result.build.finish));
}

void compare_layouts(Worker workers, bool bound) {
  fmt::print("{} threads, one worker each: core-ns for each delivery (table MB)\n", workers);
  fmt::print("{:>8} {:>9} {:>16} {:>16} {:>16} {:>8}\n", "fan-out", "sources", "by target", "masked rows",
             "by source", "auto");
  for (const double fan_out : {0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0}) {
    const Workload workload = sized(workers, fan_out, 5.4e6 * workers);
    fmt::print("{:>8} {:>9}", fan_out, workload.sources);
    for (Setting setting : {Setting{.workers = workers, .sharing = Sharing::by_target},
                            Setting{.workers = workers, .host = Host::masked_rows},
                            Setting{.workers = workers, .sharing = Sharing::by_source}}) {
      setting.bound = bound;
      const Measurement result = measure(workload, setting);
      const double bytes = setting.host == Host::masked_rows ? result.extra_bytes : result.stats.table_bytes;
      fmt::print(" {:>16}", fmt::format("{:.1f} ({:.1f})", result.deliver_ns, bytes / megabyte));
    }
    fmt::print(" {:>8}\n", name_of(forecast_for(workload, {workers}).sharing));
    std::fflush(stdout);
  }
}

void add_grid_options(CLI::App& command, Sweep& sweep) {
  command.add_option("--threads", sweep.threads)->delimiter(',')->capture_default_str();
  command.add_option("--types", sweep.types)->delimiter(',')->capture_default_str();
  command.add_option("--types-with-hubs", sweep.types_with_hubs)->delimiter(',')->capture_default_str();
  command.add_option("--fan-outs", sweep.fan_outs)->delimiter(',')->capture_default_str();
  command.add_option("--seed", sweep.seed);
}

}  // namespace
}  // namespace spikemux::bench

int main(int argc, char** argv) {
  using namespace spikemux::bench;
  CLI::App app{"Benchmarks of the exchange's tables and delivery"};
  app.require_subcommand(1);
  app.fallthrough();
  Workload workload;
  Setting setting{.with_floor = true};
  app.add_option("--workers", setting.workers, "Operating-system threads")->check(CLI::Range(1, 256));
  app.add_flag("--bind", setting.bound, "Give each worker a core. Only for an otherwise idle machine");

  CLI::App* process = app.add_subcommand("process", "One process of a large run; by default, of 4M neurons");
  process->add_option("--sources", workload.sources);
  process->add_option("--processes", workload.processes);
  process->add_option("--threads", workload.threads);
  process->add_option("--targets-per-thread", workload.targets_per_thread);
  process->add_option("--fan-out", workload.fan_out, "Synapses per source and thread");
  process->add_option("--types", workload.types);
  process->add_option("--rate", workload.rate_hz, "Hz, beside the 1% of sources that fire at 85 Hz");
  process->add_option("--intervals", workload.intervals);
  process->add_option("--compression", setting.compression)->transform(CLI::CheckedTransformer(compressions));
  process->add_option("--sharing", setting.sharing)->transform(CLI::CheckedTransformer(sharings));
  process->add_option("--host", setting.host)->transform(CLI::CheckedTransformer(hosts));
  process->callback([&] { run_process(workload, setting); });

  app.add_subcommand("layouts", "Three table layouts, from 0.1 to 300 synapses per source and thread")
      ->callback([&] { compare_layouts(setting.workers, setting.bound); });

  Sweep sweep;
  CLI::App* time = app.add_subcommand("sweep", "The heuristic against the fixed settings, for plot_sweep.py");
  add_grid_options(*time, sweep);
  time->add_option("--builds", sweep.builds)->capture_default_str();
  time->add_option("--turns", sweep.turns, "With each build")->capture_default_str();
  time->callback([&] { sweep_time(sweep, setting); });
  CLI::App* memory =
      app.add_subcommand("memory", "The sweep's memory among many processes, for plot_sweep.py");
  add_grid_options(*memory, sweep);
  memory->add_option("--processes", workload.processes, "At most")->capture_default_str();
  memory->callback([&] { sweep_memory(sweep, setting, workload.processes); });
  CLI11_PARSE(app, argc, argv);
}
