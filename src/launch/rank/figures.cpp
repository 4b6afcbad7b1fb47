#include "launch/rank/figures.hpp"

#include <algorithm>

#include "launch/system/limits.hpp"

namespace spikemux::launch {
namespace {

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

}  // namespace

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
      {"deliveries", exchange.deliveries},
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

std::vector<std::uint64_t> ranked_numbers(const Figures& figures) {
  std::vector<std::uint64_t> numbers;
  numbers.reserve(numbers_of_a_rank);
  for (const char* time : ranked_times) numbers.push_back(figures.at(time) / 1000);
  numbers.push_back(figures.at("deliveries"));
  return numbers;
}

Bytes PooledFigures::to_bytes() const {
  Bytes bytes;
  ByteWriter output(bytes);
  for (const auto& [name, value] : sum) {
    output.varint(value);
    output.varint(most.at(name));
    output.varint(busiest.at(name));
  }
  for (const Numbers* numbers : {&messages_by_machine, &compute_by_rank, &by_rank}) {
    for (const std::uint64_t number : *numbers) output.varint(number);
  }
  return bytes;
}

void PooledFigures::add(ByteView other) {
  ByteReader input(other);
  Figures rival;
  for (auto& [name, value] : sum) {
    value += input.varint();
    most.at(name) = std::max(most.at(name), input.varint());
    rival[name] = input.varint();
  }
  if (std::tie(rival.at("compute"), rival) > std::tie(busiest.at("compute"), busiest)) busiest = rival;
  for (Numbers* numbers : {&messages_by_machine, &compute_by_rank, &by_rank}) {
    for (std::uint64_t& number : *numbers) number += input.varint();
  }
}

PooledFigures pool_figures(Communicator& communicator, const Figures& figures, Duration compute_per_step) {
  using Numbers = PooledFigures::Numbers;
  const Machines& machines = communicator.machines();
  PooledFigures none{figures,
                     {},
                     {},
                     Numbers(machines.count()),
                     Numbers(communicator.size()),
                     Numbers(communicator.size() * numbers_of_a_rank)};
  PooledFigures own = none;
  own.most = own.busiest = figures;
  own.messages_by_machine[machines.of(communicator.rank())] = figures.at("messages");
  own.compute_by_rank[communicator.rank()] = compute_per_step.count();
  std::ranges::copy(ranked_numbers(figures), &own.by_rank[communicator.rank() * numbers_of_a_rank]);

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

}  // namespace spikemux::launch
