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
  fmt::print("{:28}{:8.2f}{:8}{:10}{:11}{:8}{:8}{}\n", what, to_seconds(phase.took), phase.costs.links,
             phase.costs.messages, phase.costs.datagrams, phase.costs.rounds, phase.costs.bytes / 1000,
             phase.has_settled ? "" : "  UNSETTLED");
  std::fflush(stdout);
}

void play(LargeRun& run, Machine machines) {
  print("setup", run.start());
  print("an interval and checkpoint", run.save());
  print("a machine replaced", run.replace(machines / 3));
  const LargeRun::Ranks ranks = run.ranks_on({machines / 3});
  print("5 s of slow intervals", run.slow_down(ranks.back(), 500ms, 5s));
  print("one process paused", run.pause({ranks.back()}));
  print("a leader paused", run.pause({ranks.front()}));
  print("a machine paused", run.pause(ranks));
  print("the same for 5 s", run.pause(ranks, 5s));
  print("a machine cut off", run.cut_off({machines / 2}));
  std::vector<Machine> half(machines / 2);
  std::iota(half.begin(), half.end(), 0);
  print("half cut off", run.cut_off(half));
  print("a stop", run.stop());
}

void play_scattered_cut(LargeRun& run, Machine count, Duration lasts) {
  print("setup", run.start());
  print("an interval and checkpoint", run.save());
  const std::vector<Machine> side = run.draw_machines(count);
  run.await_done_step(run.ranks_on(side).front());
  print("scattered machines cut off", run.cut_off(side, lasts));
  print("after it has healed", run.save());
  fmt::print("{} healthy ranks were named while it healed\n", run.named_after_healing());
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
  Machine scattered = 0;
  unsigned cut_ms = 5000;
  CLI::App app("Counts time, links, messages and rounds in each phase of a large simulated run");
  app.option_defaults()->always_capture_default();
  app.add_option("--processes", processes);
  app.add_option("--machines", machines)->check(CLI::Range(3, 65536));
  app.add_option("--seed", seed, "Decides the network's delays");
  app.add_option("--start-spread", spread_ms,
                 "Milliseconds between the first machine's start and the last's");
  app.add_option("--wake-up", wake_up_ms, "The longest delay, in milliseconds, on a path that was idle");
  app.add_option("--scattered", scattered, "Only cut off this many random machines, together");
  app.add_option("--cut-lasts", cut_ms, "Milliseconds until that cut heals");
  CLI11_PARSE(app, argc, argv);
  if (scattered >= machines)
    return app.exit(CLI::ValidationError("--scattered must be less than --machines"));
  using std::chrono::milliseconds;
  const auto script = [&](simulation::LargeRun& large) {
    if (scattered == 0) return simulation::play(large, machines);
    simulation::play_scattered_cut(large, scattered, milliseconds(cut_ms));
  };
  fmt::print("{:28}{:>8}{:>8}{:>10}{:>11}{:>8}{:>8}\n", "", "seconds", "links", "messages", "datagrams",
             "rounds", "kB");
  const simulation::LargeRun run(test::make_machines(processes, machines),
                                 {seed, milliseconds(spread_ms), milliseconds(wake_up_ms)}, script);
}
