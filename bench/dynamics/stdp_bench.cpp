// One block's learning synapses in a cortical network at 6 Hz. "each" is the time for a synapse, and "best"
// that of the fastest interval.
#include <benchmark/benchmark.h>

#include <chrono>
#include <cstring>
#include <numeric>
#include <random>

#include "simulator/dynamics/learning/stdp_kernel.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {
namespace {

constexpr Step now = 30000;
constexpr Step interval_steps = 15;
constexpr int timed_intervals = 3000;
constexpr std::size_t intervals_per_spike = 110;
constexpr std::size_t synapses_per_interval = 20000;

struct Shape {
  double row_size = 18;  ///< On average, with the empty ones.
  unsigned delay_bits = 5;
  std::uint32_t targets = 325;
  double target_hz = 6;
  double source_hz = 6;
};

Step draw_gap(double hz, std::minstd_rand& random) {
  return 20 + std::geometric_distribution<Step>(hz * 1e-4)(random);
}

/// The rows of some intervals, which lie apart as those of a few sources among many do.
struct Traffic {
  Traffic(const SynapseTypeSpec& type, const Shape& shape, std::size_t intervals) : rows(intervals) {
    const auto target_bits = static_cast<unsigned>(std::bit_width(shape.targets - 1));
    synapses = {&type,       nullptr,          std::max(2U, (target_bits + shape.delay_bits + 7) / 8),
                target_bits, shape.delay_bits, interval_steps};
    std::minstd_rand random(2);
    std::vector<std::uint32_t> row_sizes(1 << 16);
    std::ranges::generate(row_sizes,
                          [&] { return std::poisson_distribution<std::uint32_t>(shape.row_size)(random); });
    Slot slots = 0;
    for (std::size_t first = 0; first < intervals; first += intervals_per_spike) {
      const std::span block =
          std::span(rows).subspan(first, std::min(intervals_per_spike, intervals - first));
      std::vector<std::size_t> left(block.size(), synapses_per_interval);
      for (const Slot end = slots + block.size() * synapses_per_interval; slots < end;) {
        const std::size_t nth = random() % block.size();
        const auto count = std::min<std::uint32_t>(left[nth], row_sizes[random() % row_sizes.size()]);
        if (count == 0) continue;
        const auto id = static_cast<std::uint32_t>(block[nth].size());
        if (const Step step = now - random() % interval_steps; id == arrivals.size())
          arrivals.push_back({{0.011}, step - std::min(draw_gap(shape.source_hz, random), step), step});
        block[nth].push_back({{slots, count, id}, arrivals[id].step});
        slots += count;
        left[nth] -= count;
      }
    }
    records = LargeArray<std::byte>(slots * synapses.record_bytes());
    synapses.records = records.data();
    for (std::byte* record = records.data(); slots-- > 0; record += synapses.record_bytes()) {
      const std::uint32_t address =
          random() % (1U << shape.delay_bits) << target_bits | random() % shape.targets;
      const double weight = 15;
      std::memcpy(record, &address, sizeof address);
      std::memcpy(record + synapses.address_bytes, &weight, sizeof weight);
    }
  }

  LargeArray<std::byte> records;
  LearningSynapses synapses;
  std::vector<std::vector<RowSpike>> rows;
  std::vector<Arrival> arrivals;
};

/// The argument is the number of intervals after which the rows repeat: with one, they stay in the cache.
void learn(benchmark::State& state, const Shape& shape) {
  use_vector_target_from_environment();
  const Model model = load_model(SPIKEMUX_SOURCE_DIR "/models/cortex_62k_stdp.toml");
  std::vector<SourceId> neurons(shape.targets);
  std::iota(neurons.begin(), neurons.end(), 0);
  SpikeHistory history(model, neurons);
  for (std::minstd_rand random(1); const SourceId neuron : neurons) {
    for (Step step = draw_gap(shape.target_hz, random); step <= now;
         step += draw_gap(shape.target_hz, random))
      history.add(neuron, step);
  }
  const Traffic traffic(model.synapse_types.back(), shape, state.range(0));

  alignas(line_bytes) StdpBatch::Array<std::uint32_t> targets, delays, sent;
  alignas(line_bytes) StdpBatch::Array<float> weights;
  StdpKernel kernel(model.step_ms, history, {targets.data(), delays.data(), sent.data(), weights.data()},
                    [](const StdpBatch&) {});
  std::chrono::duration<double> best(infinity);
  for (std::size_t interval = 0; [[maybe_unused]] auto iteration : state) {
    const auto start = std::chrono::steady_clock::now();
    kernel.add(traffic.synapses, traffic.rows[interval++ % traffic.rows.size()], traffic.arrivals.data());
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  state.counters["each"] = {synapses_per_interval,
                            benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  state.counters["best"] = best.count() / synapses_per_interval;
}

BENCHMARK_CAPTURE(learn, local, {})->Iterations(timed_intervals)->Arg(1)->Arg(1100);
BENCHMARK_CAPTURE(learn, distant, {.row_size = 1.3, .delay_bits = 7})
    ->Iterations(timed_intervals)
    ->Arg(1)
    ->Arg(1100);
BENCHMARK_CAPTURE(learn, large_distant, {.row_size = 7.9, .delay_bits = 7, .targets = 1954})
    ->Iterations(timed_intervals)
    ->Arg(1)
    ->Arg(1100);
BENCHMARK_CAPTURE(learn, large_local, {.row_size = 108, .targets = 1954})
    ->Iterations(timed_intervals)
    ->Arg(1)
    ->Arg(1100);
BENCHMARK_CAPTURE(learn, many_targets, {.row_size = 35, .delay_bits = 0, .targets = 12500})
    ->Iterations(timed_intervals)
    ->Arg(1)
    ->Arg(1100);
BENCHMARK_CAPTURE(learn, high_rates, {.target_hz = 150, .source_hz = 150})
    ->Iterations(timed_intervals)
    ->Arg(1);
BENCHMARK_CAPTURE(learn, silent_sources, {.target_hz = 20, .source_hz = 1})
    ->Iterations(timed_intervals)
    ->Arg(1);

}  // namespace
}  // namespace spikemux::sim
