#include "launch/rank/report.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

namespace spikemux::launch {
namespace {

/// The shares as multiples of their mean, in the form that --shares takes.
std::string shares_text(Shares shares) {
  const double mean = std::reduce(shares.begin(), shares.end()) / static_cast<double>(shares.size());
  for (double& share : shares) share = std::max(0.01, share / mean);
  return fmt::format("{:.2f}", fmt::join(shares, ","));
}

void add_shares(Report& report, std::span<const std::uint64_t> times, const BalancedEngine& engine) {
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
  report["block_size"] = placement.block_size();
}

/// The ranks keep in step, so one speaks for all.
void add_moves(Report& report, const MoveTimes& times) {
  const auto in_ms = [&](double quantile) { return 1000 * to_seconds(times.intervals().quantile(quantile)); };
  report["moving"] = {{"live", times.live_moves()},
                      {"standing_s", to_seconds(times.standing())},
                      {"sending_s", to_seconds(times.sending())},
                      {"interval_ms", {{"p50", in_ms(0.5)}, {"p99", in_ms(0.99)}, {"max", in_ms(1)}}}};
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

/// A process that began after the first, say after a restart, has the time that it missed under "other".
void add_phase_times(Report& times, const Figures& figures, std::uint64_t processes, std::uint64_t simulate) {
  for (const char* phase : phases) times[phase] = ratio(figures.at(phase), processes) / 1e9;
  times["other"] =
      ratio(figures.at("other") + simulate * processes - figures.at("simulate"), processes) / 1e9;
}

void add_times(Report& report, const PooledFigures& pooled) {
  const Figures& most = pooled.most;
  add_phase_times(report["phase_s"], pooled.busiest, 1, most.at("simulate"));
  add_phase_times(report["mean_phase_s"], pooled.sum, pooled.sum.at("processes"), most.at("simulate"));
  report["compute_s"] = to_seconds(Duration(most.at("compute")));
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

void add_ranks(Report& columns, std::span<const std::uint64_t> numbers) {
  for (; !numbers.empty(); numbers = numbers.subspan(numbers_of_a_rank)) {
    for (std::size_t i = 0; i < ranked_times.size(); ++i) {
      columns[fmt::format("{}_s", ranked_times.at(i))].push_back(ratio(numbers[i], 1'000'000));
    }
    columns["deliveries"].push_back(numbers[ranked_times.size()]);
  }
}

Report report_from(const PooledFigures& pooled, const Machines& machines, const sim::Model& model,
                   const Options& options, const RunResult& result) {
  const Figures& sum = pooled.sum;
  const Figures& most = pooled.most;
  const std::uint64_t busiest_machine = std::ranges::max(pooled.messages_by_machine);

  Report report = common_report(model, slowest(result, most), sum.at("synapses"), Duration(most.at("build")));
  add_times(report, pooled);
  report["entries_sent"] = sum.at("entries");
  report["bytes_sent"] = sum.at("bytes");
  report["messages_sent"] = sum.at("messages");
  report["messages_per_host_and_interval"] = ratio(busiest_machine, most.at("intervals"));
  report["resend_rounds"] = 0;  // frames carry their length, so no buffer is ever full
  add_memory(report, sum, most);
  report["layout"] = {{"hosts", machines.count()},
                      {"processes", machines.processes()},
                      {"threads", settings_from(options).engine.threads},
                      {"workers", most.at("workers")},
                      {"bound", sum.at("bound") == sum.at("processes")}};
  report["options"] = options;
  add_ranks(report["by_rank"], pooled.by_rank);
  return report;
}

}  // namespace

Report gather_report(Communicator& communicator, const sim::Model& model, const Options& options,
                     const Measurements& own, const BalancedEngine& engine) {
  const PooledFigures pooled = pool_figures(communicator, figures_of(own), engine.compute_per_step());
  Report report = report_from(pooled, communicator.machines(), model, options, own.result);
  add_shares(report, pooled.compute_by_rank, engine);
  if (engine.move_times().standing() > Duration()) add_moves(report, engine.move_times());
  if (!own.result.finished) engine.vitals_watch().add_runaway(report);
  return report;
}

Report report_of_one(const Machines& machines, const sim::Model& model, const Options& options,
                     const Measurements& own) {
  const Figures figures = figures_of(own);
  return report_from({figures, figures, figures, {figures.at("messages")}, {}, ranked_numbers(figures)},
                     machines, model, options, own.result);
}

}  // namespace spikemux::launch
