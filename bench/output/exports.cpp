// How long a record of 100 million spikes takes to export, compare and plot. Needs 2 GB of temporary files.
#include <benchmark/benchmark.h>
#include <fmt/os.h>

#include <random>

#include "checkpoint/scratch.hpp"
#include "simulator/output/output.hpp"

namespace spikemux::sim {
namespace {

constexpr Step steps = 50'000;
constexpr SourceId spikes_per_step = 2000;  ///< 4 million neurons at 5 Hz.

class LargeRun : public test::Scratch {
 public:
  LargeRun() {
    create_directory(path() / "model");
    auto model = fmt::output_file((path() / "model" / "model.toml").string());
    model.print("[simulation]\nduration_ms = {}\n", steps / 10);
    for (int n = 0; n < 8; ++n) {
      model.print("[[population]]\nname = 'p{}'\nsize = 500_000\nmodel = 'iaf_psc_exp'\n", n);
    }
    const auto disk = make_system_disk();
    RecordWriter writer(*disk, path());
    std::mt19937 random(1);
    std::vector<Spike> spikes(spikes_per_step);
    for (Step step = 1; step <= steps; ++step) {
      for (SourceId n = 0; n < spikes_per_step; ++n) {
        spikes[n] = {step, static_cast<SourceId>(n * 2000 + random() % 2000)};
      }
      writer.add(spikes);
    }
    writer.finish(steps);
  }
};

void spikes(benchmark::State& state, SpikeFormat format) {
  const LargeRun run;
  while (state.KeepRunning()) export_spikes(run.path(), format, {}, run.path() / "export");
}
BENCHMARK_CAPTURE(spikes, text, SpikeFormat::text)->Iterations(1);
BENCHMARK_CAPTURE(spikes, nest, SpikeFormat::nest)->Iterations(1);
BENCHMARK_CAPTURE(spikes, sonata, SpikeFormat::sonata)->Iterations(1);
BENCHMARK_CAPTURE(spikes, binary, SpikeFormat::binary)->Iterations(1);

void compare(benchmark::State& state) {
  const LargeRun run;
  while (state.KeepRunning()) compare_runs(run.path(), run.path());
}
BENCHMARK(compare)->Iterations(1);

void plot(benchmark::State& state) {
  const LargeRun run;
  while (state.KeepRunning()) plot_run(run.path(), {}, run.path() / "plot.svg");
  state.counters["file_bytes"] = static_cast<double>(file_size(run.path() / "plot.svg"));
}
BENCHMARK(plot)->Iterations(1);

}  // namespace
}  // namespace spikemux::sim
