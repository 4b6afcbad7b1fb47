// Benchmarks of the receiver's side of the exchange. Every run checks the neurons' input.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>

#include "process.hpp"

namespace spikemux::bench {
namespace {

constexpr double megabyte = 1e6;

const std::map<std::string, Compression> compressions{
    {"auto", Compression::automatic}, {"on", Compression::on}, {"off", Compression::off}};
const std::map<std::string, Sharing> sharings{
    {"auto", Sharing::automatic}, {"target", Sharing::by_target}, {"source", Sharing::by_source}};
const std::map<std::string, Host> hosts{{"visitor", Host::visitor},
                                        {"masks", Host::masked_rows},
                                        {"dispatcher", Host::dispatcher},
                                        {"canonical", Host::canonical},
                                        {"own-order", Host::own_order}};

const char* name_of(Sharing sharing) { return sharing == Sharing::by_source ? "source" : "target"; }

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
  fmt::print("sources: {} plain, {} sparse, {} dense; core-ns to build a connection: {:.1f}\n",
             stats.plain_sources, stats.sparse_sources, stats.dense_sources, result.build_ns);
}

/// One process that holds all sources, with as many of them as `connections` allows.
Workload sized(Thread threads, double fan_out, double connections) {
  const auto sources = static_cast<std::uint32_t>(std::min(2e6, connections / fan_out / threads));
  return {.sources = sources, .processes = 1, .threads = threads, .fan_out = fan_out, .intervals = 60};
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

/// The settings take turns, and each one's fastest run counts.
std::vector<Measurement> best_of_three(const Workload& workload, const std::vector<Setting>& settings) {
  std::vector<Measurement> best(settings.size());
  for (int turn = 0; turn < 3; ++turn) {
    for (std::size_t i = 0; i < settings.size(); ++i) {
      const Measurement result = measure(workload, settings[i]);
      if (turn == 0 || result.deliver_ns < best[i].deliver_ns) best[i] = result;
    }
  }
  return best;
}

void sweep_point(const Workload& workload, Worker workers, bool hubs, bool bound) {
  const std::vector<std::pair<std::string, std::string>> names{
      {"auto", "auto"}, {"auto", "target"}, {"auto", "source"}, {"on", "auto"}, {"off", "auto"}};
  std::vector<Setting> settings;
  settings.reserve(names.size());
  for (const auto& [compression, sharing] : names) {
    settings.push_back({.workers = workers,
                        .compression = compressions.at(compression),
                        .sharing = sharings.at(sharing),
                        .bound = bound});
  }
  const std::vector<Measurement> results = best_of_three(workload, settings);
  for (std::size_t i = 0; i < names.size(); ++i) {
    const auto& [compression, sharing] = names[i];
    const Measurement& result = results[i];
    const ExchangeStats& stats = result.stats;
    fmt::print("{},{},{},{:d},{},{},{},{},{},{:.2f},{:.2f},{:.1f},{},{},{},{},{},{},{}\n", workload.threads,
               workers, workload.types, hubs, workload.fan_out, workload.sources, compression, sharing,
               name_of(result.sharing), result.frames_ns, result.deliver_ns, result.build_ns,
               stats.table_bytes, stats.buffer_bytes, stats.plain_sources, stats.sparse_sources,
               stats.dense_sources, stats.row_bytes, stats.saved_bytes);
    std::fflush(stdout);
  }
}

void sweep(Worker most_workers, bool bound) {
  fmt::print(
      "threads,workers,types,hubs,fan_out,sources,compression,sharing,shared_by,frames_ns,deliver_ns,build_"
      "ns,"
      "table_bytes,buffer_bytes,plain_sources,sparse_sources,dense_sources,row_bytes,saved_bytes\n");
  for (const Thread threads : {2U, 8U, 48U}) {
    for (const auto& [types, hubs] : {std::pair{1U, false}, {1U, true}, {16U, false}, {300U, false}}) {
      for (const double fan_out : {0.01, 0.1, 1.0, 10.0, 100.0}) {
        const Worker workers = std::min(threads, most_workers);
        Workload workload = sized(threads, fan_out, 1e6 * workers);
        workload.types = types;
        // With hubs, one source in a thousand fires half of all spikes.
        workload.rate_hz = hubs ? 2.5 : 5;
        workload.hub_share = hubs ? 0.001 : 0;
        workload.hub_rate_hz = 2500;
        sweep_point(workload, workers, hubs, bound);
      }
    }
  }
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
  app.add_subcommand("sweep", "The heuristic against the fixed settings, as CSV for plot_sweep.py")
      ->callback([&] { sweep(setting.workers, setting.bound); });
  CLI11_PARSE(app, argc, argv);
}
