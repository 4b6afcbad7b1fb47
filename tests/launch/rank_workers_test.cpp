#include "launch/rank/rank_workers.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "launch/judged_run.hpp"
#include "launch/system/limits.hpp"
#include "support/known_bugs.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// What each second is like for a rank.
struct Weather {
  std::vector<unsigned> taken = {};
  double queued = 0;
  double waited = 0.05;
  bool are_left_idle = false;
};

/// A rank of 16 cores, on a machine that the test makes up.
class MadeUpRank {
 public:
  explicit MadeUpRank(const std::vector<unsigned>& taken_at_start = {}, const Settings& settings = {},
                      Machine machines = 1, Duration taken_for = 1h) {
    std::iota(cores_.begin(), cores_.end(), 1000);  // No thread can be bound to these.
    const auto find_taken = [&](std::span<const unsigned>, Duration lasting) {
      return lasting <= taken_for ? taken_at_start : std::vector<unsigned>();
    };
    workers_.emplace(
        settings, machines, 16, cores_, binding_, [this](const std::string& text) { told.push_back(text); },
        CoreSenses{find_taken, [this](const Binding&) { return crowding_; },
                   [this](unsigned) { return idle_; }});
    workers_->begin_period(figures_);
  }

  /// Returns what other cores would save.
  double live_a_second(const Weather& weather) {
    const auto part = [](double share) { return std::chrono::duration_cast<Duration>(1s * share); };
    crowding_.taken = weather.taken;
    figures_ = {figures_.time + 1s, figures_.waited_for_workers + part(weather.waited)};
    crowding_.queued += part(weather.queued);
    idle_ += part(weather.are_left_idle ? 1 : 0);
    return workers_->end_period(figures_);
  }

  /// The run stands for a move, and all cores are idle.
  void stand(Duration time) {
    workers_->change_if_due([] {});
    figures_.time += time;
    idle_ += time;
    workers_->begin_period(figures_);
  }

  /// Those that take part in a job.
  Worker workers() {
    std::atomic<Worker> count = 0;
    workers_->run([&](Worker) { ++count; });
    return count;
  }

  std::vector<std::string> told;

 private:
  std::array<unsigned, 16> cores_{};
  Binding binding_{{}};
  Binding::Crowding crowding_;
  Duration idle_{};
  RankWorkers::Figures figures_;
  std::optional<RankWorkers> workers_;
};

/// Two ranks and their judge. A move takes 2 s.
class MadeUpMachine {
 public:
  explicit MadeUpMachine(const std::vector<unsigned>& taken_at_start = {}, const Settings& settings = {})
      : ranks{MadeUpRank(taken_at_start, settings), MadeUpRank(taken_at_start, settings)} {}

  /// Returns the seconds until the run has stopped, or 0 if it has not.
  int live(int seconds, const Weather& first, const Weather& second = {}, double seconds_left = 1e9) {
    for (int lived = 1; lived <= seconds; ++lived) {
      MoveJudge::Period period;
      for (Rank rank = 0; rank < 2; ++rank) {
        const Weather& weather = rank == 0 ? first : second;
        period.ranks.push_back({1, 1, {2, 0}, measured_, ranks[rank].live_a_second(weather)});
        period.own_s.push_back({static_cast<float>(ranks[rank].workers() / -16.0 + 2 + weather.waited)});
      }
      const float slowest = std::ranges::max(period.own_s)[0];
      for (std::vector<float>& own : period.own_s) own[0] /= slowest;
      period.intervals = static_cast<std::uint64_t>(1000 / slowest);
      measured_ = {};
      const auto move = judge_->note(std::move(period), 1000 / slowest * (seconds_left - lived));
      if (!move) continue;
      for (MadeUpRank& rank : ranks) rank.stand(2s);
      measured_ = {2, 0};
      judge_.emplace(machines_, move->shares, std::vector<Machine>(), move->ledger);
      return lived;
    }
    return 0;
  }

  std::array<MadeUpRank, 2> ranks;

 private:
  Machines machines_ = machines_of(1, 2);
  std::optional<MoveJudge> judge_{std::in_place, machines_, equal_shares(2)};
  MoveCost measured_;
};

Weather one_busy_loop() { return {.taken = {1005}, .queued = 0.9, .waited = 0.5}; }
Weather idle_again() { return {.are_left_idle = true}; }

auto between(int least, int most) { return testing::AllOf(testing::Ge(least), testing::Le(most)); }

TEST(RankWorkers, StartWithoutAFewTakenCores) {
  EXPECT_EQ(MadeUpRank().workers(), 16);
  EXPECT_EQ(MadeUpRank({1000, 1003, 1004, 1009}).workers(), 12);
  EXPECT_EQ(MadeUpRank({1000, 1003, 1004, 1009, 1010}).workers(), 16);
}

TEST(RankWorkers, OnSeveralMachinesLeaveNoCoreThatIsBusyForAMoment) {
  EXPECT_EQ(MadeUpRank({1005}, {}, 1, 2s).workers(), 15);
  EXPECT_EQ(MadeUpRank({1005}, {}, 2, 2s).workers(), 16);
  EXPECT_EQ(MadeUpRank({1005}, {}, 2).workers(), 15);
}

TEST(RankWorkers, LeaveACoreThatStaysBusyAndComeBackEverLater) {
  MadeUpMachine machine;
  EXPECT_EQ(machine.live(100, {}), 0);
  EXPECT_NEAR(machine.live(100, one_busy_loop()), 14, 1);
  EXPECT_EQ(machine.ranks[0].workers(), 15);
  EXPECT_EQ(machine.live(1000, {}), 0);
  EXPECT_NEAR(machine.live(1000, idle_again()), 77, 1);
  EXPECT_EQ(machine.ranks[0].workers(), 16);
  EXPECT_THAT(machine.ranks[0].told,
              ElementsAre(testing::HasSubstr("uses 15 of its 16 cores"), "uses all its 16 cores again"));
  EXPECT_THAT(machine.ranks[1].told, testing::IsEmpty());
  for (const int later : {143, 570}) {
    EXPECT_NEAR(machine.live(1000, one_busy_loop()), 27, 1);
    EXPECT_NEAR(machine.live(1000, idle_again()), later, 1);
  }
}

TEST(LateJudge, LeavesABusyCoreWithin7SecondsAndComesBackWithin32) {
  MadeUpMachine machine;
  machine.live(100, {});
  const int leaving_s = machine.live(100, one_busy_loop());
  machine.live(1000, {});
  SKIP_AS_OPEN_BUG(2960, (std::array{leaving_s, machine.live(1000, idle_again())}),
                   ElementsAre(between(8, 15), between(33, 78)));
}

TEST(RankWorkers, AllTakeTheirCoresBackInOneStop) {
  MadeUpMachine machine({1005});
  EXPECT_EQ(machine.live(200, idle_again(), {}), 0) << "one gains nothing while the other lacks a core";
  EXPECT_GT(machine.live(200, idle_again(), idle_again()), 0);
  EXPECT_EQ(machine.ranks[0].workers() + machine.ranks[1].workers(), 32);
  EXPECT_EQ(machine.live(1000, idle_again(), idle_again()), 0);
}

TEST(RankWorkers, UseAStopOnlyForWhatHasLasted) {
  MadeUpRank rank({1005}, {}, 2);
  rank.stand(15s);
  EXPECT_EQ(rank.live_a_second({}), 0) << "a stop makes no core idle";
  for (const int seconds : {3, 6}) {
    for (int second = 0; second < seconds; ++second) rank.live_a_second(idle_again());
    rank.stand(2s);
    EXPECT_EQ(rank.workers(), seconds == 3 ? 15 : 16);
  }
}

TEST(RankWorkers, UseTheStopThatTheJudgeHasMadeForThem) {
  MadeUpRank rank;
  for (int second = 0; second < 15; ++second)
    rank.live_a_second(second % 2 == 0 ? one_busy_loop() : Weather());
  rank.stand(2s);
  EXPECT_EQ(rank.workers(), 15);
}

TEST(RankWorkers, LeaveOnlyAsManyAsAreStillLacking) {
  MadeUpMachine machine;
  EXPECT_GT(machine.live(100, {.taken = {1001, 1002, 1003, 1004, 1005, 1006}, .queued = 1.9, .waited = 0.5}),
            0);
  EXPECT_EQ(machine.ranks[0].workers(), 14);
}

TEST(RankWorkers, StayWhereLeavingWouldNotPay) {
  const std::vector<std::pair<const char*, Weather>> cases = {
      {"the others take its work", {.taken = {1005}, .queued = 0.9, .waited = 0.1}},
      {"they wait for another reason", {.waited = 0.5}},
      {"all cores are crowded", {.taken = {1005}, .queued = 8, .waited = 0.8}}};
  for (const auto& [name, weather] : cases) EXPECT_EQ(MadeUpMachine().live(1000, weather), 0) << name;
  EXPECT_EQ(MadeUpMachine().live(17, one_busy_loop(), {}, 17), 0) << "the run is about to end";

  MadeUpMachine machine;
  EXPECT_EQ(machine.live(8, one_busy_loop()) + machine.live(200, {}), 0) << "it passes";
}

TEST(RankWorkers, MakeNoStopForACoreThatIsBusyATenthOfTheTime) {
  MadeUpMachine machine;
  std::vector<Worker> after_stops;
  for (int burst = 0; burst < 20; ++burst) {
    if (machine.live(3, one_busy_loop()) + machine.live(27, {}) > 0)
      after_stops.push_back(machine.ranks[0].workers());
  }
  SKIP_AS_OPEN_BUG(2961, after_stops, ElementsAre(15));
}

// Staying takes 1.5 and 1.05 in turns, and 15 workers take 1.11.
TEST(RankWorkers, LeaveACoreThatIsBusyHalfOfTheTime) {
  MadeUpMachine machine;
  int bursts = 0;
  while (bursts < 20 && machine.live(3, one_busy_loop()) == 0 && machine.live(3, {}) == 0) ++bursts;
  EXPECT_GE(bursts, 2);
  EXPECT_EQ(machine.ranks[0].workers(), 15);
}

TEST(RankWorkers, KeepToTheOptions) {
  Settings forced, unsaved;
  unsaved.checkpoint_when = CheckpointPolicy::When::never;
  EXPECT_EQ(MadeUpRank({1004}, unsaved).workers(), 15);
  forced.workers = 16;
  MadeUpMachine fixed({1005}, forced);
  EXPECT_EQ(fixed.live(100, one_busy_loop()), 0);
  EXPECT_EQ(fixed.ranks[0].workers(), 16);
}

TEST(TakenCores, AreFoundWhileThreadsSpinOnThem) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat"))
    GTEST_SKIP() << "the kernel keeps no statistics";
  // The threads that look are in each other's way.
  const std::vector<unsigned> one_core_often(8, allowed_cores().back());
  EXPECT_THAT(find_taken(one_core_often, 300ms), testing::Contains(one_core_often.front()));
  EXPECT_THAT(find_taken({}, 1h), testing::IsEmpty());
}

}  // namespace
}  // namespace spikemux::launch
