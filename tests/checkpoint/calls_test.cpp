// Hosts that do more with their communicator than one call of run(), and processes that deviate.
#include <gmock/gmock.h>

#include <random>

#include "checkpoint/scratch.hpp"
#include "checkpoint/toy.hpp"
#include "checkpoint/watched_disk.hpp"
#include "support/local_network.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::HasSubstr;
using When = CheckpointPolicy::When;

class Calls : public testing::Test {
 protected:
  struct Call {
    std::string folder = "run";
    Step last_step = 40;
    ToyModel model = {};
    CheckpointPolicy policy = {When::periodic, 20};
  };

  RunResult call(Communicator& communicator, const Call& call, RunObserver& observer) {
    const Placement placement = Placement::round_robin(call.model.sources, communicator.size());
    Toy toy(call.model, placement, &communicator);
    RunOptions options{scratch.path() / call.folder, placement, call.model.interval_steps, call.last_step,
                       call.policy};
    options.witness.candidates = {scratch.path()};
    return run(toy, communicator, disk, options, observer);
  }

  /// Expects the right record, and no rollback. Returns the first step.
  Step expect_right(Communicator& communicator, const Call& asked) {
    struct : RunObserver {
      void on_rollback() override { ADD_FAILURE() << "it went back without a fault"; }
    } observer;
    const RunResult result = call(communicator, asked, observer);
    const Expected expected = simulate_plainly(asked.model, asked.last_step);
    EXPECT_EQ(result.record_digest, expected.record_digest);
    return result.first_step;
  }

  static std::string error_of(const std::function<void()>& body) try {
    body();
    return "";
  } catch (const std::exception& error) {
    return std::to_string(exit_status_of(error)) + ": " + error.what();
  }

  /// One start of a host's program. Gives each rank's status and error.
  std::vector<std::string> start(Rank processes, const std::function<void(Communicator&)>& program,
                                 Machine machines = 1) {
    std::vector<std::string> errors(processes);
    run_ranks(make_machines(processes, machines), [&](Transport& transport) {
      Communicator communicator(transport, *scheduler, {.progress_timeout = 30s});
      errors[transport.rank()] = error_of([&] {
        program(communicator);
        communicator.leave();
      });
    });
    return errors;
  }

  Scratch scratch;
  WatchedDisk disk{[](std::string_view, const Path&) {}};
  std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  RunObserver silent;
};

TEST_F(Calls, AnySequenceOfRunsJoinsAndCollectivesGivesTheRightRecords) {
  std::array<Step, 3> ends{};
  for (unsigned seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    const std::array<Step, 3> before = ends;
    const auto program = [&](Communicator& communicator) {
      std::mt19937 random(seed);
      std::array<Step, 3> own = before;
      for (int nth = 0; nth < 20; ++nth) {
        if (random() % 3 == 0) communicator.join();
        if (nth > 0 && random() % 3 == 0) communicator.barrier(Channel::main);
        const std::size_t folder = random() % own.size();
        const Step first = own[folder];
        own[folder] += 5 + random() % 20;
        EXPECT_EQ(expect_right(communicator, {std::to_string(folder), own[folder], {.seed = folder}}), first);
      }
      if (communicator.rank() == 0) ends = own;
    };
    ASSERT_THAT(start(2 + seed, program), Each(""));
  }
  for (std::size_t folder = 0; folder < ends.size(); ++folder) {
    EXPECT_TRUE(read_record(scratch.path() / std::to_string(folder)) ==
                simulate_plainly({.seed = folder}, ends[folder]).record);
  }
}

TEST_F(Calls, TheNextOneWaitsForAProcessThatIsStillInTheLastEpoch) {
  const auto program = [&](Communicator& communicator) {
    expect_right(communicator, {"first"});
    if (communicator.rank() == 0) communicator.send(Channel::main, 1, {});
    if (communicator.rank() == 1) {
      scheduler->sleep(200ms);
      communicator.receive(Channel::main, 0);
    }
    expect_right(communicator, {.folder = "second", .model = {.seed = 2}});
  };
  EXPECT_THAT(start(2, program), Each(""));
}

TEST_F(Calls, AHostThatJoinsFirstResumes) {
  for (const Rank processes : {1, 2}) {
    for (const Step first : {0, 40, 80}) {
      const auto program = [&](Communicator& communicator) {
        communicator.join();
        EXPECT_EQ(expect_right(communicator, {std::to_string(processes), first + 40}), first);
      };
      EXPECT_THAT(start(processes, program), Each(""));
    }
  }
}

TEST_F(Calls, AProgramThatExtendsItsRunCanBeStartedAnew) {
  const auto extend = [&](Communicator& communicator, Step reached, Step end) {
    for (Step last_step = 20; last_step <= end; last_step += 20) {
      const Call asked{std::to_string(communicator.machines().of(communicator.rank())), last_step};
      try {
        EXPECT_EQ(expect_right(communicator, asked), std::max(reached, last_step - 20));
        EXPECT_GE(last_step, reached);
      } catch (const StepPassed& passed) {
        EXPECT_EQ(passed.reached, reached);
        EXPECT_LT(last_step, reached);
        if (last_step % 40 == 0) communicator.join();
      }
    }
  };
  ASSERT_THAT(start(
                  4, [&](Communicator& each) { extend(each, 0, 100); }, 2),
              Each(""));
  std::filesystem::remove_all(scratch.path() / "1");
  EXPECT_THAT(start(
                  4, [&](Communicator& each) { extend(each, 100, 160); }, 2),
              Each(""));
  EXPECT_TRUE(read_record(scratch.path() / "1") == simulate_plainly({}, 160).record);
}

TEST_F(Calls, ForAStepThatAnotherModelHasPassedAreRefusedAsSuch) {
  ASSERT_THAT(start(3, [&](Communicator& each) { call(each, {}, silent); }), Each(""));
  EXPECT_THAT(start(3,
                    [&](Communicator& each) {
                      call(each, {"run", 20, {.seed = 2}}, silent);
                    }),
              Each(testing::AllOf(testing::StartsWith("2: "), HasSubstr("another model"))));
}

class Replacement : public Calls {
 protected:
  using Prelude = std::function<void(Communicator&)>;

  /// Rank 1 is restarted in the last of `calls`. `prelude` comes between the host's join and the first.
  std::vector<std::string> replace_in(const std::vector<Call>& calls, const Prelude& prelude = {}) {
    struct Killer : RunObserver {
      void on_interval(Interval interval) override {
        if (is_armed && interval.last == 15) throw EpochEnded("killed");
      }
      void on_rollback() override {
        if (is_armed) throw PeerAborted("killed", 1, 1);  // which tells nobody
      }
      bool is_armed = false;
    };
    LocalNetwork network(make_machines(2));
    std::vector<std::string> errors(2);
    const auto program = [&](Rank rank, bool dies) {
      const auto transport = network.attach(rank);
      Communicator communicator(*transport, *scheduler, {.progress_timeout = 30s});
      errors[rank] = error_of([&] {
        communicator.join();
        if (prelude) prelude(communicator);
        Killer killer;
        for (const Call& each : calls) {
          killer.is_armed = dies && &each == &calls.back();
          EXPECT_EQ(call(communicator, each, killer).record_digest,
                    simulate_plainly(each.model, each.last_step).record_digest);
        }
        communicator.leave();
      });
    };
    run_threads(2, [&](Rank rank) {
      if (rank == 1) program(rank, true);
      program(rank, false);
    });
    return errors;
  }
};

TEST_F(Replacement, ThatJoinsFirstFindsTheOthersInRun) { EXPECT_THAT(replace_in({{}}), Each("")); }

TEST_F(Replacement, ThatWaitsForTheOthersBeforeRunEndsAllWithAFault) {
  const std::vector<Prelude> preludes = {
      [](Communicator& group) { group.barrier(Channel::main); },
      [](Communicator& group) { group.barrier(Channel::record); },
      [](Communicator& group) { all_reduce(group, Channel::main, {group.rank()}, Reduction::sum); },
      [](Communicator& group) { group.all_to_all(Channel::main, {}); },
      [](Communicator& group) {
        group.send(Channel::checkpoint, 1 - group.rank(), {});
        group.receive(Channel::checkpoint, 1 - group.rank());
      }};
  for (std::size_t i = 0; i < preludes.size(); ++i) {
    SCOPED_TRACE(i);
    const Call asked{std::to_string(i)};
    EXPECT_THAT(replace_in({asked}, preludes[i]),
                Each(testing::AllOf(testing::StartsWith("3: "), HasSubstr("start them all anew"))));
    const auto program = [&](Communicator& communicator) {
      communicator.join();
      preludes[i](communicator);
      expect_right(communicator, asked);
    };
    EXPECT_THAT(start(2, program), Each(""));
  }
}

TEST_F(Replacement, InALaterCallEndsAllWithAFault) {
  const std::vector<Call> calls = {{"first"}, {.folder = "second", .model = {.seed = 2}}};
  EXPECT_THAT(replace_in(calls),
              Each(testing::AllOf(testing::StartsWith("3: "), HasSubstr("start them all anew"))));
  EXPECT_TRUE(read_record(scratch.path() / "first") == simulate_plainly({}, 40).record);
}

TEST_F(Calls, ThatDifferAreRefusedBeforeAnythingIsStored) {
  const std::vector<std::pair<Call, std::string>> mistakes = {
      {{.model = {.seed = 2}}, "digests from connect()"},
      {{.model = {.sources = 102}}, "placements"},
      {{.model = {.interval_steps = 4}}, "intervals"},
      {{.last_step = 60}, "last steps"},
      {{.policy = {When::periodic, 10}}, "checkpoint periods"},
      {{.policy = {When::never}}, "checkpoint policies"}};
  for (const auto& mistake : mistakes) {
    const auto program = [&](Communicator& communicator) {
      call(communicator, communicator.rank() == 1 ? mistake.first : Call(), silent);
    };
    EXPECT_THAT(start(3, program),
                Each(testing::AllOf(testing::StartsWith("1: "), HasSubstr("different " + mistake.second))));
    EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
  }
}

TEST_F(Calls, InSeparateFoldersOfOneMachineAreRefused) {
  const auto program = [&](Communicator& communicator) {
    call(communicator, {communicator.rank() == 2 ? "own" : "run"}, silent);
  };
  EXPECT_THAT(start(3, program),
              Each(testing::AllOf(testing::StartsWith("2: "), HasSubstr("ranks 0 and 2 both run on host0"))));
  EXPECT_EQ(last_saved_step(disk, scratch.path() / "run"), 0U);
}

}  // namespace
}  // namespace spikemux::test
