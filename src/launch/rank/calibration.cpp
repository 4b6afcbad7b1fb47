#include "launch/rank/calibration.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "simulator/engine/plan/plan.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::launch {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t row_length = 24;
constexpr std::size_t entries_per_line = 8;
constexpr std::size_t most_sums = 1 << 19;
constexpr std::size_t rows_per_batch = 1024;
constexpr std::size_t rows_ahead = 8;

void deliver_batch(const LargeArray<std::uint64_t>& synapses, LargeArray<std::uint64_t>& sums,
                   std::uint64_t batch) {
  std::array<const std::uint64_t*, rows_per_batch + rows_ahead> rows{};
  for (std::size_t i = 0; i < rows.size(); ++i) {
    rows[i] = &synapses[(mix(batch * rows_per_batch + i) >> 32) * (synapses.size() - row_length) >> 32];
  }
  const std::size_t sum_mask = sums.size() - 1;
  for (std::size_t i = 0; i < rows_per_batch; ++i) {
    for (std::size_t at = 0; at <= row_length; at += entries_per_line) prefetch(rows[i + rows_ahead] + at);
    for (const std::uint64_t synapse : std::span(rows[i], row_length)) sums[synapse & sum_mask] += synapse;
  }
}

}  // namespace

CalibrationSize calibration_size(const sim::Model& model, const sim::EngineOptions& options, Rank processes,
                                 Worker workers) {
  constexpr double rate_hz = 5;
  constexpr double build_ns = 70;
  constexpr double delivery_ns = 8;
  constexpr double part_of_run = 0.008;
  constexpr double shortest_ns = 1e8;
  constexpr double longest_ns = 1e9;
  const sim::Plan plan = sim::plan(model, processes, workers, options, rate_hz);
  const double spikes = rate_hz * model.last_step * model.step_ms / 1000;
  const double span_ns =
      part_of_run * plan.synapses / processes / workers * (build_ns + spikes * delivery_ns);
  return {Duration(span_ns < shortest_ns ? 0 : std::llround(std::min(span_ns, longest_ns))),
          static_cast<std::size_t>(std::clamp<double>(plan.synapse_bytes / workers, 32 << 10, 128 << 20)),
          Duration(std::llround(plan.synapses / processes / workers * spikes * delivery_ns *
                                model.interval_steps / std::max<Step>(1, model.last_step)))};
}

// Much of a difference in so short a time is chance: a machine that took twice as long here went on to
// compute about a third longer. See journal/balancing.md.
double expected_cost(double delivery_ns, Worker workers) { return std::pow(delivery_ns, 0.4) / workers; }

Calibration::Calibration(Workers& workers, std::size_t bytes_per_worker)
    : workers_(workers), memories_(workers.size()) {
  // A small model's plan leaves little room beside its synapses.
  const std::size_t synapses = bytes_per_worker / sizeof(std::uint64_t);
  const std::size_t sums = std::min(most_sums, std::bit_floor(synapses / 4));
  workers.run([&](Worker worker) {
    Memory memory{LargeArray<std::uint64_t>(synapses), LargeArray<std::uint64_t>(sums)};
    for (std::size_t i = 0; i < memory.synapses.size(); ++i) memory.synapses[i] = mix(i);
    std::fill(memory.sums.begin(), memory.sums.end(), 0);
    memories_[worker] = std::move(memory);
  });
}

double Calibration::time_delivery(Duration span) {
  constexpr int rounds = 4;
  double least = time_round(span / rounds);
  for (int round = 1; round < rounds; ++round) least = std::min(least, time_round(span / rounds));
  return least;
}

double Calibration::time_round(Duration span) {
  std::vector<double> deliveries_per_ns(workers_.size());
  const TimePoint began = Clock::now();
  workers_.run([&](Worker worker) {
    std::uint64_t batches = 0;
    Duration elapsed{};
    for (; elapsed < span; elapsed = Clock::now() - began) {
      deliver_batch(memories_[worker].synapses, memories_[worker].sums, batches++);
    }
    deliveries_per_ns[worker] =
        static_cast<double>(batches * rows_per_batch * row_length) / static_cast<double>(elapsed.count());
  });
  return workers_.size() / std::reduce(deliveries_per_ns.begin(), deliveries_per_ns.end());
}

}  // namespace spikemux::launch
