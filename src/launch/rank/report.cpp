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

using Numbers = std::vector<std::uint64_t>;

/// Of all processes, or of those heard so far.
struct Tally {
  Figures sum;
  Figures most;
  Numbers messages_by_host;
  Numbers compute_by_rank;

  Bytes to_bytes() const {
    Bytes bytes;
    ByteWriter output(bytes);
    for (const auto& [name, value] : sum) {
      output.varint(value);
      output.varint(most.at(name));
    }
    for (const Numbers* numbers : {&messages_by_host, &compute_by_rank}) {
      for (const std::uint64_t number : *numbers) output.varint(number);
    }
    return bytes;
  }

  void add(ByteView other) {
    ByteReader input(other);
    for (auto& [name, value] : sum) {
      value += input.varint();
      most.at(name) = std::max(most.at(name), input.varint());
    }
    for (Numbers* numbers : {&messages_by_host, &compute_by_rank}) {
      for (std::uint64_t& number : *numbers) number += input.varint();
    }
  }
};

/// Collective, and in one round, since all wait for it before they exit.
Tally tally_of_all(Communicator& communicator, const Measurements& measurements) {
  const Machines& machines = communicator.machines();
  const Figures figures = figures_of(measurements, communicator.traffic());
  Tally own{figures, figures, Numbers(machines.count()), Numbers(communicator.size())};
  own.messages_by_host[machines.of(communicator.rank())] = figures.at("messages");
  own.compute_by_rank[communicator.rank()] = measurements.engine.compute_per_step().count();

  Tally none{figures, {}, Numbers(machines.count()), Numbers(communicator.size())};
  for (auto& figure : none.sum) figure.second = 0;
  none.most = none.sum;
  const auto sum_of = [&](std::initializer_list<ByteView> parts) {
    Tally tally = none;
    for (const ByteView part : parts) tally.add(part);
    return tally;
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
  const auto [sum, most, messages_by_host, compute_by_rank] = tally_of_all(communicator, own);
  const std::uint64_t busiest_host = std::ranges::max(messages_by_host);

  Report report =
      common_report(model, slowest(own.result, most), sum.at("synapses"), Duration(most.at("build")));
  add_times(report, sum, most, communicator.size());
  add_shares(report, compute_by_rank, own.engine);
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
