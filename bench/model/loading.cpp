// How long large model files and edge files take to load.
#include <benchmark/benchmark.h>
#include <fmt/os.h>

#include <random>

#include "checkpoint/scratch.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {
namespace {

const std::string million_neurons =
    "[simulation]\nduration_ms = 1\n[[population]]\nname = 'E'\nsize = 1e6\nmodel = 'iaf_psc_exp'\n";

void edge_file(benchmark::State& state, const char* header, const char* row) {
  constexpr int rows = 10'000'000;
  const test::Scratch folder;
  auto file = fmt::output_file((folder.path() / "edges.csv").string());
  file.print("{}\n", header);
  std::mt19937 random(1);
  const auto below = [&](unsigned end) { return static_cast<double>(random() % end); };
  for (int n = 0; n < rows; ++n) {
    file.print(fmt::runtime(row), 1 + below(1'000'000), 1 + below(1'000'000), below(100'000) / 1000,
               (15 + below(30)) / 10);
  }
  file.close();
  const std::string text = million_neurons + "[[projection]]\nrule = 'from_file'\nfile = 'edges.csv'";
  while (state.KeepRunning()) parse_model(text, folder.path() / "model.toml");
  state.SetItemsProcessed(state.iterations() * rows);
}
BENCHMARK_CAPTURE(edge_file, plain, "source,target,weight,delay", "{},{},{},{}\n");
BENCHMARK_CAPTURE(edge_file, spaces, "source, target, weight, delay", "{}, {}, {}, {}\r\n");
BENCHMARK_CAPTURE(edge_file, numpy, "# source target weight delay", "{:.18e} {:.18e} {:.18e} {:.18e}\n");

void many_sections(benchmark::State& state) {
  std::string text = "[simulation]\nduration_ms = 1\n";
  for (int n = 0; n < 4096; ++n) {
    text += fmt::format("[[synapse_type]]\nname = 't{}'\nmodel = 'tsodyks2_synapse'\nparams.U = 0.1\n", n);
  }
  for (int n = 0; n < 500; ++n) {
    text += fmt::format("[[population]]\nname = 'p{}'\nsize = 1000\nmodel = 'iaf_psc_exp'\n", n);
  }
  for (int n = 0; n < 50'000; ++n) {
    text += fmt::format(
        "[[projection]]\nsource = 'p{}'\ntarget = 'p{}'\nsynapse_type = 't{}'\nrule = 'fixed_indegree'\n"
        "indegree = 10\nweight = {{ distribution = 'normal', mean = 87.8, std = 8.78, min = 0.0 }}\n",
        n % 500, n / 100, n % 4096);
  }
  while (state.KeepRunning()) parse_model(text, "model.toml");
}
BENCHMARK(many_sections);

void value_for_each_neuron(benchmark::State& state) {
  std::string text = million_neurons + "params.I_e = [";
  for (int n = 0; n < 1'000'000; ++n) text += fmt::format("{}, ", n / 7.0);
  text += "]";
  while (state.KeepRunning()) parse_model(text, "model.toml");
}
BENCHMARK(value_for_each_neuron);

}  // namespace
}  // namespace spikemux::sim
