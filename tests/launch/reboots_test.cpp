// Of three members, two reboot one after the other.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "launch/agreement/agreement.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

class Trio final : Scheduler {
 public:
  Trio() {
    for (Machine machine = 0; machine < count; ++machine)
      members_[machine] = std::make_unique<Member>(*this, machine);
    recover();
  }

  /// Returns once all run again, or have had ample time to.
  void reboot(auto... machines) {
    ((members_[machines] = std::make_unique<Member>(*this, machines)), ...);
    recover();
  }

  /// The third is slower to answer than the first.
  void run_for(Duration time) {
    for (const TimePoint end = now_ + time; now_ < end; now_ += 1ms) {
      members_[0]->agreement.turn();
      members_[1]->agreement.turn();
      if (now_.time_since_epoch() % 20ms == Duration()) members_[2]->agreement.turn();
    }
  }

  Dismissal dismissal_of(Machine machine) const { return members_[machine]->agreement.dismissal(); }
  bool is_running() const { return !are_held_up_; }

 private:
  static constexpr Machine count = 3;

  struct Member final : Transport {
    Member(Trio& trio, Machine machine)
        : all(trio),
          self(machine),
          agreement(*this, trio, {History::blank(count)},
                    {.draft = [](const States&) { return Terms{.run = 7, .digest = 1, .body = Bytes(1)}; },
                     .look_at_ranks = [&trio] { return RankHealth{.are_held_up = trio.are_held_up_}; }}) {}

    Rank rank() const override { return self; }
    const Machines& machines() const override { return all.machines_; }
    void send(Rank to, std::span<const ByteView> parts) override {
      all.members_[to]->inbox.emplace_back(self, Bytes(parts[0].begin(), parts[0].end()));
    }
    std::size_t backlog(Rank /*to*/) const override { return 0; }
    void poll(Receiver& receiver) override {
      for (const auto& [from, message] : std::exchange(inbox, {})) receiver.on_message(from, message);
    }
    void wait(Duration /*limit*/, bool /*spin*/) override {}
    void wake() override {}

    Trio& all;
    Machine self;
    std::vector<std::pair<Machine, Bytes>> inbox;
    Agreement agreement;
  };

  void recover() {
    const auto has_terms = [](const auto& member) { return member->agreement.own().terms.has_value(); };
    are_held_up_ = true;
    for (const TimePoint end = now_ + 5s; !std::ranges::all_of(members_, has_terms); run_for(1ms)) {
      if (now_ >= end) return;
    }
    for (auto& member : members_) member->agreement.set_phase(Phase::running);
    are_held_up_ = false;
    run_for(10ms);
  }

  TimePoint now() override { return now_; }
  void sleep(Duration duration) override { now_ += duration; }
  std::unique_ptr<Task> spawn(std::function<void()> /*body*/) override { return {}; }
  std::unique_ptr<Signal> make_signal() override { return {}; }
  std::uint64_t random() override { return 1; }

  Machines machines_ = Machines::in_blocks(std::vector<std::string>(count), count);
  TimePoint now_;
  bool are_held_up_ = false;
  std::array<std::unique_ptr<Member>, count> members_;
};

TEST(Reboots, TwoThatAreSecondsApartDismissNobody) {
  Trio trio;
  trio.reboot(2);
  trio.run_for(2s);
  trio.reboot(0);
  EXPECT_TRUE(trio.is_running());
  EXPECT_EQ(trio.dismissal_of(1), Dismissal::none);
}

TEST(Reboots, OneJustAfterARecoveryDismissesNobody) {
  Trio trio;
  trio.reboot(2);
  ASSERT_TRUE(trio.is_running());
  ASSERT_EQ(trio.dismissal_of(1), Dismissal::none);
  trio.reboot(0);
  EXPECT_TRUE(trio.is_running());
  EXPECT_EQ(trio.dismissal_of(1), Dismissal::none);
}

TEST(Reboots, TwoAtOnceDismissTheOneThatHasWaited) {
  Trio trio;
  trio.reboot(0, 2);
  EXPECT_EQ(trio.dismissal_of(1), Dismissal::only_witness);
}

}  // namespace
}  // namespace spikemux::launch
