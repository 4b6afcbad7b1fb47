// What one worker's replay costs, for made-up rows and Poisson spikes. By default they have the shape of one
// process of hpc_4m on 32 machines.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <numeric>
#include <random>

#include "drawn_spikes.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "simulator/replay/row_replayer.hpp"

namespace spikemux::sim {
namespace {

struct Shape {
  std::uint32_t targets = 100'000;
  std::uint32_t row = 281;
  std::uint32_t rows = 20'000;
  double spikes = 7;
};

constexpr Step steps = 10'000;

Model model_of(std::uint32_t neurons) {
  return parse_model(fmt::format(R"(
    simulation = {{ seed = 1, step_ms = 0.1, duration_ms = 1000 }}
    synapse_type = [{{ name = "learning", model = "stdp_pl_synapse_hom", params = {{ alpha = 0.0513, tau_plus = 15.0 }} }}]
    population = [{{ name = "E", size = {}, model = "iaf_psc_alpha" }}]
    [[projection]]
    source = "E"
    target = "E"
    rule = "one_to_one"
    synapse_type = "learning"
    delay = 1.5
  )",
                                 neurons),
                     "bench.toml");
}

void time_replay(const Shape& shape) {
  use_vector_target_from_environment();
  std::mt19937_64 random(1);
  const std::uint32_t neurons = std::max(shape.targets, shape.rows);
  const Model model = model_of(neurons);
  const SpikeTrains spikes = draw_spikes(neurons, steps, shape.spikes, random);
  std::vector<SourceId> ids(shape.targets);
  std::iota(ids.begin(), ids.end(), 0);
  const PartSpikes part(model.synapse_types, spikes);
  const Modulations modulations(model);
  const SourceTrace trace;
  SpikeHistory history(model, ids);
  ReplayTargets targets(model, ids, ids, history);
  targets.begin(part.steps(), steps);
  targets.take(part);
  targets.tabulate_decays();

  std::vector<std::uint32_t> positions(std::size_t{shape.rows} * shape.row);
  for (std::uint32_t& position : positions) position = random() % shape.targets;
  const std::vector<Step> delays(shape.row, 15);
  std::vector<double> weights(positions.size());
  std::vector<double> times_ns;
  for (int turn = 0; turn < 7; ++turn) {
    std::ranges::fill(weights, 45.6);
    const std::clock_t began = std::clock();
    RowReplayer replayer(model, modulations, targets, part);
    for (SourceId source = 0; source < shape.rows; ++source) {
      const std::size_t first = std::size_t{source} * shape.row;
      replayer.add({1, source, {&positions[first], shape.row}, delays, {&weights[first]}, &trace});
    }
    replayer.finish();
    times_ns.push_back(1e9 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
  }
  std::ranges::sort(times_ns);
  const double deliveries = static_cast<double>(weights.size()) * shape.spikes;
  fmt::print("core-ns a delivery: least {:.2f}, median {:.2f}; digest {:016x}\n",
             times_ns.front() / deliveries, times_ns[times_ns.size() / 2] / deliveries,
             checksum(std::as_bytes(std::span(weights))));
}

}  // namespace
}  // namespace spikemux::sim

int main(int argc, char** argv) {
  spikemux::sim::Shape shape;
  CLI::App app("Times the replay of learned weights");
  app.option_defaults()->always_capture_default();
  app.add_option("--targets", shape.targets);
  app.add_option("--row", shape.row, "Synapses of one source");
  app.add_option("--rows", shape.rows);
  app.add_option("--spikes", shape.spikes, "Of each neuron, on average");
  CLI11_PARSE(app, argc, argv);
  spikemux::sim::time_replay(shape);
}
