// How many machines a launcher calls at the start, and how it dates their news. tests/simulation/generations
// tests what they agree on.
#include "launch/agreement/agreement.hpp"

#include <gtest/gtest.h>

#include <set>

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr Machine machine_count = 1000;

/// A launcher's network and clock.
class World : protected Transport, protected Scheduler {
 protected:
  World(Machine self, Machine count)
      : self_(self), machines_(Machines::in_blocks(std::vector<std::string>(count), count)) {}

  Rank rank() const override { return self_; }
  const Machines& machines() const override { return machines_; }
  void send(Rank to, std::span<const ByteView> /*parts*/) override { called_.insert(to); }
  std::size_t backlog(Rank /*to*/) const override { return 0; }
  void wait(Duration /*limit*/, bool /*spin*/) override {}
  void wake() override {}

  TimePoint now() override { return now_; }
  void sleep(Duration duration) override { now_ += duration; }
  std::unique_ptr<Task> spawn(std::function<void()> /*body*/) override { return {}; }
  std::unique_ptr<Signal> make_signal() override { return {}; }
  std::uint64_t random() override { return 0; }

  Machine self_;
  Machines machines_;
  TimePoint now_;
  std::set<Machine> called_;
};

/// Those of one launcher that has just started.
class Surroundings final : World {
 public:
  explicit Surroundings(Machine self)
      : World(self, machine_count), agreement_(*this, *this, newcomer(), {}) {}

  /// From now on, `machine` sends its state in every tick.
  void hear_from(Machine machine) { heard_.push_back(machine); }

  /// Returns how many machines the launcher has called by then.
  std::size_t called_after(Duration time) {
    for (const TimePoint end = now_ + time; now_ < end; now_ += tick) agreement_.turn();
    return called_.size();
  }

 private:
  static MemberState newcomer() { return {History::blank(machine_count)}; }

  void poll(Receiver& receiver) override {
    for (const Machine from : heard_) receiver.on_message(from, newcomer().encode(now_, false));
  }

  std::vector<Machine> heard_;
  Agreement agreement_;
};

/// One of two launchers, whose command begins at time 0 and changes an option. The other knows of an epoch
/// that this one has missed, which began at `begun_at`.
class Latecomer final : World {
 public:
  Latecomer(Machine self, bool has_run, Duration begun_at)
      : World(self, 2),
        other_{.history = History::blank(2), .run = 1, .begun = 9, .begun_at = now_ + begun_at},
        agreement_(*this, *this, {.history = History::blank(2), .run = has_run ? 1U : 0U},
                   {.draft = [](const States&) { return Terms{.run = 1}; },
                    .age = [this] { return now_ - TimePoint(); },
                    .changes_nothing = [](const States&) { return false; }}) {}

  /// The other reads this one's last question at once. Its answer then takes so long to be read.
  Dismissal exchange(Duration delay) {
    waiting_ = other_.encode(now_, false);
    sleep(delay);
    agreement_.turn();
    other_.answer = agreement_.own().question;
    return agreement_.dismissal();
  }
  using World::sleep;
  bool has_terms() const { return agreement_.own().terms.has_value(); }

 private:
  void poll(Receiver& receiver) override { receiver.on_message(1 - self_, waiting_); }

  MemberState other_;
  Bytes waiting_;
  Agreement agreement_;
};

TEST(Agreement, ALateFirstAnswerDoesNotMakeAllCallEachOther) {
  Surroundings launcher(700);
  const std::size_t called = launcher.called_after(5s);
  EXPECT_LT(called, 100);
  launcher.hear_from(0);
  EXPECT_EQ(launcher.called_after(30s), called);
}

TEST(Agreement, ALauncherThatHearsNobodyCallsAllInTheEnd) {
  EXPECT_EQ(Surroundings(700).called_after(16s), machine_count - 1);
}

TEST(Agreement, ALeaderThatIsCalledCallsAllAtOnce) {
  Surroundings launcher(3);
  launcher.hear_from(700);
  EXPECT_EQ(launcher.called_after(1500ms), machine_count - 1);
}

constexpr Duration delays[] = {1ms, 100ms, 900ms, 60s};

TEST(Agreement, NoDelayOfMessagesDismissesACommandThatIsNotOvertaken) {
  for (const auto& [self, has_run] : {std::pair(0, false), {0, true}, {1, true}}) {
    for (const Duration first : delays) {
      for (const Duration second : delays) {
        Latecomer launcher(self, has_run, -10ms);
        launcher.sleep(1s);
        for (const Duration delay : {first, second, Duration(1ms)})
          EXPECT_EQ(launcher.exchange(delay), Dismissal::none);
        EXPECT_EQ(launcher.has_terms(), self == 0);
      }
    }
  }
}

TEST(Agreement, ALinkThatIsAlwaysSlowDoesNotKeepALeaderAsking) {
  Latecomer leader(0, true, -10ms);
  for (int round = 0; round < 5; ++round) EXPECT_EQ(leader.exchange(1500ms), Dismissal::none);
  EXPECT_TRUE(leader.has_terms());
}

TEST(Agreement, NoDelayOfMessagesHidesThatACommandIsOvertaken) {
  for (const auto& [self, has_run] : {std::pair(0, false), {0, true}, {1, true}}) {
    for (const Duration delay : delays) {
      Latecomer launcher(self, has_run, 10ms);
      launcher.sleep(1s);
      launcher.exchange(delay);
      EXPECT_EQ(launcher.exchange(delay), Dismissal::outdated);
      EXPECT_FALSE(launcher.has_terms());
    }
  }
}

TEST(Agreement, APauseBeforeTheQuestionIsReadDoesNotHideItEither) {
  Latecomer leader(0, true, 10ms);
  leader.sleep(1s);
  leader.exchange(1ms);
  leader.sleep(60s);
  leader.exchange(1ms);
  EXPECT_FALSE(leader.has_terms());
  EXPECT_EQ(leader.exchange(1ms), Dismissal::outdated);
}

}  // namespace
}  // namespace spikemux::launch
