// A host of two processes that makes blocking MPI calls of its own, and holds the transport's lock for them.
//
//   own_mpi_calls serialized|multiple burst|samples|finalize
#include <unistd.h>

#include <filesystem>
#include <iostream>
#include <spikemux/dispatcher.hpp>
#include <spikemux/mpi_transport.hpp>
#include <spikemux/run.hpp>
#include <thread>

using namespace spikemux;

namespace {

constexpr SourceId sources_per_rank = 30'000;
constexpr Thread threads = 48;

std::uint64_t sum_over_ranks(std::mutex& calls, std::uint64_t own) {
  const std::lock_guard lock(calls);
  std::uint64_t all = 0;
  MPI_Allreduce(&own, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  return all;
}

/// Rank 0's sources reach all threads of rank 1, in frames of up to 11 MB.
void send_bursts(Communicator& communicator, std::mutex& calls) {
  communicator.join();
  const auto workers = make_thread_pool(1);
  Exchange exchange(communicator, *workers,
                    {Placement::round_robin(2 * sources_per_rank, 2), threads, 1, Compression::off});
  std::vector<SourceId> sources;
  for (SourceId i = 0; communicator.rank() == 1 && i < sources_per_rank; ++i) sources.push_back(2 * i);
  for (Thread thread = 0; thread < threads; ++thread) exchange.count(thread, 0, sources);
  exchange.assign_slots();
  Dispatcher dispatcher(exchange);
  std::vector<Slot> slots(sources.size());
  for (Thread thread = 0; thread < threads; ++thread) dispatcher.place(thread, 0, sources, slots);
  exchange.finish();
  exchange.connect();

  Step step = 0;
  for (const SourceId burst : {1U, 6000U, 10'000U, 1U, sources_per_rank}) {
    ++step;
    std::vector<Spike> fired;
    for (SourceId i = 0; communicator.rank() == 0 && i < burst; ++i) fired.push_back({step, 2 * i});
    exchange.exchange({step, step}, fired);
    std::uint64_t own = 0;
    dispatcher.deliver(0, [&](SynapseType, Slot, Step) { ++own; });
    if (sum_over_ranks(calls, own) != std::uint64_t{burst} * threads) throw Error("deliveries are missing");
  }
  exchange.close();
}

/// Rank 1 has so many samples that it must wait for the record, while rank 0 is in the next MPI call.
class Sampler final : public Simulation {
 public:
  Sampler(Communicator& communicator, std::mutex& calls) : communicator_(communicator), calls_(calls) {}

  Digest connect() override { return 1; }
  void reset() override {}
  void load(Step /*step*/, ItemReader& /*items*/) override {}
  void save(ItemWriter& items) override { items.add(communicator_.rank(), {}); }
  void close() override {}

  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& /*record*/) override {
    step_ = interval.last;
    const std::lock_guard lock(calls_);
    MPI_Allreduce(MPI_IN_PLACE, &ballot.any, 1, MPI_UINT32_T, MPI_BOR, MPI_COMM_WORLD);
    return ballot;
  }
  void take_samples(std::vector<Sample>& samples) override {
    for (std::uint32_t i = 0; i < communicator_.rank() * 300'000; ++i)
      samples.push_back({step_, 0, 1, i, 0.1});
  }

 private:
  Communicator& communicator_;
  std::mutex& calls_;
  Step step_ = 0;
};

void record_samples(Communicator& communicator, std::mutex& calls) {
  const Path folder = std::filesystem::temp_directory_path() /
                      ("own-mpi-calls-" + std::to_string(sum_over_ranks(calls, getpid())));
  Sampler host(communicator, calls);
  RunObserver silent;
  run(host, communicator, *make_system_disk(),
      {folder, Placement::round_robin(2, 2), 1, 60, {CheckpointPolicy::When::periodic, 45}}, silent);
  if (communicator.rank() == 0) std::filesystem::remove_all(folder);
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  const int level = argv[1] == std::string("multiple") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SERIALIZED;
  const std::string scenario = argv[2];
  int provided = 0;
  MPI_Init_thread(nullptr, nullptr, level, &provided);
  {
    const auto calls = std::make_shared<std::mutex>();
    const auto transport = make_mpi_transport(MPI_COMM_WORLD, calls);
    const auto scheduler = make_system_scheduler();
    Communicator communicator(*transport, *scheduler, {.timeout = std::chrono::seconds(30)});
    if (scenario == "burst") send_bursts(communicator, *calls);
    if (scenario == "samples") record_samples(communicator, *calls);
    if (scenario == "finalize") communicator.join();
    communicator.leave();
    if (scenario == "finalize") {
      MPI_Finalize();
      std::this_thread::sleep_for(std::chrono::milliseconds(300));  // in which a background task would poll
      return 0;
    }
  }
  MPI_Finalize();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
