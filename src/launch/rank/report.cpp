#include "launch/rank/report.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "launch/system/limits.hpp"

namespace spikemux::launch {
namespace {

using Figures = std::map<std::string, std::uint64_t>;

constexpr std::array phases{"update", "exchange", "wait", "deliver", "checkpoint"};

Figures figures_of(const Measurements& own, Traffic traffic) {
  const auto ns = [](Duration duration) { return static_cast<std::uint64_t>(duration.count()); };
  const sim::EngineStats engine = own.engine.stats();
  const ExchangeStats& exchange = engine.exchange;
  return {
      {"build", ns(own.engine.build_time())},
      {"start", ns(own.result.start)},
      {"simulate", ns(own.result.simulate)},
      {"final_save", ns(own.result.final_save)},
      {"longest_unsaved", ns(own.result.longest_unsaved)},
      {"update", ns(engine.update)},
      {"exchange", ns(exchange.busy)},
      {"wait", ns(exchange.waiting)},
      {"deliver", ns(engine.deliver)},
      {"checkpoint", ns(own.result.checkpoint)},
      {"compute", ns(engine.update + engine.deliver)},
      {"p50", ns(own.interval_times.quantile(0.5))},
      {"p99", ns(own.interval_times.quantile(0.99))},
      {"max", ns(own.interval_times.max())},
      {"intervals", own.interval_times.count()},
      {"steps", own.result.last_step - own.result.first_step},
      {"workers", own.workers},
      {"bound", own.bound ? 1 : 0},
      {"synapses", engine.synapses},
      {"entries", exchange.entries},
      {"bytes", traffic.bytes_sent},
      {"messages", traffic.messages_sent},
      {"synapse_bytes", engine.synapse_bytes},
      {"table_bytes", exchange.table_bytes},
      {"buffer_bytes", exchange.buffer_bytes},
      {"neuron_bytes", engine.neuron_bytes},
      {"peak_rss", peak_rss_bytes()},
      {"plain", exchange.plain_sources},
      {"sparse", exchange.sparse_sources},
      {"dense", exchange.dense_sources},
      {"row_bytes", exchange.row_bytes},
      {"saved_bytes", exchange.saved_bytes},
  };
}

Figures reduced(Communicator& communicator, Figures figures, Reduction reduction) {
  std::vector<std::uint64_t> values;
  for (const auto& figure : figures) values.push_back(figure.second);
  values = all_reduce(communicator, Channel::main, values, reduction);
  auto value = values.begin();
  for (auto& figure : figures) figure.second = *value++;
  return figures;
}

/// Collective: each rank adds its value to one of so many bins.
std::vector<std::uint64_t> summed_in_bins(Communicator& communicator, std::size_t bins, std::size_t own_bin,
                                          std::uint64_t value) {
  std::vector<std::uint64_t> values(bins);
  values[own_bin] = value;
  return all_reduce(communicator, Channel::main, values, Reduction::sum);
}

std::uint64_t messages_of_busiest_host(Communicator& communicator, std::uint64_t own) {
  const Machines& machines = communicator.machines();
  const auto by_host = summed_in_bins(communicator, machines.count(), machines.of(communicator.rank()), own);
  return *std::max_element(by_host.begin(), by_host.end());
}

/// As multiples of the mean, in the form that --shares takes.
std::string shares_text(Shares shares) {
  const double mean = std::reduce(shares.begin(), shares.end()) / static_cast<double>(shares.size());
  for (double& share : shares) share = std::max(0.01, share / mean);
  return fmt::format("{:.2f}", fmt::join(shares, ","));
}

/// Collective.
void add_shares(Report& report, Communicator& communicator, const BalancedEngine& engine) {
  const auto times = summed_in_bins(communicator, communicator.size(), communicator.rank(),
                                    engine.compute_per_step().count());
  const Placement placement = engine.placement().value();
  Shares present;
  Shares balanced;
  for (Rank rank = 0; rank < times.size(); ++rank) {
    present.push_back(placement.count_on(rank) + 1.0);
    balanced.push_back(present.back() / static_cast<double>(times[rank] + 1));
  }
  report["shares"] = shares_text(present);
  report["balanced_shares"] = shares_text(balanced);
  report["rebalancings"] = engine.moves();
}

/// A restarted process has seen only part of the command, so its span counts as little as its times.
RunResult slowest(RunResult result, const Figures& most) {
  result.first_step = result.last_step - static_cast<Step>(most.at("steps"));
  result.start = Duration(most.at("start"));
  result.simulate = Duration(most.at("simulate"));
  result.final_save = Duration(most.at("final_save"));
  result.longest_unsaved = Duration(most.at("longest_unsaved"));
  return result;
}

double ratio(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

void add_times(Report& report, const Figures& sum, const Figures& most, Rank processes) {
  const auto seconds = [](std::uint64_t ns) { return to_seconds(Duration(ns)); };
  for (const char* phase : phases) report["phase_s"][phase] = seconds(most.at(phase));
  for (const char* phase : phases) report["mean_phase_s"][phase] = seconds(sum.at(phase) / processes);
  report["compute_s"] = seconds(most.at("compute"));
  for (const char* quantile : {"p50", "p99", "max"}) {
    report["interval_ms"][quantile] = ratio(most.at(quantile), 1'000'000);
  }
}

void add_memory(Report& report, const Figures& sum, const Figures& most) {
  report["memory_bytes"] = {{"synapses", most.at("synapse_bytes")},
                            {"tables", most.at("table_bytes")},
                            {"buffers", most.at("buffer_bytes")},
                            {"neurons", most.at("neuron_bytes")},
                            {"peak_rss", most.at("peak_rss")}};
  report["total_peak_rss_bytes"] = sum.at("peak_rss");
  for (const char* figure : {"plain", "sparse", "dense", "row_bytes", "saved_bytes"}) {
    report["sources"][figure] = sum.at(figure);
  }
}

}  // namespace

Report gather_report(Communicator& communicator, const sim::Model& model, const Options& options,
                     const Measurements& own) {
  const Figures figures = figures_of(own, communicator.traffic());
  const Figures sum = reduced(communicator, figures, Reduction::sum);
  const Figures most = reduced(communicator, figures, Reduction::max);
  const std::uint64_t busiest_host = messages_of_busiest_host(communicator, figures.at("messages"));

  Report report =
      common_report(model, slowest(own.result, most), sum.at("synapses"), Duration(most.at("build")));
  add_times(report, sum, most, communicator.size());
  add_shares(report, communicator, own.engine);
  report["entries_sent"] = sum.at("entries");
  report["bytes_sent"] = sum.at("bytes");
  report["messages_sent"] = sum.at("messages");
  report["messages_per_host_and_interval"] = ratio(busiest_host, most.at("intervals"));
  report["resend_rounds"] = 0;  // frames carry their length, so no buffer is ever full
  add_memory(report, sum, most);
  report["layout"] = {{"hosts", communicator.machines().count()},
                      {"processes", communicator.size()},
                      {"threads", settings_from(options).engine.threads},
                      {"workers", most.at("workers")},
                      {"bound", sum.at("bound") == communicator.size()}};
  report["options"] = options;
  return report;
}

}  // namespace spikemux::launch
