// The exchange beside the host's work: what a worker may do before the last frame has come.
#include <gtest/gtest.h>

#include <atomic>
#include <numeric>
#include <thread>

#include "exchange/harness.hpp"
#include "support/local_network.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;

constexpr Worker workers = 3;
constexpr SourceId sources = 6000;

/// Each source has one synapse on every worker. Counts the items that reach a worker.
struct Host {
  Host(Communicator& communicator, Sharing sharing)
      : rank(communicator.rank()),
        processes(communicator.size()),
        pool(make_thread_pool(workers)),
        exchange(communicator, *pool,
                 {.placement = Placement::round_robin(sources, processes),
                  .threads = workers,
                  .sharing = sharing,
                  .fewest_early_deliveries = 0}) {
    std::vector<SourceId> all(sources);
    std::iota(all.begin(), all.end(), 0);
    pool->run([&](Worker worker) { exchange.count(worker, 0, all); });
    exchange.assign_slots();
    pool->run([&](Worker worker) {
      std::vector<Slot> slots(sources);
      exchange.place(worker, 0, all, slots);
      for (const Slot slot : slots) owners[slot] = worker;
    });
    exchange.finish();
    exchange.connect();
  }

  /// All of this process's sources fire.
  void contribute(Worker worker, Step step, Ballot ballot = {}) {
    std::vector<Spike> fired;
    for (SourceId id = rank + worker * processes; id < sources; id += workers * processes)
      fired.push_back({step, id});
    exchange.contribute(worker, {step, step}, fired, ballot);
  }

  struct Visitor {
    using Item = Worker;

    template <class Out>
    void read(SynapseType /*type*/, std::span<const RowSpike> rows, Out& out) {
      EXPECT_EQ(due_pieces, 0U);
      for (const RowSpike& row : rows) {
        for (Slot slot = row.first; slot < row.first + row.count; ++slot)
          out.send(host.owners[slot], host.owners[slot]);
      }
    }
    template <class Out>
    bool catch_up(Out& out) {
      return send_piece(due_pieces, out);
    }
    template <class Out>
    bool work_ahead(Out& out) {
      return send_piece(spare_pieces, out);
    }
    void apply(Worker owner) {
      EXPECT_EQ(owner, worker);
      ++host.items;
    }

    template <class Out>
    bool send_piece(unsigned& pieces, Out& out) {
      if (pieces == 0) return false;
      --pieces;
      const Worker owner = Out::hands_over ? (worker + 1) % workers : worker;
      out.send(owner, owner);
      return true;
    }

    Host& host;
    Worker worker;
    unsigned due_pieces = 0;
    unsigned spare_pieces = 0;
  };

  const Rank rank;
  const Rank processes;
  std::vector<Worker> owners = std::vector<Worker>(std::size_t{sources} * workers);  // by slot
  std::unique_ptr<Workers> pool;
  Exchange exchange;
  std::atomic<std::uint64_t> items = 0;
};

class Overlap : public testing::TestWithParam<Sharing> {};

TEST_P(Overlap, DeliversWhatHasComeAndDoesOtherWorkWhileAPeerIsLate) {
  std::atomic<Host*> punctual = nullptr;
  with_communicators(3, [&](Communicator& communicator) {
    Host host(communicator, GetParam());
    if (host.rank == 0) punctual = &host;
    const std::uint64_t without_late = (sources / 3 * 2 + 5 + 7) * workers;
    while (host.rank == 2 && (punctual == nullptr || punctual.load()->items < without_late))
      std::this_thread::sleep_for(1ms);
    host.pool->run([&](Worker worker) {
      host.contribute(worker, 1, {.any = 1U << (workers * host.rank + worker)});
      Host::Visitor visitor{host, worker, 5, host.rank == 0 ? 7U : 0U};
      host.exchange.deliver(worker, visitor);
      EXPECT_EQ(host.exchange.end_exchange(worker).any, 0b111'111'111U);
    });
    EXPECT_EQ(host.items, (sources + 5 + (host.rank == 0 ? 7 : 0)) * workers);
    host.exchange.close();
  });
}

TEST_P(Overlap, CatchesUpInAnIntervalWithoutSpikes) {
  with_communicators(2, [&](Communicator& communicator) {
    Host host(communicator, GetParam());
    host.exchange.exchange({1, 1}, {});
    host.pool->run([&](Worker worker) {
      Host::Visitor visitor{host, worker, 5, 7};
      host.exchange.deliver(worker, visitor);
    });
    EXPECT_EQ(host.items, 5 * workers);
    host.exchange.close();
  });
}

TEST_P(Overlap, CallsIdleWorkUntilItIsDone) {
  std::atomic<int> calls = 0;
  with_communicators(2, [&](Communicator& communicator) {
    Host host(communicator, GetParam());
    if (host.rank == 0) {
      host.exchange.exchange({1, 1}, {}, {}, [&] { return ++calls < 5; });
    } else {
      while (calls < 5) std::this_thread::sleep_for(1ms);
      std::this_thread::sleep_for(20ms);
      host.exchange.exchange({1, 1}, {});
    }
    host.pool->run([&](Worker worker) {
      Host::Visitor visitor{host, worker};
      host.exchange.deliver(worker, visitor);
    });
    host.exchange.close();
  });
  EXPECT_EQ(calls, 5);
}

TEST_P(Overlap, AWorkerThatCannotContributeReleasesTheOthers) {
  with_communicators(1, [&](Communicator& communicator) {
    Host host(communicator, GetParam());
    host.pool->run([&](Worker worker) {
      if (worker == 1) return host.exchange.cancel_exchange(std::make_exception_ptr(std::bad_alloc()));
      Host::Visitor visitor{host, worker};
      EXPECT_THROW((host.contribute(worker, 1), host.exchange.deliver(worker, visitor)), std::bad_alloc);
    });
    host.exchange.connect();
    host.pool->run([&](Worker worker) {
      Host::Visitor visitor{host, worker};
      host.contribute(worker, 1);
      host.exchange.deliver(worker, visitor);
    });
    EXPECT_EQ(host.items, sources * workers);
  });
}

TEST_P(Overlap, AnExceptionOnOneWorkerEndsTheJobOnAll) {
  with_communicators(1, [&](Communicator& communicator) {
    Host host(communicator, GetParam());
    for (const std::pair<Worker, bool>& failure : {std::pair(0U, false), {2U, false}, {2U, true}}) {
      const Worker failing = failure.first;
      const bool contributes_first = failure.second;
      const auto job = [&](Worker worker) {
        Host::Visitor visitor{host, worker};
        for (Step step = 1;; ++step) {
          const bool fails = step == 3 && worker == failing;
          if (!fails || contributes_first) host.contribute(worker, step);
          if (fails) throw std::range_error("the host failed");
          while (worker == 1 && !host.exchange.progress(worker)) std::this_thread::yield();
          host.exchange.deliver(worker, visitor);
        }
      };
      EXPECT_THROW(host.pool->run(job), std::range_error);
      host.exchange.connect();
    }
  });
}

/// Worker 1 never contributes, and the others must throw.
template <class Expected>
void expect_release(Sharing sharing, Duration timeout, const std::function<void(Communicator&)>& absentee) {
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  run_ranks(make_machines(1), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {.progress_timeout = timeout});
    communicator.join();
    Host host(communicator, sharing);
    host.pool->run([&](Worker worker) {
      if (worker == 1) return absentee(communicator);
      Host::Visitor visitor{host, worker};
      EXPECT_THROW((host.contribute(worker, 1), host.exchange.deliver(worker, visitor)), Expected);
    });
  });
}

TEST_P(Overlap, NoWorkerWaitsForAnotherPastTheProgressTimeoutOrTheRunsEnd) {
  expect_release<UsageError>(GetParam(), 100ms, [](Communicator&) {});
  expect_release<PeerAborted>(GetParam(), 1h,
                              [](Communicator& communicator) { communicator.abort(1, "enough"); });
}

TEST_P(Overlap, RefusesWorkersThatDisagreeOnTheInterval) {
  with_communicators(1, [&](Communicator& communicator) {
    Host host(communicator, GetParam());
    host.pool->run([&](Worker worker) {
      Host::Visitor visitor{host, worker};
      EXPECT_THROW((host.contribute(worker, 1 + worker), host.exchange.deliver(worker, visitor)), UsageError);
    });
  });
}

INSTANTIATE_TEST_SUITE_P(Sharings, Overlap, testing::Values(Sharing::by_target, Sharing::by_source));

}  // namespace
}  // namespace spikemux::test
