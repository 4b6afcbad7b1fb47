// What run() costs around an application that computes nothing: a run, resumes, a branch, and reading the
// record. Ranks are threads of this process, and each machine has a folder of its own.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "../protocol/delayed_transport.hpp"
#include "checkpoint/scratch.hpp"
#include "spikemux/run.hpp"
#include "spikemux/workers.hpp"
#include "support/local_network.hpp"

namespace spikemux::bench {
namespace {

constexpr Step interval_steps = 15;

struct Settings {
  Rank processes = 1;
  Machine machines = 1;
  Worker workers = 1;
  std::uint64_t sources = 62'500;
  std::size_t item_bytes = 200;
  std::uint32_t spikes = 500;
  Step intervals = 10'000;
  Step save_every = 0;
  unsigned delay_ms = 0;
};

class IdleHost final : public Simulation {
 public:
  IdleHost(const Settings& settings, Placement placement, Communicator& communicator)
      : settings_(settings),
        placement_(std::move(placement)),
        communicator_(communicator),
        workers_(make_thread_pool(settings.workers)) {}

  Digest connect() override { return 1; }
  void reset() override {}
  void close() override { communicator_.barrier(Channel::main); }

  void load(Step, ItemReader& items) override {
    for_each_source([&](SourceId id, Bytes& item) {
      items.read(id, item);
      if (item.size() != settings_.item_bytes || item.back() != tag_of(id)) throw Error("an item is wrong");
    });
  }

  void save(ItemWriter& items) override {
    for_each_source([&](SourceId id, Bytes& item) {
      item.back() = tag_of(id);
      items.add(id, item);
    });
  }

  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override {
    const std::uint64_t count = placement_.count_on(communicator_.rank());
    for (std::uint32_t i = 0; i < settings_.spikes; ++i) {
      const std::uint64_t bits = mix(++drawn_);
      const auto index = static_cast<SourceId>((bits >> 32) * count >> 32);
      record.push_back({interval.first + static_cast<Step>((bits & 0xffff) * interval_steps >> 16),
                        index * settings_.processes + communicator_.rank()});
    }
    if (settings_.processes == 1) return ballot;
    const Bytes tally = communicator_.all_reduce(Channel::main, {std::byte(ballot.any)},
                                                 [](Bytes& total, ByteView part) { total[0] |= part[0]; });
    return {.any = std::to_integer<std::uint32_t>(tally[0])};
  }

 private:
  static std::byte tag_of(SourceId id) { return static_cast<std::byte>(mix(id)); }

  template <class Visit>
  void for_each_source(const Visit& visit) {
    workers_->run([&](Worker worker) {
      Bytes item(settings_.item_bytes, std::byte{1});
      for (std::uint32_t i = worker; i < placement_.count_on(communicator_.rank()); i += workers_->size()) {
        visit(placement_.source_at(communicator_.rank(), i), item);
      }
    });
  }

  Settings settings_;
  Placement placement_;
  Communicator& communicator_;
  std::unique_ptr<Workers> workers_;
  std::uint64_t drawn_ = 0;
};

RunResult time_run(const char* label, const Settings& settings, const Path& folder, const Path& origin = {}) {
  const auto disk = make_system_disk();
  const auto scheduler = make_system_scheduler();
  RunResult result;
  test::LocalNetwork network(test::make_machines(settings.processes, settings.machines));
  test::run_threads(settings.processes, [&](Rank rank) {
    std::unique_ptr<Transport> transport = network.attach(rank);
    if (settings.delay_ms > 0) {
      transport = std::make_unique<DelayedTransport>(std::move(transport),
                                                     std::chrono::milliseconds(settings.delay_ms));
    }
    Communicator communicator(*transport, *scheduler, {});
    const std::string machine = std::to_string(communicator.machines().of(communicator.rank()));
    RunOptions options{folder / machine, Placement::round_robin(settings.sources, settings.processes),
                       interval_steps, settings.intervals * interval_steps};
    if (settings.save_every > 0) {
      options.checkpoints = {CheckpointPolicy::When::periodic, settings.save_every * interval_steps};
    }
    if (!origin.empty()) options.origin = origin_in(*disk, origin / machine);
    IdleHost host(settings, options.placement, communicator);
    RunObserver observer;
    const RunResult own = run(host, communicator, *disk, options, observer);
    if (communicator.rank() == 0) result = own;
    communicator.leave();
  });
  fmt::print("{:<22} start {:.3g} s, {:.3f} us an interval, held up {:.3g} s, final save {:.3g} s\n", label,
             to_seconds(result.start), 1e6 * to_seconds(result.simulate) / settings.intervals,
             to_seconds(result.checkpoint), to_seconds(result.final_save));
  return result;
}

bool time_reading(const Path& folder, const RunResult& result) {
  const auto disk = make_system_disk();
  const TimePoint began = std::chrono::steady_clock::now();
  RecordReader reader(*disk, folder);
  Digest digest = 0;
  for (auto spikes = reader.next(); !spikes.empty(); spikes = reader.next()) {
    for (const Spike spike : spikes) digest += digest_of(spike);
  }
  const Duration took = std::chrono::steady_clock::now() - began;
  const std::vector<Path> files = test::files_in(folder, ".spikes");
  std::uint64_t bytes = 0;
  for (const Path& file : files) bytes += std::filesystem::file_size(file);
  fmt::print("read {} spikes in {:.3g} s from {} files of {} bytes in all\n", result.recorded_spikes,
             to_seconds(took), files.size(), bytes);
  return digest == result.record_digest;
}

}  // namespace
}  // namespace spikemux::bench

int main(int argc, char** argv) {
  using namespace spikemux;
  bench::Settings settings;
  CLI::App app("Times checkpoints and the record, in the folder for temporary files");
  app.option_defaults()->always_capture_default();
  app.add_option("--processes", settings.processes);
  app.add_option("--machines", settings.machines);
  app.add_option("--workers", settings.workers);
  app.add_option("--sources", settings.sources);
  app.add_option("--item-bytes", settings.item_bytes)->check(CLI::PositiveNumber);
  app.add_option("--spikes", settings.spikes, "For each process and interval");
  app.add_option("--intervals", settings.intervals);
  app.add_option("--save-every", settings.save_every, "In intervals; 0 for automatic");
  app.add_option("--delay", settings.delay_ms, "Of every message, in ms");
  CLI11_PARSE(app, argc, argv);

  const test::Scratch scratch;
  const RunResult result = bench::time_run("run", settings, scratch.path());
  bench::time_run("resume", settings, scratch.path());
  ++settings.processes;
  bench::time_run("resume on one more", settings, scratch.path());
  bench::time_run("branch", settings, scratch.path() / "branch", scratch.path());
  const bool right = bench::time_reading(scratch.path() / "branch" / "0", result);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("peak RSS {} MB; the record is {}\n", usage.ru_maxrss / 1024, right ? "right" : "WRONG");
  return right ? 0 : 1;
}
