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

constexpr std::array phases{"update", "exchange",         "wait", "deliver", "checkpoint",
                            "sample", "wait_for_workers", "other"};

std::uint64_t ns(Duration duration) { return static_cast<std::uint64_t>(duration.count()); }

/// Shares `simulate` out. One worker can relay or wait while another computes, so the exchange gets only the
/// time that computing leaves.
void add_phases(Figures& figures, const Measurements& own) {
  Duration left = own.result.simulate;
  const auto book = [&](const char* phase, Duration time) {
    figures[phase] = ns(std::min(time, left));
    left -= std::min(time, left);
  };
  book("checkpoint", own.result.checkpoint);
  book("update", own.engine.update);
  book("deliver", own.engine.deliver);
  book("sample", own.engine.sample);
  book("wait_for_workers", own.engine.wait_for_workers);
  book("exchange", own.engine.exchange.busy);
  book("wait", own.engine.exchange.waiting);
  book("other", left);
}

Figures figures_of(const Measurements& own) {
  const sim::EngineStats& engine = own.engine;
  const ExchangeStats& exchange = engine.exchange;
  Figures figures{
      {"build", ns(own.build)},
      {"start", ns(own.result.start)},
      {"simulate", ns(own.result.simulate)},
      {"final_save", ns(own.result.final_save)},
      {"longest_unsaved", ns(own.result.longest_unsaved)},
      {"compute", ns(engine.update + engine.deliver)},
      {"p50", ns(own.interval_times.quantile(0.5))},
      {"p99", ns(own.interval_times.quantile(0.99))},
      {"max", ns(own.interval_times.max())},
      {"intervals", own.interval_times.count()},
      {"steps", own.result.last_step - own.result.first_step},
      {"processes", 1},
      {"workers", own.workers},
      {"bound", own.bound ? 1 : 0},
      {"synapses", engine.synapses},
      {"entries", exchange.entries},
      {"bytes", own.traffic.bytes_sent},
      {"messages", own.traffic.messages_sent},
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
  add_phases(figures, own);
  return figures;
}

using Numbers = std::vector<std::uint64_t>;

/// Of all processes, or of those heard so far.
struct PooledFigures {
  Figures sum;
  Figures most;
  Figures busiest;  ///< Of the process that computed longest.
  Numbers messages_by_host;
  Numbers compute_by_rank;

  Bytes to_bytes() const {
    Bytes bytes;
    ByteWriter output(bytes);
    for (const auto& [name, value] : sum) {
      output.varint(value);
      output.varint(most.at(name));
      output.varint(busiest.at(name));
    }
    for (const Numbers* numbers : {&messages_by_host, &compute_by_rank}) {
      for (const std::uint64_t number : *numbers) output.varint(number);
    }
    return bytes;
  }

  void add(ByteView other) {
    ByteReader input(other);
    Figures rival;
    for (auto& [name, value] : sum) {
      value += input.varint();
      most.at(name) = std::max(most.at(name), input.varint());
      rival[name] = input.varint();
    }
    if (std::tie(rival.at("compute"), rival) > std::tie(busiest.at("compute"), busiest)) busiest = rival;
    for (Numbers* numbers : {&messages_by_host, &compute_by_rank}) {
      for (std::uint64_t& number : *numbers) number += input.varint();
    }
  }
};

/// Collective, and in one round, since all wait for it before they exit.
PooledFigures pool_figures(Communicator& communicator, const Figures& figures, Duration compute_per_step) {
  const Machines& machines = communicator.machines();
  PooledFigures own{figures, figures, figures, Numbers(machines.count()), Numbers(communicator.size())};
  own.messages_by_host[machines.of(communicator.rank())] = figures.at("messages");
  own.compute_by_rank[communicator.rank()] = compute_per_step.count();

  PooledFigures none{figures, {}, {}, Numbers(machines.count()), Numbers(communicator.size())};
  for (auto& figure : none.sum) figure.second = 0;
  none.most = none.busiest = none.sum;
  const auto sum_of = [&](std::initializer_list<ByteView> parts) {
    PooledFigures pooled = none;
    for (const ByteView part : parts) pooled.add(part);
    return pooled;
  };
  const auto combine = [&](Bytes& total, ByteView part) { total = sum_of({total, part}).to_bytes(); };
  return sum_of({communicator.all_reduce(Channel::main, own.to_bytes(), combine)});
}

/// As multiples of the mean, in the form that --shares takes.
std::string shares_text(Shares shares) {
  const double mean = std::reduce(shares.begin(), shares.end()) / static_cast<double>(shares.size());
  for (double& share : shares) share = std::max(0.01, share / mean);
  return fmt::format("{:.2f}", fmt::join(shares, ","));
}

void add_shares(Report& report, const Numbers& times, const BalancedEngine& engine) {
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

Report report_from(const PooledFigures& pooled, const Machines& machines, const sim::Model& model,
                   const Options& options, const RunResult& result) {
  const Figures& sum = pooled.sum;
  const Figures& most = pooled.most;
  const std::uint64_t busiest_host = std::ranges::max(pooled.messages_by_host);

  Report report = common_report(model, slowest(result, most), sum.at("synapses"), Duration(most.at("build")));
  add_times(report, pooled);
  report["entries_sent"] = sum.at("entries");
  report["bytes_sent"] = sum.at("bytes");
  report["messages_sent"] = sum.at("messages");
  report["messages_per_host_and_interval"] = ratio(busiest_host, most.at("intervals"));
  report["resend_rounds"] = 0;  // frames carry their length, so no buffer is ever full
  add_memory(report, sum, most);
  report["layout"] = {{"hosts", machines.count()},
                      {"processes", machines.processes()},
                      {"threads", settings_from(options).engine.threads},
                      {"workers", most.at("workers")},
                      {"bound", sum.at("bound") == sum.at("processes")}};
  report["options"] = options;
  return report;
}

}  // namespace

Report gather_report(Communicator& communicator, const sim::Model& model, const Options& options,
                     const Measurements& own, const BalancedEngine& engine) {
  const PooledFigures pooled = pool_figures(communicator, figures_of(own), engine.compute_per_step());
  Report report = report_from(pooled, communicator.machines(), model, options, own.result);
  add_shares(report, pooled.compute_by_rank, engine);
  return report;
}

Report report_of_one(const Machines& machines, const sim::Model& model, const Options& options,
                     const Measurements& own) {
  const Figures figures = figures_of(own);
  return report_from({figures, figures, figures, {figures.at("messages")}, {}}, machines, model, options,
                     own.result);
}

}  // namespace spikemux::launch
