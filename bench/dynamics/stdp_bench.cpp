// One worker's share of STDP in a cortical network: 6 Hz, with 1 in 80 neurons at 85 Hz. "each" is per
// synapse.
#include <benchmark/benchmark.h>

#include <numeric>
#include <random>

#include "simulator/dynamics/stdp_rule.hpp"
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

/// In pieces of about 256 synapses, as the engine does. The rows are equally long.
void learn(StdpRule& rule, const StdpSynapse& parameters, std::span<const StdpRow> rows,
           const std::uint32_t* positions, const Step* delays) {
  const std::size_t row_size = rows.front().weights.size();
  const std::size_t piece = (256 + row_size - 1) / row_size;
  std::array<float, 1024> copy;
  rule.start(parameters, rows);
  for (std::size_t row = 0; row < rows.size(); row += piece)
    rule.look_up(std::min(piece, rows.size() - row), positions + row * row_size, delays + row * row_size);
  rule.potentiate();
  for (std::size_t row = 0; row < rows.size(); row += piece)
    rule.depress(std::min(piece, rows.size() - row), copy.data());
}

/// Arguments: the synapses in a row, and the rows in a batch.
void transmit(benchmark::State& state) {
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
  positions.resize(synapses + StdpRule::slack);
  std::vector<Step> delays(positions.size());
  std::vector<double> weights(synapses);
  for (std::size_t i = 0; i < synapses; ++i) {
    positions[i] = random() % targets;
    delays[i] = 15 + random() % 31;
  }
  std::vector<StdpRow> rows;
  for (std::size_t first = 0; first < synapses; first += row_size) {
    const bool busy = random() % 100 < 15;  // their share of the spikes
    const Step gap = 20 + std::geometric_distribution<Step>(spikes_per_step(busy ? 0 : 1))(random);
    rows.push_back({{1.1, 0, now - std::min(gap, now - 1)}, now, {&weights[first], row_size}});
    std::sort(&positions[first], &positions[first + row_size]);
  }

  const auto& parameters = std::get<StdpSynapse>(model.synapse_types.back().model);
  StdpRule rule(model.step_ms, history);
  std::fill(weights.begin(), weights.end(), 15);
  learn(rule, parameters, rows, positions.data(), delays.data());
  const std::vector<double> expected = weights;
  for ([[maybe_unused]] auto iteration : state) {
    std::fill(weights.begin(), weights.end(), 15);
    for (std::size_t first = 0; first < rows.size(); first += call_size) {
      learn(rule, parameters, {&rows[first], call_size}, &positions[first * row_size],
            &delays[first * row_size]);
    }
  }
  if (weights != expected) throw Error("the weights differ from those of one batch");
  state.counters["each"] = {static_cast<double>(synapses),
                            benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

BENCHMARK(transmit)
    ->Args({275, 1})
    ->Args({275, 8})
    ->Args({275, 16})
    ->Args({275, 30})
    ->Args({40, 1})
    ->Args({40, 200})
    ->Args({4, 1000})
    ->Args({1, 1})
    ->Args({1, 1000});

}  // namespace
}  // namespace spikemux::sim
