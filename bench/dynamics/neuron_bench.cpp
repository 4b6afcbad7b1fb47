// One worker's neuron update with its random input, without any network. "each" is per neuron and step, and
// "best_ns" is the same in the fastest 60 steps, which other programs on the machine disturb least.
#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "simulator/dynamics/groups/neuron_group.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {
namespace {

struct Workload {
  std::string_view model;
  std::uint32_t populations;
  std::uint32_t neurons;  ///< In each.
  std::string_view parameters;
  std::string stimulus;
  std::uint32_t stimuli = 1;  ///< Onto each.
  Step interval_steps = 15;
};

Model model_of(const Workload& load) {
  std::string text = "[simulation]\nseed = 1\nstep_ms = 0.1\nduration_ms = 1\n";
  for (std::uint32_t p = 0; p < load.populations; ++p) {
    text += fmt::format("[[population]]\nname = 'p{}'\nsize = {}\nmodel = '{}'\nparams = {{ {} }}\n", p,
                        load.neurons, load.model, load.parameters);
    for (std::uint32_t s = 0; s < load.stimuli; ++s) {
      text += fmt::format("[[stimulus]]\ntarget = 'p{}'\n{}\n", p, load.stimulus);
    }
  }
  Model model = parse_model(text, "bench.toml");
  model.interval_steps = load.interval_steps;
  return model;
}

std::vector<SourceId> neurons_of(const Model& model) {
  std::vector<SourceId> neurons(model.neurons());
  for (SourceId neuron = 0; neuron < neurons.size(); ++neuron) neurons[neuron] = neuron;
  return neurons;
}

benchmark::Counter time_for_each(std::uint64_t items) {
  return {static_cast<double>(items),
          benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void update(benchmark::State& state, const Workload& load) {
  use_vector_target_from_environment();
  const Model model = model_of(load);
  NeuronGroup group(model, neurons_of(model), nullptr, true);
  const Step rows = load.interval_steps;
  const std::size_t stride = ((model.neurons() / 8 + 2) | 1) * 8;  // Odd lines spread over the cache's sets.
  LargeArray<double> cells(2 * stride * rows);
  const InputRows input = {cells.data(), cells.data() + stride * rows, stride, rows, 1e9};
  std::vector<Spike> fired;
  Step last = 0;
  double spikes = 0;
  constexpr Step steps = 60;
  Duration best = Duration::max();
  for ([[maybe_unused]] auto iteration : state) {
    fired.clear();
    const TimePoint start = std::chrono::steady_clock::now();
    for (const Step end = last + steps; last < end; last += load.interval_steps)
      group.update({last + 1, last + load.interval_steps}, {&input, 1}, fired);
    best = std::min<Duration>(best, std::chrono::steady_clock::now() - start);
    spikes += static_cast<double>(fired.size());
  }
  state.counters["each"] = time_for_each(model.neurons() * steps);
  state.counters["best_ns"] = 1e9 * to_seconds(best) / static_cast<double>(model.neurons() * steps);
  state.counters["hz"] = spikes * 1e4 / last / static_cast<double>(model.neurons());
}

void construct(benchmark::State& state, const Workload& load) {
  const Model model = model_of(load);
  const std::vector<SourceId> neurons = neurons_of(model);
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(NeuronGroup(model, neurons).bytes());
  state.counters["each"] = time_for_each(model.neurons());
}

std::string poisson(double rate_hz, double weight) {
  return fmt::format("model = 'poisson_generator'\nrate = {}\nweight = {}", rate_hz, weight);
}

std::string listed(int spikes, int gap_ms, std::string_view delay) {
  std::vector<int> times(spikes);
  for (int i = 0; i < spikes; ++i) times[i] = (i + 1) * gap_ms;
  return fmt::format("model = 'spike_generator'\nspike_times = [{}]\ndelay = {}", fmt::join(times, ","),
                     delay);
}

constexpr std::string_view cortex =
    "tau_syn_ex = 0.3258, tau_syn_in = 0.3258, I_e = { distribution = 'normal', mean = 0, std = 30 }";
constexpr std::string_view short_currents = "tau_syn_ex = 0.5, tau_syn_in = 0.5";
constexpr std::string_view drawn = "tau_m = { distribution = 'uniform', min = 8, max = 12 }";
constexpr std::string_view spread = "{ distribution = 'uniform', min = 1, max = 20 }";

BENCHMARK_CAPTURE(update, cortex_1953, {"iaf_psc_alpha", 1, 1953, cortex, poisson(3100, 105)});
BENCHMARK_CAPTURE(update, microcircuit_2408,
                  {"iaf_psc_exp", 8, 301, short_currents, poisson(17600, 36), 1, 1});
BENCHMARK_CAPTURE(update, hpc_1758, {"iaf_psc_alpha", 1, 1758, short_currents, poisson(20856, 13)});
BENCHMARK_CAPTURE(update, delta, {"iaf_psc_delta", 1, 2000, "", poisson(10000, 0.125)});
BENCHMARK_CAPTURE(update, conductances, {"iaf_cond_exp", 1, 2000, "", poisson(10000, 2)});
BENCHMARK_CAPTURE(update, parrot, {"parrot_neuron", 1, 2000, "", poisson(10, 1)});
BENCHMARK_CAPTURE(update, silent, {"iaf_psc_alpha", 1, 2000, "", listed(1, 1, "1")});
BENCHMARK_CAPTURE(update, drawn_tau_m, {"iaf_psc_alpha", 1, 2000, drawn, poisson(3100, 16)});
BENCHMARK_CAPTURE(update, poisson_mean_100, {"iaf_psc_exp", 1, 2000, "", poisson(1e6, 0.1)});
BENCHMARK_CAPTURE(update, poisson_mean_5000, {"iaf_psc_exp", 1, 2000, "", poisson(5e7, 0.001)});
BENCHMARK_CAPTURE(update, populations_500_of_4, {"iaf_psc_exp", 500, 4, "", poisson(8000, 20)});
BENCHMARK_CAPTURE(update, populations_50_of_40, {"iaf_psc_exp", 50, 40, "", poisson(8000, 20)});
BENCHMARK_CAPTURE(update, generators_2000, {"iaf_psc_exp", 1, 2000, "", listed(100, 1000, "1"), 2000});
BENCHMARK_CAPTURE(update, long_list, {"iaf_psc_exp", 1, 2000, "", listed(100000, 1, "1")});
BENCHMARK_CAPTURE(update, long_list_drawn_delay, {"iaf_psc_exp", 1, 2000, "", listed(100000, 1, spread)});
BENCHMARK_CAPTURE(construct, cortex_15625, {"iaf_psc_alpha", 1, 15625, cortex, poisson(3100, 105)});
BENCHMARK_CAPTURE(construct, drawn_tau_m, {"iaf_psc_alpha", 1, 15625, drawn, poisson(3100, 16)});

}  // namespace
}  // namespace spikemux::sim
