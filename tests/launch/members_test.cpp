// A few members on a network that the test switches, tick by tick.
#include <gmock/gmock.h>

#include <deque>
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
  /// Only the first machine has the `timeout`.
  Members(Machine count, std::optional<Duration> evict_after, Duration timeout = Duration::max())
      : limits_{evict_after, timeout},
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

  MachineSet left_out(Machine by = 0) {
    return without(all_machines(ends_.size()), (*this)[by].own().history.latest().machines);
  }

  void run_for(Duration time) {
    for (const TimePoint end = now_ + time; now_ < end; now_ += turn_period) {
      for (const auto& each : ends_) each->agreement.turn();
    }
  }

  std::set<Machine> cut_off;
  std::set<std::pair<Machine, Machine>> cut_links;  ///< The lower end first.
  bool tells_of_new_links = false;                  ///< After a cut, as a real transport does.
  std::map<Machine, Duration> delay_to;
  std::map<Machine, unsigned> messages_to;
  Duration turn_period = tick / 5;

 private:
  struct End final : Transport {
    End(Members& members, Machine machine, const MemberState& state, const RankHealth& ranks)
        : all(members),
          self(machine),
          agreement(*this, members, state,
                    {.draft = newest_terms, .look_at_ranks = [ranks] { return ranks; }},
                    state.phase == Phase::running ? members.limits_of(machine) : Limits()) {}

    Rank rank() const override { return self; }
    const Machines& machines() const override { return all.machines_; }
    void send(Rank to, std::span<const ByteView> parts) override {
      all.messages_to[to] += all.cut_off.contains(self) ? 0 : 1;
      if (is_cut_from(to)) return void(lost_to.insert(to));
      all.ends_[to]->inbox.emplace_back(all.now_ + all.delay_to[to], self,
                                        Bytes(parts[0].begin(), parts[0].end()));
    }
    std::size_t backlog(Rank /*to*/) const override { return 0; }
    bool is_cut_from(Machine other) const {
      return all.cut_off.contains(self) || all.cut_off.contains(other) ||
             all.cut_links.contains(std::minmax(self, other));
    }
    void poll(Receiver& receiver) override {
      for (const Machine other : std::exchange(lost_to, {}))
        is_cut_from(other) || !all.tells_of_new_links ? void(lost_to.insert(other)) : receiver.on_link(other);
      for (; !inbox.empty() && std::get<TimePoint>(inbox.front()) <= all.now_; inbox.pop_front())
        receiver.on_message(std::get<Machine>(inbox.front()), std::get<Bytes>(inbox.front()));
    }
    void wait(Duration /*limit*/, bool /*spin*/) override {}
    void wake() override {}

    Members& all;
    Machine self;
    std::set<Machine> lost_to;
    std::deque<std::tuple<TimePoint, Machine, Bytes>> inbox;
    Agreement agreement;
  };

  Limits limits_of(Machine machine) const { return machine == 0 ? limits_ : Limits{limits_.evict_after}; }

  TimePoint now() override { return now_; }
  void sleep(Duration duration) override { now_ += duration; }
  std::unique_ptr<Task> spawn(std::function<void()> /*body*/) override { return {}; }
  std::unique_ptr<Signal> make_signal() override { return {}; }
  std::uint64_t random() override { return ++draws_; }

  Limits limits_;
  std::uint64_t draws_ = 0;
  Machines machines_;
  TimePoint now_;
  std::vector<std::unique_ptr<End>> ends_;
};

constexpr RankHealth simulating{.joined = 5, .started = 5};
constexpr RankHealth held_up{.joined = 5, .started = 5, .are_held_up = true};

/// The ranks of each end wait for the other in vain.
void cut_ranks(Members& members, Machine one, Machine other) {
  for (const auto& [end, far] : {std::pair(one, other), std::pair(other, one)}) {
    RankHealth ranks = held_up;
    ranks.unreachable = far;
    members.start(end, MemberState(members[end].own()), ranks);
  }
}

TEST(Agreement, NoMachineGetsMoreMessagesAmongMoreMachines) {
  const auto most_in_a_second = [](Machine count) {
    Members members(count, 20s);
    members.start_ranks(held_up);
    members.cut_off = {9};
    cut_ranks(members, 11, 12);
    members.run_for(3s);
    members.messages_to.clear();
    members.run_for(4s);
    unsigned most = 0;
    for (const auto& [machine, messages] : members.messages_to) most = std::max(most, messages);
    return most / 4;
  };
  for (const Machine count : {16, 128}) EXPECT_LE(most_in_a_second(count), 40) << count;
}

TEST(Agreement, NorDoesOneAtAStart) {
  Members members(128, {});
  members.cut_off = {9};
  members.run_for(3s);
  members.messages_to.clear();
  members.run_for(1s);
  SKIP_AS_OPEN_BUG(2700, members.messages_to[0], testing::Gt(128));
}

TEST(Agreement, ALeaderWithSlowAnswersIsCalledLessAndStillSettlesAStart) {
  Members members(32, {});
  members.delay_to[0] = 400ms;
  members.cut_off = {9};
  members.run_for(10s);
  members.messages_to.clear();
  members.run_for(10s);
  EXPECT_LE(members.messages_to[0], 10 * 32);
  EXPECT_EQ(members[20].own().missing, MachineSet{9});
  members.cut_off.clear();
  members.run_for(5s);
  for (Machine machine = 0; machine < 32; ++machine) EXPECT_TRUE(members[machine].own().terms) << machine;
}

TEST(Agreement, ASilentMachineIsCalledEverMoreRarely) {
  Members members(3, 60s);
  members.start_ranks(held_up);
  members.cut_off = {2};
  members.run_for(5s);
  members.messages_to.clear();
  members.run_for(20s);
  EXPECT_LE(members.messages_to[2], 2 * 10);
}

// One machine or another has always only just fallen silent.
TEST(Agreement, TheDeadGoBeforeTheEndOfACut) {
  Members members(9, 4s);
  members.tells_of_new_links = true;
  members.start_ranks(held_up);
  cut_ranks(members, 1, 2);
  for (Machine ticks = 0; ticks < 40 && members.left_out().empty(); ++ticks) {
    members.cut_off = {3, 4 + ticks / 5 % 5, 4 + (ticks / 5 + 1) % 5};
    members.run_for(tick);
  }
  EXPECT_EQ(members.left_out(), MachineSet{3});
}

TEST(Agreement, ACutAtAMachineWithSlowAnswersMustLastLonger) {
  Members members(6, 4s);
  members.start_ranks(held_up);
  members.delay_to[4] = 300ms;
  cut_ranks(members, 1, 4);
  members.run_for(10s);
  EXPECT_THAT(members.left_out(), testing::IsEmpty());
  members.run_for(10s);
  EXPECT_EQ(members.left_out(), MachineSet{4});
}

TEST(Agreement, TheEndOfACutGoesInTimeOnASlowNetwork) {
  for (const Machine count : {6, 12, 40}) {
    Members members(count, 10s, 15s);
    members.start_ranks({.joined = 5, .started = 5, .are_held_up = true, .miss_others = true});
    for (Machine machine = 0; machine < count; ++machine) members.delay_to[machine] = 100ms;
    members.cut_links = {{0, 1}};
    cut_ranks(members, 0, 1);
    members.run_for(46s);
    EXPECT_EQ(members.left_out(), MachineSet{1}) << count;
  }
}

TEST(Agreement, AnOverloadedMachineStaysBesideADeadOne) {
  for (const Machine count : {4, 24}) {
    Members members(count, 1s);
    members.start_ranks(held_up);
    members.delay_to[1] = 700ms;
    members.run_for(10s);
    members.cut_off = {2};
    members.run_for(10s);
    EXPECT_EQ(members.left_out(), MachineSet{2}) << count;
  }
}

// The links have no queue, but their delay makes the calls as rare as a queue does.
TEST(Agreement, ALostRackGoesInTimeOnASlowNetwork) {
  struct Rack {
    Machine of, first, size;
  };
  for (const Rack rack : {Rack{6, 3, 3}, {13, 2, 6}, {16, 8, 8}, {32, 16, 16}, {64, 8, 24}}) {
    for (const Duration delay : {50ms, 100ms, 200ms}) {
      SCOPED_TRACE(testing::Message() << rack.of << " machines, " << delay / 1ms << " ms each way");
      Members members(rack.of, 5s, 10s);
      members.start_ranks({.joined = 5, .started = 5, .are_held_up = true, .miss_others = true});
      for (Machine machine = 0; machine < rack.of; ++machine) members.delay_to[machine] = delay;
      const MachineSet lost = without(all_machines(rack.first + rack.size), all_machines(rack.first));
      members.cut_off = {lost.begin(), lost.end()};
      for (Duration waited{}; waited < 11s && members.left_out().empty(); waited += tick)
        members.run_for(tick);
      EXPECT_EQ(members.left_out(), lost);
      EXPECT_EQ(members[0].dismissal(), Dismissal::none);
    }
  }
}

// Machines 1 and 11 lose all their other neighbours, whose last news lasts long.
TEST(Agreement, ARackThatIsLostDuringAWaitOnASlowNetworkTakesNoOtherAlong) {
  Members members(13, 2s);
  members.start_ranks(held_up);
  for (Machine machine = 0; machine < 13; ++machine) members.delay_to[machine] = 100ms;
  members.run_for(8s);
  members.cut_off = {2, 3, 4, 5, 6, 7};
  members.run_for(12s);
  EXPECT_EQ(members.left_out(), (MachineSet{2, 3, 4, 5, 6, 7}));
}

TEST(Agreement, AFirstMachineWhoseLinkFlapsBarsNoEviction) {
  Members members(5, 10s);
  members.tells_of_new_links = true;
  members.start_ranks(held_up);
  for (int turn = 0; turn < 2; ++turn) {
    members.cut_off = {3};
    members.run_for(5s);
    members.cut_off = {0, 3};
    members.run_for(2s);
  }
  members.cut_off = {3};
  members.run_for(2s);
  EXPECT_EQ(members.left_out(4), MachineSet{3});
}

TEST(Agreement, MachinesThatComeAndGoDoNotPutTheTimeoutOffForEver) {
  Members members(7, 5s, 10s);
  members.tells_of_new_links = true;
  members.start_ranks({.joined = 5, .started = 5, .are_held_up = true, .miss_others = true});
  for (Machine turn = 0; turn < 20 && members[0].dismissal() == Dismissal::none; ++turn) {
    members.cut_off = {1 + turn % 6, 1 + (turn + 1) % 6};
    members.run_for(2s);
  }
  EXPECT_THAT(members.left_out(), testing::IsEmpty());
  EXPECT_EQ(members[0].dismissal(), Dismissal::no_answer);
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

TEST(Agreement, AStopReachesAllWhileTheirRanksBuild) {
  Members members(20, {});
  members.start_ranks({.joined = 5});
  members[7].request_stop(Stop::urgent);
  members.run_for(1500ms);
  for (Machine machine = 0; machine < 20; ++machine)
    EXPECT_EQ(members[machine].own().stop, Stop::urgent) << machine;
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
