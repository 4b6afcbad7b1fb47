// How many machines a launcher calls at the start. tests/simulation/generations tests what they agree on.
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

}  // namespace
}  // namespace spikemux::launch
