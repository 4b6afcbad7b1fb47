#include "launch/rank/rank_workers.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "launch/system/limits.hpp"
#include "support/known_bugs.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// A rank of 16 cores whose moves take 2 s, on a machine that the test makes up.
class MadeUpMachine {
 public:
  /// What each second is like.
  struct Weather {
    std::vector<unsigned> taken = {};
    double queued = 0;
    double waited = 0.05;
    bool are_left_idle = false;
  };

  explicit MadeUpMachine(const std::vector<unsigned>& taken_at_start = {}, const Settings& settings = {}) {
    std::iota(cores_.begin(), cores_.end(), 1000);  // No thread can be bound to these.
    workers_.emplace(
        settings, 16, cores_, binding_, [this](const std::string& text) { told.push_back(text); },
        CoreSenses{[&](std::span<const unsigned>) { return taken_at_start; },
                   [this](const Binding&) { return crowding_; }, [this](unsigned) { return idle_; }});
  }

  /// Returns the seconds until the workers have changed, or 0 if they have not.
  int live(int seconds, const Weather& weather, Step last_step = max_step) {
    const auto part = [](double share) { return std::chrono::duration_cast<Duration>(1s * share); };
    crowding_.taken = weather.taken;
    for (int second = 1; second <= seconds; ++second) {
      figures_ = {figures_.time + 1s, figures_.step + 1, figures_.waited_for_workers + part(weather.waited)};
      crowding_.queued += part(weather.queued);
      idle_ += part(weather.are_left_idle ? 1 : 0);
      if (workers_->wants_figures(figures_.time)) workers_->note(figures_, last_step, 2s);
      bool has_dropped = false;
      workers_->change_if_due([&] { has_dropped = true; });
      if (has_dropped) return second;
    }
    return 0;
  }

  /// The run stands while another rank changes its workers, and all cores are idle.
  void stand(Duration time) {
    workers_->change_if_due([] {});
    figures_.time += time;
    idle_ += time;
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

MadeUpMachine::Weather one_busy_loop() { return {.taken = {1005}, .queued = 0.9, .waited = 0.5}; }

TEST(RankWorkers, StartWithoutAFewTakenCores) {
  EXPECT_EQ(MadeUpMachine().workers(), 16);
  EXPECT_EQ(MadeUpMachine({1000, 1003, 1004, 1009}).workers(), 12);
  EXPECT_EQ(MadeUpMachine({1000, 1003, 1004, 1009, 1010}).workers(), 16);
}

TEST(RankWorkers, LeaveACoreOnceStayingHasCostAMoveAndComeBackEverLater) {
  MadeUpMachine machine;
  EXPECT_EQ(machine.live(100, {}), 0);
  EXPECT_EQ(machine.live(100, one_busy_loop()), 6);
  EXPECT_EQ(machine.workers(), 15);
  EXPECT_EQ(machine.live(1000, {}), 0);
  EXPECT_NEAR(machine.live(1000, {.are_left_idle = true}), 31, 1);
  EXPECT_EQ(machine.workers(), 16);
  EXPECT_THAT(machine.told,
              ElementsAre(testing::HasSubstr("uses 15 of its 16 cores"), "uses all its 16 cores again"));
  EXPECT_EQ(machine.live(100, one_busy_loop()), 7);
  EXPECT_NEAR(machine.live(1000, {.are_left_idle = true}), 62, 1);
}

TEST(RankWorkers, AskForNoStopRightAfterAnotherRanks) {
  MadeUpMachine undisturbed({1005}), machine({1005});
  ASSERT_GT(undisturbed.live(100, {.are_left_idle = true}), 30);
  ASSERT_EQ(machine.live(20, {.are_left_idle = true}), 0);
  machine.stand(15s);
  const int seconds_to_the_next_stop = machine.live(5, {.are_left_idle = true});
  SKIP_AS_OPEN_BUG(2638, seconds_to_the_next_stop, 1);
}

TEST(RankWorkers, LeaveOnlyAsManyAsAreStillLacking) {
  MadeUpMachine machine;
  EXPECT_GT(machine.live(100, {.taken = {1001, 1002, 1003, 1004, 1005, 1006}, .queued = 1.9, .waited = 0.5}),
            0);
  EXPECT_EQ(machine.workers(), 14);
}

TEST(RankWorkers, StayWhereLeavingWouldNotPay) {
  const std::vector<std::pair<const char*, MadeUpMachine::Weather>> cases = {
      {"the others take its work", {.taken = {1005}, .queued = 0.9, .waited = 0.1}},
      {"they wait for another reason", {.waited = 0.5}},
      {"all cores are crowded", {.taken = {1005}, .queued = 8, .waited = 0.8}}};
  for (const auto& [name, weather] : cases) EXPECT_EQ(MadeUpMachine().live(1000, weather), 0) << name;
  EXPECT_EQ(MadeUpMachine().live(10, one_busy_loop(), 10), 0) << "the run is about to end";

  MadeUpMachine machine;
  for (int burst = 0; burst < 20; ++burst)
    EXPECT_EQ(machine.live(3, one_busy_loop()) + machine.live(3, {}), 0) << "it passes";
}

TEST(RankWorkers, KeepToTheOptions) {
  Settings forced, unsaved;
  forced.workers = 16;
  unsaved.checkpoint_when = CheckpointPolicy::When::never;
  MadeUpMachine fixed({1005}, forced), without_checkpoints({1004}, unsaved);
  EXPECT_EQ(fixed.live(100, one_busy_loop()) + without_checkpoints.live(100, one_busy_loop()), 0);
  EXPECT_EQ(fixed.workers(), 16);
  EXPECT_EQ(without_checkpoints.workers(), 15);
}

TEST(TakenCores, AreFoundWhileThreadsSpinOnThem) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat"))
    GTEST_SKIP() << "the kernel keeps no statistics";
  // The threads that look are in each other's way.
  const std::vector<unsigned> one_core_often(8, allowed_cores().back());
  EXPECT_THAT(find_taken(one_core_often), testing::Contains(one_core_often.front()));
  EXPECT_THAT(find_taken({}), testing::IsEmpty());
}

}  // namespace
}  // namespace spikemux::launch
