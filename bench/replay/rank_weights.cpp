// What one rank of a large run spends on gathering, loading and replaying its learned weights, without a
// disk.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "drawn_spikes.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/engine/state/weight_replay.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "spikemux/stand_ins.hpp"

namespace spikemux::sim {
namespace {

struct Shape {
  std::string model;
  Rank processes = 64;
  Thread threads = 8;
  int slices = 5;
  std::vector<double> spikes = {3, 12};
};

constexpr double spikes_a_step = 6e-4;

template <class Work>
void print_cost(const std::string& name, double amount, Work work) {
  const std::clock_t began = std::clock();
  work();
  fmt::print("{}: {:.2f}\n", name, 1e9 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / amount);
}

void time_rank(const Shape& shape) {
  use_vector_target_from_environment();
  const Model model = load_model(shape.model);
  StandIns others(Machines::in_blocks({"here"}, shape.processes), 0);
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  Communicator communicator(others.transport(), *scheduler, {.stand_ins = &others});
  const std::unique_ptr<Workers> workers = make_thread_pool(shape.threads);
  Network network(model, communicator, *workers, {.threads = shape.threads});
  const double synapses = static_cast<double>(learned_weight_bytes(network)) / sizeof(double);
  const Slices some = all_slices >> (slice_count - shape.slices);
  const auto share_of = [&](Slices slices) { return synapses * std::popcount(slices) / slice_count; };

  fmt::print("{:.3g} learning synapses; core-ns for each\n", synapses);
  for (LargeArray<double> room; const Slices slices : {some, some, all_slices}) {
    print_cost(fmt::format("  gathering {} slices", std::popcount(slices)), share_of(slices), [&] {
      read_learned_weights(
          network, *workers, [](Worker, std::uint32_t, std::span<double>) {}, slices, &room);
    });
    print_cost("  loading them", share_of(slices), [&] {
      write_learned_weights(
          network, *workers,
          [](Worker, std::uint32_t, std::span<double> list) { std::ranges::fill(list, 5); }, slices, &room);
    });
  }

  print_cost("  drawing the first ones again", synapses,
             [&] { draw_first_weights(model, network, *workers); });

  SourceTraces traces(network);
  SpikeHistory history(model, network.share().neurons());
  fmt::print("core-ns for each delivery\n");
  for (std::mt19937_64 random(1); const double mean : shape.spikes) {
    const auto steps = static_cast<Step>(mean / spikes_a_step);
    const SpikeTrains spikes = draw_spikes(model.neurons(), steps, mean, random);
    const Past past = {.step = steps,
                       .next_spikes = [next = &spikes]() mutable { return std::exchange(next, nullptr); },
                       .needed = some};
    print_cost(fmt::format("  replaying {} spikes of each neuron", mean), share_of(some) * mean,
               [&] { WeightReplay(network, *workers, traces).run_stage(communicator, past, history, true); });
  }
  Digest digest = 0;
  print_cost("core-ns for a synapse's digest", synapses,
             [&] { digest = digest_of_weights(network, *workers, history); });
  fmt::print("digest {:016x}\n", digest);
}

}  // namespace
}  // namespace spikemux::sim

int main(int argc, char** argv) {
  spikemux::sim::Shape shape;
  CLI::App app("Times what checkpoints need of one rank's learned weights");
  app.option_defaults()->always_capture_default();
  app.add_option("model", shape.model)->required();
  app.add_option("--processes", shape.processes);
  app.add_option("--threads", shape.threads);
  app.add_option("--slices", shape.slices, "Those of one checkpoint")
      ->check(CLI::Range(1, spikemux::slice_count));
  app.add_option("--spikes", shape.spikes, "Of each neuron in one replay, on average");
  CLI11_PARSE(app, argc, argv);
  spikemux::sim::time_rank(shape);
}
