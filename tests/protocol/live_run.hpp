// Processes that exchange and check spikes until told to stop, for a test to disturb and observe.
#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <map>

#include "protocol/faulty_network.hpp"
#include "protocol/group.hpp"
#include "protocol/workload.hpp"
#include "support/sanitizer.hpp"

namespace spikemux::test {

using namespace std::chrono_literals;

/// Whether `holds` becomes true. The limit only keeps a failing test from hanging.
template <class Condition>
bool eventually(Condition holds) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

/// Each process ticks by the real clock, and a tick's work grows with the run. Under a sanitizer, the ticks
/// of a large run leave a busy machine no time for steps. The simulation checks such runs there, by its own
/// clock.
inline bool is_too_slow(Size size) { return is_sanitized && size.processes > 32; }

class LiveProcess {
 public:
  LiveProcess(FaultyNetwork& network, Rank rank, const CommunicatorOptions& options, Epoch newest_on_disk = 0)
      : port(network, rank),
        group(port, *scheduler_, options),
        outcome_(std::async(std::launch::async, [this, newest_on_disk] { run(newest_on_disk); })) {}

  ~LiveProcess() {
    computing = delivering = false;
    group.abort(1, "the test is over");
    if (outcome_.valid()) outcome_.wait();
  }

  /// Waits for the end, and rethrows what ended the process.
  void finish() { outcome_.get(); }

 private:
  std::unique_ptr<Scheduler> scheduler_ = make_system_scheduler();

 public:
  FaultyNetwork::Port port;
  Communicator group;
  std::atomic<Epoch> epoch = 0;
  std::atomic<Step> received_step = 0;   ///< In this epoch.
  std::atomic<bool> computing = false;   ///< Keeps it from its next exchange.
  std::atomic<bool> delivering = false;  ///< Keeps it in its next early delivery.
  std::atomic<bool> stop = false;

 private:
  void run(Epoch newest_on_disk) {
    const Workload work{Placement::round_robin(500, group.size()), 10, 60, 70};
    SpikeRouter router(group, work.placement);
    while (true) {
      try {
        const Epoch joined = group.join(newest_on_disk, newest_on_disk);
        EXPECT_GT(joined, std::max<Epoch>(epoch, newest_on_disk));
        received_step = 0;
        epoch = joined;
        return run_epoch(work, router);
      } catch (const EpochEnded&) {
      }
    }
  }

  void run_epoch(const Workload& work, SpikeRouter& router) {
    router.subscribe({work.wanted(group.rank())});
    std::vector<Spike> received;
    for (Step k = 0, stopping = 0; stopping == 0; ++k) {
      do std::this_thread::sleep_for(1ms);
      while (computing);
      stopping = exchange(router, work.interval(k), work.fired(group.rank(), k), received).any;
      EXPECT_TRUE(work.is_right(group.rank(), k, received));
      received_step = work.interval(k).last;
    }
    router.close();
    group.leave();
  }

  Ballot exchange(SpikeRouter& router, Interval interval, const std::vector<Spike>& fired,
                  std::vector<Spike>& received) {
    if (!delivering) return router.exchange(interval, fired, {.any = stop}, received);
    router.begin(interval, fired, {.any = stop});
    router.relay(false);
    while (delivering) std::this_thread::sleep_for(1ms);
    const Ballot tally = router.complete();
    received.clear();
    for (std::size_t block = 0; block < router.packed_blocks(); ++block) router.unpack(block, received);
    return tally;
  }

  std::future<void> outcome_;
};

class LiveRun {
 public:
  using Ranks = std::vector<Rank>;

  /// Starts all processes but the `absent`.
  explicit LiveRun(Size size, const CommunicatorOptions& its_options = {}, const Ranks& absent = {})
      : network(make_machines(size.processes, size.machines)),
        options(its_options),
        processes_(size.processes) {
    for (const Rank rank : all_but(absent)) start(rank);
  }

  ~LiveRun() {
    network.heal();
    for (const auto& process : processes_) {
      if (process) process->port.set_isolated(false);
    }
    std::vector<std::future<void>> endings;
    for (auto& process : processes_)
      endings.push_back(std::async(std::launch::async, [&] { process.reset(); }));
  }

  LiveProcess& operator[](Rank rank) { return *processes_[rank]; }

  /// The rank's old process, if any, is cut off, and stays so until the test says otherwise.
  LiveProcess* start(Rank rank, Epoch newest_on_disk = 0) {
    LiveProcess* old = processes_[rank].get();
    if (old != nullptr) {
      old->port.set_isolated(true);
      processes_.push_back(std::move(processes_[rank]));
    }
    processes_[rank] = std::make_unique<LiveProcess>(network, rank, options, newest_on_disk);
    return old;
  }

  Ranks all_but(const Ranks& excluded) const {
    Ranks ranks;
    for (Rank rank = 0; rank < network.machines().processes(); ++rank) {
      if (std::count(excluded.begin(), excluded.end(), rank) == 0) ranks.push_back(rank);
    }
    return ranks;
  }

  /// Whether all come to be in one epoch later than `after`, and make headway in it.
  bool advances(Epoch after = 0) {
    const Ranks all = all_but({});
    const auto all_are = [&](auto holds) { return std::all_of(all.begin(), all.end(), holds); };
    std::map<Epoch, Step> first_seen;
    return eventually([&] {
      const Epoch epoch = (*this)[0].epoch;
      if (epoch <= after || !all_are([&](Rank rank) { return (*this)[rank].epoch == epoch; })) return false;
      const Step start = first_seen.try_emplace(epoch, (*this)[0].received_step).first->second;
      return all_are([&](Rank rank) { return (*this)[rank].received_step > start + 30; });
    });
  }

  /// Whether all `observers` come to report one done step, and to wait for exactly the `missing`.
  bool agree_on(const Ranks& observers, const Ranks& missing) {
    return eventually([&] {
      const Step done_step = (*this)[observers.front()].group.liveness().done_step;
      return std::all_of(observers.begin(), observers.end(), [&](Rank rank) {
        const Liveness seen = (*this)[rank].group.liveness();
        return seen.waiting_for == missing && seen.done_step == done_step;
      });
    });
  }

  void finish() {
    (*this)[0].stop = true;
    for (const Rank rank : all_but({})) EXPECT_NO_THROW((*this)[rank].finish()) << "rank " << rank;
  }

  FaultyNetwork network;
  CommunicatorOptions options;  ///< For the next start.

 private:
  std::vector<std::unique_ptr<LiveProcess>> processes_;  // by rank, then the replaced ones
};

}  // namespace spikemux::test
