// A few members on a network that the test switches, tick by tick.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "launch/agreement/agreement.hpp"
#include "support/known_bugs.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

Terms newest_terms(const States& states) {
  std::uint64_t revision = 0;
  for (const auto& [machine, state] : states) revision = std::max(revision, state->revision);
  return {.run = 7, .digest = 1 + revision, .body = Bytes(1), .revision = revision};
}

class Members final : Scheduler {
 public:
  Members(Machine count, std::optional<Duration> evict_after)
      : evict_after_(evict_after),
        machines_(Machines::in_blocks(std::vector<std::string>(count), count)),
        ends_(count) {
    for (Machine machine = 0; machine < count; ++machine) start(machine, {History::blank(count)});
  }

  /// In place of the machine's last process.
  void start(Machine machine, const MemberState& state, const RankHealth& ranks = {}) {
    ends_[machine] = std::make_unique<End>(*this, machine, state, ranks);
  }

  /// Once all have the terms.
  void start_ranks(const RankHealth& ranks) {
    run_for(1s);
    for (Machine machine = 0; machine < ends_.size(); ++machine) {
      MemberState state = (*this)[machine].own();
      state.phase = Phase::running;
      start(machine, state, ranks);
    }
  }

  Agreement& operator[](Machine machine) { return ends_[machine]->agreement; }

  void run_for(Duration time) {
    for (const TimePoint end = now_ + time; now_ < end; now_ += turn_period) {
      for (const auto& each : ends_) each->agreement.turn();
    }
  }

  std::set<Machine> cut_off;
  std::set<Machine> loses_large_packets;
  Duration turn_period = tick / 5;

 private:
  struct End final : Transport {
    End(Members& members, Machine machine, const MemberState& state, const RankHealth& ranks)
        : all(members),
          self(machine),
          agreement(*this, members, state,
                    {.draft = newest_terms, .look_at_ranks = [ranks] { return ranks; }},
                    {state.phase == Phase::running ? members.evict_after_ : std::nullopt}) {}

    Rank rank() const override { return self; }
    const Machines& machines() const override { return all.machines_; }
    void send(Rank to, std::span<const ByteView> parts) override {
      if (all.cut_off.contains(self) || all.cut_off.contains(to)) return;
      const bool is_narrow = all.loses_large_packets.contains(self) || all.loses_large_packets.contains(to);
      if (is_narrow && parts[0].size() > 1400) return;
      all.ends_[to]->inbox.emplace_back(self, Bytes(parts[0].begin(), parts[0].end()));
    }
    std::size_t backlog(Rank /*to*/) const override { return 0; }
    void poll(Receiver& receiver) override {
      for (const auto& [from, message] : std::exchange(inbox, {})) receiver.on_message(from, message);
    }
    void wait(Duration /*limit*/, bool /*spin*/) override {}
    void wake() override {}

    Members& all;
    Machine self;
    std::vector<std::pair<Machine, Bytes>> inbox;
    Agreement agreement;
  };

  TimePoint now() override { return now_; }
  void sleep(Duration duration) override { now_ += duration; }
  std::unique_ptr<Task> spawn(std::function<void()> /*body*/) override { return {}; }
  std::unique_ptr<Signal> make_signal() override { return {}; }
  std::uint64_t random() override { return ++draws_; }

  std::optional<Duration> evict_after_;
  std::uint64_t draws_ = 0;
  Machines machines_;
  TimePoint now_;
  std::vector<std::unique_ptr<End>> ends_;
};

constexpr RankHealth simulating{.joined = 5, .started = 5};
constexpr RankHealth held_up{.joined = 5, .started = 5, .are_held_up = true};

TEST(Agreement, AMachineThatLosesLargePacketsGoesAndItsPartnerStays) {
  Members members(6, 3s);
  members.start_ranks(held_up);
  members.loses_large_packets = {1};
  for (const auto& [end, far] : {std::pair<Machine, Machine>{1, 4}, {4, 1}}) {  // Only copies are large.
    RankHealth ranks = held_up;
    ranks.unreachable = far;
    members.start(end, MemberState(members[end].own()), ranks);
  }
  members.run_for(6s);
  const MachineSet evicted = without(all_machines(6), members[0].own().history.latest().machines);
  SKIP_AS_OPEN_BUG(1200, evicted, testing::Contains(4));
}

TEST(Agreement, TheEndOfAnOutageEvictsNobody) {
  Members members(5, 3s);
  members.start_ranks(held_up);
  members.cut_off = {0, 1, 2, 3, 4};
  members.run_for(6s);
  members.cut_off = {3, 4};
  members.run_for(2s);
  members.cut_off = {4};
  EXPECT_EQ(members[0].own().history.latest().machines.size(), 5);
  members.run_for(2s);
  EXPECT_EQ(members[0].own().history.latest().machines, (MachineSet{0, 1, 2, 3}));
}

// Its successor, on another machine, may have helped to evict machine 2.
TEST(Agreement, ASleeperThatHasMissedAnEpochLeaves) {
  for (const Epoch joined : {5, 6}) {
    Members members(3, 3s);
    members.start_ranks({.joined = joined, .started = 5, .are_held_up = true});
    members.start(2, members[2].own(), {.joined = 6, .started = 6, .are_held_up = true});
    members.cut_off = {0};
    members.run_for(10s);
    EXPECT_EQ(members[1].dismissal(), joined == 5 ? Dismissal::outdated : Dismissal::none);
    EXPECT_EQ(members[2].own().history.latest().machines.size(), joined == 5 ? 3 : 2);
  }
}

// They would not know the witness, so the other side might choose another.
TEST(Agreement, RanksThatHaveNotLoadedTheirStateEvictNobody) {
  Members members(3, 3s);
  members.start_ranks({.joined = 5, .are_held_up = true});
  members.cut_off = {0};
  members.run_for(10s);
  EXPECT_EQ(members[1].own().history.latest().machines.size(), 3);
}

TEST(Agreement, AMachineIsGivenAllItsTime) {
  for (Duration phase = 0s; phase < 2 * tick; phase += tick / 5) {
    Members members(3, 3s);
    members.start_ranks(held_up);
    members.run_for(5s + phase);
    members.cut_off = {2};
    members.run_for(3s);
    members.cut_off.clear();  // it has yet to be called
    members.run_for(1s);
    EXPECT_EQ(members[0].own().history.latest().machines.size(), 3);
  }
}

TEST(Agreement, AFirstMachineWhoseRanksHangWakesTheOthers) {
  Members members(3, 3s);
  members.start_ranks(simulating);
  members.run_for(5s);
  members.start(0, members[0].own(), {.joined = 5, .started = 5, .are_working = false});
  members.run_for(5s);
  EXPECT_EQ(members[1].own().history.latest().machines, (MachineSet{1, 2}));
}

TEST(Agreement, LateTurnsDoNotAddUpInALongWait) {
  Members members(3, 1200s);
  members.turn_period = 63ms;
  members.start_ranks(held_up);
  members.cut_off = {2};
  members.run_for(1200s);
  EXPECT_EQ(members[0].own().history.latest().machines.size(), 3);
  members.run_for(2s);
  EXPECT_EQ(members[0].own().history.latest().machines.size(), 2);
}

TEST(Agreement, AMemberWhoseLastWordWasLostIsAskedAgain) {
  Members members(3, {});
  members.run_for(1s);
  members.cut_off = {2};
  for (Machine machine = 0; machine < 3; ++machine) members[machine].set_phase(Phase::ready);
  members.run_for(2s);
  for (Machine machine = 0; machine < 3; ++machine) EXPECT_FALSE(members[machine].may_start());
  EXPECT_EQ(members[1].silent_at_start(), MachineSet{2});
  members.cut_off.clear();
  members.run_for(1s);
  ASSERT_TRUE(members[0].may_start());
  members.cut_off = {2};
  members[0].set_phase(Phase::running);
  members.cut_off.clear();
  members.run_for(1s);
  EXPECT_TRUE(members[1].may_start() && members[2].may_start());
}

// Some machines sleep through a later command, and wake at any time of the next one's start. Whoever leaves
// is resumed.
TEST(Agreement, NoSleeperImposesTheTermsOfAnEarlierCommand) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 chance(seed);
    const Machine count = 2 + chance() % 5;
    Members members(count, {});
    const auto disk_of = [&](Machine machine) {
      const MemberState& own = members[machine].own();
      return MemberState{.history = History::blank(count),
                         .run = own.run,
                         .revision = own.terms ? own.terms->revision : own.revision};
    };
    members.run_for(2s);
    for (std::uint64_t revision = 1; revision <= 3; ++revision) {
      const Machine informed = chance() % count;
      for (Machine machine = 0; machine < count; ++machine) {
        members[machine].set_phase(Phase::running);
        members.cut_off.insert(machine);
        MemberState disk =
            chance() % 4 == 0 && machine != informed ? MemberState{History::blank(count)} : disk_of(machine);
        if (machine == informed) disk.revision = revision;
        if (machine == informed || chance() % 2 == 0) members.start(machine, disk);
      }
      for (int turn = 0; turn < 100; ++turn) {
        members.cut_off.erase(turn < 20 ? chance() % count : turn % count);
        members.run_for(tick);
        for (Machine machine = 0; machine < count; ++machine) {
          if (members[machine].dismissal() != Dismissal::none) members.start(machine, disk_of(machine));
        }
      }
      for (Machine machine = 0; machine < count; ++machine)
        ASSERT_EQ(members[machine].own().terms.value_or(Terms()).revision, revision) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace spikemux::launch
