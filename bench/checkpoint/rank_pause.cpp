// How long one rank of a large run stands still for its slices, among stand-ins that fire at random.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "checkpoint/epoch/spike_log.hpp"
#include "checkpoint/files/part.hpp"
#include "launch/rehearsal/lone_rank.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/numerics/vector_targets.hpp"

namespace spikemux::launch {
namespace {

struct Shape {
  std::string model;
  Path file;
  Rank processes = 64;
  Thread threads = 8;
  int slices = 8;
  int saves = 4;
};

constexpr int intervals_between_saves = 20;
constexpr PopulationActivity usual = {.rate_hz = 6, .spread = 0.5};

template <class Work>
void print_cost(const char* name, const Work& work) {
  const std::clock_t began = std::clock();
  const TimePoint start = std::chrono::steady_clock::now();
  const std::uint64_t bytes = work();
  fmt::print("{:>10}: {:6.1f} ms, {:6.1f} core-ms, {:6.1f} MB\n", name,
             1e3 * to_seconds(std::chrono::steady_clock::now() - start),
             1e3 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC,
             static_cast<double>(bytes) / 1e6);
}

void time_rank(const Shape& shape) {
  sim::use_vector_target_from_environment();
  const sim::Model model = sim::load_model(shape.model);
  const std::unique_ptr<Workers> workers = make_thread_pool(shape.threads);
  const std::unique_ptr<Disk> disk = make_system_disk();
  Settings settings;
  settings.processes = shape.processes;
  settings.engine.threads = shape.threads;
  LoneRank rank(model, settings, Machines::in_blocks({"here"}, shape.processes), 0, *workers);
  Replayer& host = *rank.engine().learning();
  const checkpoint::SpikeLog log(rank.placement(), 0, 0);
  LargeArray<std::byte> room(held_item_bytes(host.replayable_bytes()));
  const auto save = [&](Slices slices) {
    checkpoint::PartWriter part(*disk, shape.file, rank.placement(), 0, 0);
    part.hold_in(room);
    log.save(host, slices, part);
    return part.expected_bytes();
  };
  Interval interval = {0, 0};
  for (int nth = 0; nth < shape.saves; ++nth) {
    for (int i = 0; i < intervals_between_saves; ++i) {
      interval = interval_after(interval.last, max_step, model);
      rank.prepare(interval, Activity(model.populations.size(), usual));
      if (i + 1 < intervals_between_saves) rank.advance(interval);
    }
    rank.advance(interval);
    print_cost("slices",
               [&] { return save(checkpoint::slices_from(nth * shape.slices % slice_count, shape.slices)); });
  }
}

}  // namespace
}  // namespace spikemux::launch

int main(int argc, char** argv) {
  spikemux::launch::Shape shape;
  CLI::App app("Times the pause in which one rank gathers slices of its learned weights");
  app.option_defaults()->always_capture_default();
  app.add_option("model", shape.model)->required();
  app.add_option("file", shape.file, "For what does not wait in memory; it is removed")->required();
  app.add_option("--processes", shape.processes);
  app.add_option("--threads", shape.threads);
  app.add_option("--slices", shape.slices, "Those of one save")
      ->check(CLI::Range(1, spikemux::slice_count - 1));
  app.add_option("--saves", shape.saves);
  CLI11_PARSE(app, argc, argv);
  spikemux::launch::time_rank(shape);
}
