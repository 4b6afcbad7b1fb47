// One block's learning synapses in a cortical network at 6 Hz. "each" is the time for a synapse, and "best"
// that of the fastest interval.
#include <benchmark/benchmark.h>

#include <chrono>
#include <cstring>
#include <numeric>
#include <random>

#include "simulator/dynamics/stdp_kernel.hpp"
#include "simulator/model/model_file.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {
namespace {

constexpr Step now = 30000;
constexpr Step interval_steps = 15;
constexpr int intervals = 2000;
constexpr std::size_t synapses_per_interval = 20000;

struct Shape {
  double row_size = 18;  ///< On average, with the empty ones.
  unsigned delay_bits = 5;
  std::uint32_t targets = 325;
  double target_hz = 6;
  double source_hz = 6;
};

Step draw_gap(double hz, std::mt19937& random) {
  return 20 + std::geometric_distribution<Step>(hz * 1e-4)(random);
}

/// The rows of some intervals, which lie apart as those of a few sources among many do.
struct Traffic {
  Traffic(const SynapseTypeSpec& type, const Shape& shape, std::size_t intervals) : rows(intervals) {
    const auto target_bits = static_cast<unsigned>(std::bit_width(shape.targets - 1));
    synapses = {&type,       nullptr,          std::max(2U, (target_bits + shape.delay_bits + 7) / 8),
                target_bits, shape.delay_bits, interval_steps};
    std::mt19937 random(2);
    std::poisson_distribution<std::uint32_t> row_size(shape.row_size);
    Slot slots = 0;
    for (std::vector<RowSpike>& some : rows) {
      for (std::size_t left = synapses_per_interval; left > 0;) {
        const auto count = std::min<std::uint32_t>(left, row_size(random));
        if (count == 0) continue;
        const Step step = now - random() % interval_steps;
        some.push_back({{slots, count, static_cast<std::uint32_t>(some.size())}, step});
        if (some.size() > arrivals.size())
          arrivals.push_back({0.011, step - std::min(draw_gap(shape.source_hz, random), step), step});
        slots += count + (intervals == 1 ? 0 : random() % 64);
        left -= count;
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
  for (std::mt19937 random(1); const SourceId neuron : neurons) {
    for (Step step = draw_gap(shape.target_hz, random); step <= now;
         step += draw_gap(shape.target_hz, random))
      history.add(neuron, step);
  }
  const Traffic traffic(model.synapse_types.back(), shape, state.range(0));

  StdpKernel kernel(model.step_ms, history);
  std::vector<StdpBatch> batches(2);
  StdpBatch *batch = batches.data(), *next = batch + 1;
  alignas(line_bytes) StdpBatch::Array<std::uint32_t> targets, delays, sent;
  alignas(line_bytes) StdpBatch::Array<float> weights;
  WaitingRows waiting;
  std::chrono::duration<double> best(infinity);
  for (std::size_t interval = 0; [[maybe_unused]] auto iteration : state) {
    const auto start = std::chrono::steady_clock::now();
    waiting.start(traffic.synapses, traffic.rows[interval++ % traffic.rows.size()], traffic.arrivals.data());
    for (; !waiting.empty(); std::swap(batch, next)) {
      next->fill(waiting);
      if (batch->size > 0)
        kernel.learn(*batch, *next, {targets.data(), delays.data(), sent.data(), weights.data()});
    }
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  state.counters["each"] = {synapses_per_interval,
                            benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  state.counters["best"] = best.count() / synapses_per_interval;
}

BENCHMARK_CAPTURE(learn, local, {})->Iterations(intervals)->Arg(1)->Arg(300);
BENCHMARK_CAPTURE(learn, distant, {.row_size = 1.3, .delay_bits = 7})
    ->Iterations(intervals)
    ->Arg(1)
    ->Arg(100);
BENCHMARK_CAPTURE(learn, long_rows, {.row_size = 275, .targets = 1563})
    ->Iterations(intervals)
    ->Arg(1)
    ->Arg(500);
BENCHMARK_CAPTURE(learn, many_targets, {.row_size = 35, .delay_bits = 0, .targets = 12500})
    ->Iterations(intervals)
    ->Arg(1)
    ->Arg(300);
BENCHMARK_CAPTURE(learn, high_rates, {.target_hz = 150, .source_hz = 150})->Iterations(intervals)->Arg(1);
BENCHMARK_CAPTURE(learn, silent_sources, {.target_hz = 20, .source_hz = 1})->Iterations(intervals)->Arg(1);

}  // namespace
}  // namespace spikemux::sim
