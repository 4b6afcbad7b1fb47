// Takes a run of thousands of processes through its phases and some faults in virtual time, and prints how
// long each takes, and what it costs the busiest machine.
#include "simulation/large/large_run.hpp"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <numeric>

#include "support/local_network.hpp"

namespace spikemux::simulation {
namespace {

void print(const char* what, const Phase& phase) {
  fmt::print("{:28}{:8.2f}{:8}{:10}{:8}{}\n", what, to_seconds(phase.took), phase.costs.links,
             phase.costs.messages, phase.costs.rounds, phase.has_settled ? "" : "  UNSETTLED");
  std::fflush(stdout);
}

void play(LargeRun& run, Machine machines) {
  fmt::print("{:28}{:>8}{:>8}{:>10}{:>8}\n", "", "seconds", "links", "messages", "rounds");
  print("setup", run.start());
  print("an interval and checkpoint", run.save());
  print("a machine replaced", run.replace(machines / 3));
  const LargeRun::Ranks ranks = run.ranks_on({machines / 3});
  print("one process paused", run.pause({ranks.back()}));
  print("a leader paused", run.pause({ranks.front()}));
  print("a machine paused", run.pause(ranks));
  print("a machine cut off", run.cut_off({machines / 2}));
  std::vector<Machine> half(machines / 2);
  std::iota(half.begin(), half.end(), 0);
  print("half cut off", run.cut_off(half));
  print("a stop", run.stop());
}

}  // namespace
}  // namespace spikemux::simulation

int main(int argc, char** argv) {
  using namespace spikemux;
  Rank processes = 1024;
  Machine machines = 256;
  std::uint64_t seed = 1;
  unsigned spread_ms = 0;
  unsigned wake_up_ms = 0;
  CLI::App app("Counts time, links, messages and rounds in each phase of a large simulated run");
  app.option_defaults()->always_capture_default();
  app.add_option("--processes", processes);
  app.add_option("--machines", machines)->check(CLI::Range(3, 65536));
  app.add_option("--seed", seed, "Decides the network's delays");
  app.add_option("--start-spread", spread_ms,
                 "Milliseconds between the first machine's start and the last's");
  app.add_option("--wake-up", wake_up_ms, "The longest delay, in milliseconds, on a path that was idle");
  CLI11_PARSE(app, argc, argv);
  using std::chrono::milliseconds;
  const simulation::LargeRun run(test::make_machines(processes, machines),
                                 {seed, milliseconds(spread_ms), milliseconds(wake_up_ms)},
                                 [&](simulation::LargeRun& large) { simulation::play(large, machines); });
}
