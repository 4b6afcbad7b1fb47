// One worker's share of STDP in a cortical network: 6 Hz, with 1 in 80 neurons at 85 Hz. "each" is per
// synapse.
#include <benchmark/benchmark.h>

#include <numeric>
#include <random>

#include "dynamics/stdp_alternatives.hpp"
#include "simulator/model/model_file.hpp"
#include "simulator/numerics/vector_targets.hpp"

namespace spikemux::sim {
namespace {

constexpr std::uint32_t targets = 1563;
constexpr Step now = 30000;

double spikes_per_step(std::uint32_t neuron) { return neuron % 80 == 0 ? 85e-4 : 6e-4; }

void fill(SpikeHistory& history, std::mt19937& random) {
  for (std::uint32_t neuron = 0; neuron < targets; ++neuron) {
    std::geometric_distribution<Step> wait(spikes_per_step(neuron));
    for (Step step = 1 + wait(random); step <= now; step += 20 + wait(random)) history.add(neuron, step);
  }
}

using Kernel = void (*)(const StdpSetting&, std::span<const StdpRow>);

/// Arguments: the synapses in a row, and the rows in a call. Without an `alternative`, it times StdpRule.
void transmit(benchmark::State& state, Kernel alternative) {
  use_vector_target_from_environment();
  const Model model = load_model(SPIKEMUX_SOURCE_DIR "/models/cortex_62k_stdp.toml");
  std::mt19937 random(1);
  std::vector<std::uint32_t> positions(targets);
  std::iota(positions.begin(), positions.end(), 0);
  SpikeHistory history(model, positions);
  fill(history, random);

  const std::size_t row_size = state.range(0);
  const std::size_t call_size = state.range(1);
  const std::size_t synapses = 150000 / (row_size * call_size) * row_size * call_size;
  positions.resize(synapses);
  std::vector<Step> delays(synapses);
  std::vector<double> weights(synapses);
  for (std::size_t i = 0; i < synapses; ++i) {
    positions[i] = random() % targets;
    delays[i] = 15 + random() % 31;
  }
  std::vector<StdpRow> rows;
  for (std::size_t first = 0; first < synapses; first += row_size) {
    const bool busy = random() % 100 < 15;  // their share of the spikes
    const Step gap = 20 + std::geometric_distribution<Step>(spikes_per_step(busy ? 0 : 1))(random);
    rows.push_back({{1.1, 0, now - std::min(gap, now - 1)},
                    now,
                    {&positions[first], row_size},
                    {&delays[first], row_size},
                    {&weights[first], row_size}});
  }

  const auto& parameters = std::get<StdpSynapse>(model.synapse_types.back().model);
  StdpRule rule(model.step_ms, history);
  std::fill(weights.begin(), weights.end(), 15);
  rule.transmit(parameters, rows);
  const std::vector<double> expected = weights;
  for ([[maybe_unused]] auto iteration : state) {
    std::fill(weights.begin(), weights.end(), 15);
    for (std::size_t first = 0; first < rows.size(); first += call_size) {
      const std::span call(&rows[first], call_size);
      alternative == nullptr ? rule.transmit(parameters, call)
                             : alternative({model.step_ms, history, parameters}, call);
    }
  }
  if (weights != expected) throw Error("the weights differ from those of one call of StdpRule");
  state.counters["each"] = {static_cast<double>(synapses),
                            benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

BENCHMARK_CAPTURE(transmit, chosen, nullptr)
    ->Args({275, 1})
    ->Args({275, 4})
    ->Args({275, 16})
    ->Args({40, 1})
    ->Args({40, 200})
    ->Args({4, 1000})
    ->Args({1, 1})
    ->Args({1, 1000});
BENCHMARK_CAPTURE(transmit, scalar_queue, learn_with_scalar_queue)->Args({275, 16})->Args({1, 1});
BENCHMARK_CAPTURE(transmit, one_by_one, learn_one_by_one)->Args({275, 16})->Args({1, 1});

}  // namespace
}  // namespace spikemux::sim
