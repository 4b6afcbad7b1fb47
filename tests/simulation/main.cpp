// Runs a range of seeds. Each batch has a process of its own, so a crash or a hang is a finding like any
// other.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <map>
#include <thread>

#include "base/descriptor.hpp"
#include "simulation/world.hpp"

namespace spikemux::simulation {
namespace {

constexpr std::uint64_t batch_seeds = 25;
constexpr unsigned seconds_for_a_seed = 120;

struct Settings {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  unsigned jobs = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  std::uint64_t max_failures = 20;
  Detail detail = Detail::none;
  bool twice = false;
};

struct Batch {
  std::uint64_t next = 0;
  std::uint64_t end = 0;
  pid_t pid = 0;
};

/// In memory that all batches share.
struct Board {
  std::atomic<std::uint64_t> seeds, failures, faults, outages_judged, refusals, virtual_ms;
  std::array<Batch, 256> batches;
};

void report(Board& board, std::uint64_t seed, const Outcome& outcome) {
  ++board.seeds;
  board.faults += outcome.faults;
  board.outages_judged += outcome.outages_judged;
  board.refusals += outcome.refusals;
  board.virtual_ms += outcome.virtual_time / 1ms;
  if (!outcome.violation) return;
  ++board.failures;
  fmt::print("seed {}: {}\n", seed, *outcome.violation);
}

[[noreturn]] void run_batch(const Settings& settings, Board& board, Batch& batch) {
  StackPool stacks;
  for (; batch.next < batch.end; ++batch.next) {
    alarm(seconds_for_a_seed);
    Outcome outcome = simulate(batch.next, stacks, settings.detail);
    if (settings.twice && simulate(batch.next, stacks, Detail::none).history != outcome.history) {
      outcome.violation = "replay: the seed took another course the second time";
    }
    report(board, batch.next, outcome);
  }
  _exit(0);
}

void start_batch(const Settings& settings, Board& board, Batch& batch) {
  const pid_t pid = require(fork(), "start a process");
  if (pid == 0) run_batch(settings, board, batch);
  batch.pid = pid;
}

/// False if none is running.
bool await_batch(Board& board) {
  int status = 0;
  const pid_t pid = wait(&status);
  for (Batch& batch : board.batches) {
    if (batch.pid != pid) continue;
    batch.pid = 0;
    if (batch.next == batch.end) continue;
    const bool hung = WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
    report(board, batch.next++,
           {.violation = hung ? "hang: a task never blocked" : fmt::format("crash: wait status {}", status)});
  }
  return pid > 0;
}

int run_seeds(const Settings& settings) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  void* memory = mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  Board& board = *new (memory) Board{};
  std::uint64_t next = settings.first;
  const std::uint64_t end = settings.first + settings.count;
  do {
    for (Batch& batch : std::span(board.batches).first(settings.jobs)) {
      if (batch.pid != 0 || board.failures >= settings.max_failures) continue;
      if (batch.next == batch.end) {
        batch.next = next;
        batch.end = next = std::min(next + batch_seeds, end);
      }
      if (batch.next < batch.end) start_batch(settings, board, batch);
    }
  } while (await_batch(board));
  fmt::print("{} of {} seeds failed; {} faults, {} standstills judged, {} refusals, {} s of virtual time\n",
             board.failures.load(), board.seeds.load(), board.faults.load(), board.outages_judged.load(),
             board.refusals.load(), board.virtual_ms / 1000);
  if (board.failures > 0) fmt::print("Replay one with: --first SEED --trace events\n");
  return board.failures > 0 ? 1 : 0;
}

}  // namespace
}  // namespace spikemux::simulation

int main(int argc, char** argv) {
  using spikemux::simulation::Detail;
  const std::map<std::string, Detail> details{
      {"events", Detail::events}, {"disk", Detail::disk}, {"messages", Detail::messages}};
  spikemux::simulation::Settings settings;
  CLI::App app("Runs the exchange and its checkpoints through seeded faults, and checks the promises");
  app.option_defaults()->always_capture_default();
  app.add_option("--first", settings.first, "The first seed");
  app.add_option("--count", settings.count, "How many seeds");
  app.add_option("--jobs", settings.jobs, "Seeds at a time")->check(CLI::Range(1, 256));
  app.add_option("--max-failures", settings.max_failures, "Start no more batches after so many");
  app.add_option("--trace", settings.detail, "Print what happens")
      ->transform(CLI::CheckedTransformer(details));
  app.add_flag("--twice", settings.twice, "Check that every seed replays exactly");
  CLI11_PARSE(app, argc, argv);
  return spikemux::simulation::run_seeds(settings);
}
