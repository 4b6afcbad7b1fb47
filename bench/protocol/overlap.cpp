// Compares ways to compute during the exchange. The computing is plain arithmetic; the spikes are real, and
// checked. On one machine, --delay-us and --stolen stand in for a network and for an overbooked machine.
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "exchange/routing/spike_router.hpp"
#include "processes.hpp"
#include "spikemux/hubs.hpp"

namespace spikemux::bench {
namespace {

using Clock = std::chrono::steady_clock;

struct Load {
  double update_us = 1000;
  double deliver_us = 6000;
  double urgent = 1.0 / 3;
  double stolen = 0;
  double burst_us = 5000;
  unsigned cores = 0;
  bool hubs = false;
  unsigned turns = 10;
  std::vector<std::string> ways{"blocking", "polling", "thread"};
};

/// Computes in pieces of about 50 microseconds. A piece is a fixed amount of work, so it waits for its core.
class Arithmetic {
 public:
  Arithmetic() {
    for (int i = 0; i < 200; ++i) {
      const TimePoint start = Clock::now();
      piece();
      piece_us_ = std::min(piece_us_, to_seconds(Clock::now() - start) * 1e6);
    }
  }

  template <class Between>
  void compute(double us, Between between) {
    for (owed_us_ += us; owed_us_ >= piece_us_; owed_us_ -= piece_us_) {
      piece();
      between();
    }
  }
  void compute(double us) {
    compute(us, [] {});
  }

 private:
  void piece() {
    std::uint64_t value = result_;
    for (int i = 0; i < 15'000; ++i) value = mix(value);
    result_ = value;
  }

  double piece_us_ = 1e9;
  double owed_us_ = 0;
  volatile std::uint64_t result_ = 1;
};

/// A child process that stops this one in bursts, at random times.
class Thief {
 public:
  Thief(const Load& load, Rank seed) : child_(load.stolen > 0 ? fork() : -1) {
    if (child_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const pid_t victim = getppid();
    std::mt19937_64 random(seed);
    std::exponential_distribution<double> gap_us(load.stolen / (1 - load.stolen) / load.burst_us);
    std::signal(SIGTERM, [](int) {
      kill(getppid(), SIGCONT);
      _exit(0);
    });
    for (;;) {
      usleep(static_cast<useconds_t>(gap_us(random)));
      kill(victim, SIGSTOP);
      usleep(static_cast<useconds_t>(load.burst_us));
      kill(victim, SIGCONT);
    }
  }
  Thief(const Thief&) = delete;
  Thief& operator=(const Thief&) = delete;
  ~Thief() {
    if (child_ <= 0) return;
    kill(child_, SIGTERM);
    waitpid(child_, nullptr, 0);
  }

 private:
  pid_t child_;
};

/// Gives the calling thread, and those that it starts, `cores` of the machine's for themselves.
void bind(Rank place, unsigned cores) {
  if (cores == 0) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  for (unsigned i = 0; i < cores; ++i)
    CPU_SET((place * cores + i) % std::thread::hardware_concurrency(), &set);
  sched_setaffinity(0, sizeof set, &set);
}

class Host {
 public:
  Host(const Setup& setup, const Load& load, Communicator& communicator)
      : setup_(setup),
        load_(load),
        rank_(communicator.rank()),
        router_(communicator, setup.placement(), shape_for(communicator)) {
    router_.subscribe({setup.all_sources()});
  }

  void advance(const std::string& way, Step k) {
    setup_.fire(rank_, k, fired_);
    received_.clear();
    if (way == "halves") {
      in_halves(setup_.interval(k));
    } else {
      work_.compute(load_.update_us);
      router_.begin(setup_.interval(k), fired_, {});
      if (way == "blocking") router_.complete();
      way == "thread" ? beside_a_thread() : polling(load_.deliver_us * (1 - load_.urgent), load_.urgent);
    }
    audit_.add(fired_, received_);
  }

  void close(Communicator& communicator) {
    router_.close();
    audit_.check(communicator);
  }

 private:
  group::RouteShape shape_for(const Communicator& communicator) const {
    if (!load_.hubs) return {};
    return {.hubs = choose_hubs(std::vector<double>(communicator.machines().count()))};
  }

  /// Takes blocks up to `end`, and returns the time that `share` of their deliveries takes.
  double unpack(std::size_t& next, std::size_t end, double share) {
    const std::size_t before = received_.size();
    while (next < end) router_.unpack(next++, received_);
    return load_.deliver_us * share * static_cast<double>(received_.size() - before) / setup_.spikes /
           setup_.processes;
  }

  /// The library's way: what is due first, then the spikes as they come.
  void polling(double due_us, double share) {
    const auto poll = [this] { router_.relay(false); };
    work_.compute(due_us, poll);
    for (std::size_t next = 0; !router_.is_complete() || next < router_.packed_blocks();) {
      if (next == router_.packed_blocks()) router_.relay(true);
      work_.compute(unpack(next, router_.packed_blocks(), share), poll);
    }
  }

  /// The same work, while another thread relays.
  void beside_a_thread() {
    blocks_ = router_.packed_blocks();
    relaying_ = true;
    relaying_.notify_one();
    work_.compute(load_.deliver_us * (1 - load_.urgent));
    for (std::size_t next = 0;;) {
      const std::uint32_t seen = news_;
      const bool is_complete = !relaying_;
      if (next == blocks_ && is_complete) return;
      if (next == blocks_) news_.wait(seen);
      work_.compute(unpack(next, blocks_, load_.urgent));
    }
  }

  void relay_until(const std::stop_token& stop) {
    const std::stop_callback wake(stop, [this] {
      relaying_ = true;
      relaying_.notify_one();
    });
    for (relaying_.wait(false); !stop.stop_requested(); relaying_.wait(false)) {
      for (bool is_complete = false; !is_complete;) {
        router_.relay(true);
        is_complete = router_.is_complete();
        blocks_ = router_.packed_blocks();
        relaying_ = !is_complete;
        ++news_;
        news_.notify_one();
      }
    }
  }

  /// For models with one delay. Spikes of a half act only in the same half of the next interval, so each
  /// half's exchange can hide behind the other's deliveries. The interval still ends with all its spikes
  /// received.
  void in_halves(Interval interval) {
    const Step middle = interval.first + interval.steps() / 2;
    const auto second =
        std::partition(fired_.begin(), fired_.end(), [&](Spike spike) { return spike.step < middle; });
    work_.compute(load_.update_us / 2);
    router_.begin({interval.first, middle - 1}, {fired_.begin(), second}, {});
    work_.compute(std::exchange(undelivered_us_, 0) + load_.update_us / 2, [this] { router_.relay(false); });
    router_.complete();
    std::size_t next = 0;
    const double first_half_us = unpack(next, router_.packed_blocks(), 1);
    router_.begin({middle, interval.last}, {second, fired_.end()}, {});
    work_.compute(first_half_us, [this] { router_.relay(false); });
    router_.complete();
    undelivered_us_ = unpack(next = 0, router_.packed_blocks(), 1);
  }

  const Setup& setup_;
  const Load& load_;
  Rank rank_;
  SpikeRouter router_;
  Arithmetic work_;
  std::vector<Spike> fired_;
  std::vector<Spike> received_;
  Audit audit_;
  double undelivered_us_ = 0;
  std::atomic<bool> relaying_ = false;  // whether the router is the thread's
  std::atomic<std::size_t> blocks_ = 0;
  std::atomic<std::uint32_t> news_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { relay_until(stop); }};
};

void run(const Setup& setup, const Load& load, Communicator& communicator) {
  const Thief thief(load, communicator.rank());
  bind(communicator.rank(), load.cores);
  Host host(setup, load, communicator);
  std::vector<std::vector<Duration>> times(load.ways.size());
  Step k = 0;
  for (unsigned turn = 0; turn < load.turns; ++turn) {
    for (std::size_t way = 0; way < load.ways.size(); ++way) {
      host.advance(load.ways[way], k++);  // not timed, since it may begin with another way's remains
      for (Step i = 0; i < setup.intervals / load.turns; ++i) {
        const TimePoint start = Clock::now();
        host.advance(load.ways[way], k++);
        times[way].push_back(Clock::now() - start);
      }
    }
  }
  host.close(communicator);
  for (std::size_t way = 0; way < load.ways.size(); ++way) {
    const std::string summary = summarize(communicator, times[way]);
    if (communicator.rank() == 0) fmt::print("{:8}: {}; checked\n", load.ways[way], summary);
  }
}

}  // namespace
}  // namespace spikemux::bench

int main(int argc, char** argv) {
  using namespace spikemux;
  bench::Setup setup;
  bench::Load load;
  CLI::App app("Times intervals of computing and exchanging, in several ways that take turns");
  setup.add_options(app);
  app.add_option("--ways", load.ways)
      ->delimiter(',')
      ->check(CLI::IsMember({"blocking", "polling", "thread", "halves"}));
  app.add_option("--turns", load.turns)->check(CLI::PositiveNumber);
  app.add_option("--update-us", load.update_us);
  app.add_option("--deliver-us", load.deliver_us);
  app.add_option("--urgent", load.urgent,
                 "The share of deliveries that the next update needs; halves assumes 1")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--stolen", load.stolen, "The share of the time for which each process is stopped")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--burst-us", load.burst_us, "How long at a time")->check(CLI::PositiveNumber);
  app.add_option("--cores", load.cores, "Bind each process to so many cores; 2 leaves one spare");
  app.add_flag("--hubs", load.hubs, "Relay by way of hubs, which here compute like the others");
  CLI11_PARSE(app, argc, argv);
  return bench::run_processes(setup, [&](Communicator& group) { bench::run(setup, load, group); });
}
