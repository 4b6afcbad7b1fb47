// Times how the first rank of many builds its synapses. It then moves to each of the shares, for which it
// gathers the learned weights that leave, builds again, and scatters those that arrive.
//
//   bench_build MODEL RANKS THREADS WORKERS [SHARE...]
#include <fmt/format.h>
#include <sys/resource.h>

#include "simulator/engine/layout/shard_table.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/model/document/model_file.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim {
namespace {

struct Times {
  double wall_s = 0;
  double user_s = 0;
  double system_s = 0;
  double peak_gb = 0;
};

Times now() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](timeval time) { return 1.0 * time.tv_sec + 1e-6 * time.tv_usec; };
  return {to_seconds(std::chrono::steady_clock::now().time_since_epoch()), seconds(usage.ru_utime),
          seconds(usage.ru_stime), 1.024e-6 * usage.ru_maxrss};
}

template <class Work>
void measure(std::string_view name, const Work& work) {
  const Times before = now();
  work();
  const Times after = now();
  fmt::print("{:8} {:6.2f} s, {:6.2f} core-s in the program, {:6.2f} in the kernel; the peak is {:.2f} GB\n",
             name, after.wall_s - before.wall_s, after.user_s - before.user_s,
             after.system_s - before.system_s, after.peak_gb);
}

void run(const Model& model, Rank ranks, Thread threads, Worker worker_count,
         std::span<const double> own_shares) {
  test::LocalNetwork others(test::make_machines(ranks, 1));
  const auto transport = others.attach(0);
  const auto scheduler = make_system_scheduler();
  const auto workers = make_thread_pool(worker_count);
  Communicator communicator(*transport, *scheduler, {});
  EngineOptions options{.threads = threads};
  std::unique_ptr<Network> network;
  const auto build = [&](std::string_view name) {
    measure(name, [&] {
      network = std::make_unique<Network>(model, communicator, *workers, options, std::move(network));
    });
    fmt::print("         {} blocks, {} synapses, digest {:016x}\n", network->share().blocks(),
               network->synapses(), network->digest());
  };
  build("build");
  const WeightList nothing = [](Worker, std::uint32_t, std::span<double>) {};
  ShardTable table = first_shards(model, ranks, options);
  for (const double share : own_shares) {
    std::vector<double> shares(ranks, 1);
    shares[0] = share;
    move_shards(table, shares);
    const Placement from = network->placement();
    const Placement& to = options.moved.emplace(placement_of(table, model, ranks));
    const IsChosen moves = [&](SourceId neuron) { return from.rank_of(neuron) != to.rank_of(neuron); };
    measure("gather", [&] { read_chosen_weights(*network, *workers, moves, nothing); });
    build("move");
    measure("scatter", [&] { write_chosen_weights(*network, *workers, moves, nothing); });
  }
}

}  // namespace
}  // namespace spikemux::sim

int main(int argc, char** argv) try {
  if (argc < 5) throw std::invalid_argument("usage: bench_build MODEL RANKS THREADS WORKERS [SHARE...]");
  std::vector<double> shares;
  for (int nth = 5; nth < argc; ++nth) shares.push_back(std::stod(argv[nth]));
  spikemux::sim::run(spikemux::sim::load_model(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]),
                     std::stoul(argv[4]), shares);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
