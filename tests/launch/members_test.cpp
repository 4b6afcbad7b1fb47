// A few members on a network that the test switches, tick by tick.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "launch/agreement/agreement.hpp"
#include "launch/folder.hpp"
#include "launch/folder/checked_json.hpp"
#include "launch/folder/history_file.hpp"
#include "launch/folder/manifest.hpp"
#include "launch/status/status_file.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "launch/system/sleep_watch.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

Terms newest_terms(const std::map<Machine, const MemberState*>& states) {
  std::uint64_t revision = 0;
  for (const auto& [machine, state] : states) revision = std::max(revision, state->revision);
  return {.run = 7, .digest = 1 + revision, .body = Bytes(1), .revision = revision};
}

class Members final : Scheduler {
 public:
  Members(Machine count, std::optional<Duration> evict_after, Duration timeout = Duration::max())
      : timeout_(timeout), machines_(Machines::in_blocks(std::vector<std::string>(count), count)) {
    for (Machine machine = 0; machine < count; ++machine) {
      ends_.emplace_back();
      start(machine, {.history = History::blank(count), .evict_after = evict_after});
    }
  }

  /// In place of the machine's last process.
  void start(Machine machine, MemberState state) {
    ends_[machine] = std::make_unique<End>(*this, machine, std::move(state));
  }

  Agreement& operator[](Machine machine) { return ends_[machine]->agreement; }

  void run_for(Duration time) {
    for (const TimePoint end = now_ + time; now_ < end; now_ += turn_period) {
      for (const auto& each : ends_) each->agreement.turn();
    }
  }

  std::set<Machine> cut_off;
  Duration turn_period = Agreement::tick / 5;

 private:
  struct End final : Transport {
    End(Members& members, Machine machine, MemberState state)
        : all(members),
          self(machine),
          agreement(
              *this, members, std::move(state),
              {.store = [](const MemberState&) {}, .draft = newest_terms, .timeout = members.timeout_}) {}

    Rank rank() const override { return self; }
    const Machines& machines() const override { return all.machines_; }
    void send(Rank to, std::span<const ByteView> parts) override {
      if (all.cut_off.contains(self) || all.cut_off.contains(to)) return;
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
  std::uint64_t random() override { return 0; }

  Duration timeout_;
  Machines machines_;
  TimePoint now_;
  std::vector<std::unique_ptr<End>> ends_;
};

TEST(Agreement, TheEndOfAnOutageEvictsNobody) {
  Members members(5, 3s);
  members.run_for(1s);
  for (Machine machine = 0; machine < 5; ++machine) {
    members[machine].set_phase(Phase::running);
    members[machine].report({.have_joined = true, .are_held_up = true});
    members.cut_off.insert(machine);
  }
  members.run_for(6s);
  members.cut_off = {3, 4};
  members.run_for(2s);
  members.cut_off = {4};
  EXPECT_EQ(members[0].own().history.latest().machines.size(), 5);
  members.run_for(2s);
  EXPECT_EQ(members[0].own().history.latest().machines, (MachineSet{0, 1, 2, 3}));
}

// While the message lay unread, a successor may have worked with the sender, and the sender's disk been lost.
TEST(Agreement, NoDiskVouchesThroughAMessageFromBeforeTheNewcomerCame) {
  Members members(3, {});
  members.run_for(1s);
  for (Machine machine = 0; machine < 3; ++machine) {
    members[machine].set_phase(Phase::running);
    members[machine].report({.have_joined = true, .epoch = 5});
  }
  members.run_for(1s);
  members[2].call(0);
  members.cut_off = {2};
  members.start(1, {.history = History::blank(3)});
  members.run_for(3s);
  EXPECT_FALSE(members[1].own().terms);
  EXPECT_EQ(members[0].dismissal(), Dismissal::none) << "the third machine may yet vouch";
  members.cut_off = {};
  members.run_for(1s);
  EXPECT_TRUE(members[1].own().terms);
}

// The two that are left vouch for each other, but the lost disk's machines may have gone on without both.
TEST(Agreement, ALostDiskJoinsNoGenerationWhoseMajorityItMayHaveHeld) {
  for (const MachineSet& lost : {MachineSet{0, 2}, MachineSet{0, 2, 4}}) {
    Members members(6, 3s);
    members.cut_off = {5};
    const History history{.ran = {1, {0, 1, 2, 3, 4}}, .votes = true, .epoch = 5};
    for (const Machine machine : history.ran.machines)
      members.start(machine, {.history = history, .run = 7, .evict_after = 3s});
    members.run_for(10s);
    for (const Machine machine : history.ran.machines) {
      ASSERT_TRUE(members[machine].own().terms);
      members[machine].set_phase(Phase::running);
      members[machine].report({.have_joined = true, .are_held_up = true, .epoch = 6});
    }
    for (const Machine machine : lost) members.start(machine, {.history = History::blank(6)});
    members.run_for(10s);
    for (const Machine machine : lost) EXPECT_EQ(members[machine].own().terms.has_value(), lost.size() == 2);
  }
}

TEST(Agreement, TheEndOfAnOutageAtTheStartEvictsNobody) {
  Members members(5, 3s);
  History history = History::blank(5);
  history.votes = true;
  for (Machine machine = 0; machine < 5; ++machine) {
    members.start(machine, {.history = history, .run = 7, .evict_after = 3s});
    members.cut_off.insert(machine);
  }
  members.run_for(6s);
  members.cut_off = {3, 4};
  members.run_for(2s);
  members.cut_off = {4};
  EXPECT_FALSE(members[0].own().terms);
  members.run_for(2s);
  EXPECT_EQ(members[0].own().history.latest().machines, (MachineSet{0, 1, 2, 3}));
}

// Its successor, on another machine, may have helped to evict machine 2.
TEST(Agreement, AMachineThatHasMissedAnEpochMakesNoBareMajority) {
  for (const Epoch missed : {0, 1}) {
    Members members(3, 3s);
    members.cut_off = {0};
    for (const Machine machine : {1, 2}) {
      const History history{.ran = History::blank(3).ran, .votes = true, .epoch = 5 + missed * (machine - 1)};
      members.start(machine, {.history = history, .run = 7, .evict_after = 3s});
    }
    members.run_for(10s);
    EXPECT_EQ(members[2].own().terms.has_value(), missed == 0);
  }
}

// It may have gone on under another list. If it knows a later generation, it has been taken back.
TEST(Agreement, AnEvictedMachinesLaterEpochCostsNoVoteAtAStart) {
  for (const bool was_taken_back : {false, true}) {
    Members members(4, 3s);
    members.cut_off = {0};
    for (const Machine machine : {1, 2})
      members.start(
          machine,
          {.history = {.ran = {1, {0, 1, 2}}, .votes = true, .epoch = 5}, .run = 7, .evict_after = 3s});
    History history = History::blank(4);
    history.ran.number = was_taken_back ? 2 : 0;
    history.epoch = 6;
    members.start(3, {.history = history, .run = 7, .evict_after = 3s});
    members.run_for(10s);
    EXPECT_EQ(members[1].own().history.is_in_doubt, was_taken_back);
    EXPECT_EQ(members[1].own().terms.has_value(), !was_taken_back);
  }
}

TEST(Agreement, ASleeperThatHasMissedAnEpochMakesNoBareMajority) {
  for (const Epoch joined : {5, 6}) {
    Members members(3, 3s);
    members.run_for(1s);
    const Agreement::RankHealth ranks{
        .have_joined = true, .are_held_up = true, .epoch = 5, .joined_epoch = joined};
    members[1].set_phase(Phase::running);
    members[1].report(ranks);
    members.cut_off = {0};
    const History history{.ran = members[1].own().history.ran, .votes = true, .epoch = 6};
    members.start(2, {.history = history, .run = 7, .evict_after = 3s});
    for (int turn = 0; turn < 200; ++turn) {
      members.run_for(members.turn_period);
      if (members[1].own().history.entered.empty()) members[1].report(ranks);
    }
    EXPECT_EQ(members[1].own().history.latest().machines.size(), joined == 5 ? 3 : 2);
  }
}

// It comes to doubt itself only after the leader has counted it.
TEST(Agreement, AnEvictedMachineIsTakenBackWithoutEvictAfter) {
  Members members(3, {});
  for (const Machine machine : {0, 1}) {
    const History history{.ran = {1, {0, 1}, {0, 1}}, .votes = true, .epoch = 6};
    members.start(machine, {.history = history, .run = 7});
  }
  members.cut_off = {2};
  members.run_for(1s);
  members.start(2, {.history = {.ran = History::blank(3).ran, .votes = true, .epoch = 5}, .run = 7});
  members.cut_off.clear();
  members[2].call(0);
  members.run_for(5s);
  EXPECT_TRUE(members[2].own().terms);
}

TEST(Agreement, AMachineIsGivenAllItsTime) {
  for (Duration phase = 0s; phase < 2 * Agreement::tick; phase += Agreement::tick / 5) {
    Members members(3, 3s);
    members.run_for(1s);
    for (Machine machine = 0; machine < 3; ++machine) {
      members[machine].set_phase(Phase::running);
      members[machine].report({.have_joined = true, .are_held_up = true});
    }
    members.run_for(5s + phase);
    members.cut_off = {2};
    members.run_for(3s);
    members.cut_off.clear();  // it has yet to be called
    members.run_for(1s);
    EXPECT_EQ(members[0].own().history.latest().machines.size(), 3);
  }
}

TEST(Agreement, ALeaderThatIsLostTakesNoCountAlong) {
  for (const bool is_reachable : {false, true}) {
    Members members(5, 20s, 30s);
    members.run_for(1s);
    for (Machine machine = 0; machine < 5; ++machine) {
      members[machine].set_phase(Phase::running);
      members[machine].report({.have_joined = true, .are_held_up = true});
    }
    members.cut_off = {2};
    members.run_for(19s);
    members.cut_off = is_reachable ? std::set<Machine>{0} : std::set<Machine>{0, 2};
    members.run_for(9s);
    EXPECT_EQ(members[1].own().history.latest().machines,
              (is_reachable ? MachineSet{0, 1, 2, 3, 4} : MachineSet{0, 1, 3, 4}));
  }
}

TEST(Agreement, ALeaderThatComesBackGoesByItsFollowersCount) {
  for (const bool is_restarted : {false, true}) {
    Members members(3, 20s, 25s);
    members.run_for(1s);
    const Agreement::RankHealth ranks{.have_joined = true, .are_held_up = true};
    for (Machine machine = 0; machine < 3; ++machine) {
      members[machine].set_phase(Phase::running);
      members[machine].report(ranks);
    }
    members.cut_off = {2};
    members.run_for(17s);
    members.cut_off = {0, 2};
    members.run_for(is_restarted ? 0s : 2s);
    if (is_restarted) members.start(0, members[0].own());
    members[0].report(ranks);
    members.cut_off = {2};
    members.run_for(is_restarted ? 2s : 0s);
    EXPECT_EQ(members[1].own().history.latest().machines.size(), 3);
    members.run_for(4s);
    EXPECT_EQ(members[1].own().history.latest().machines, (MachineSet{0, 1}));
  }
}

// At the run's end, they do not count as held up for a minute.
TEST(Agreement, AFirstMachineWhoseRanksHangWakesTheOthers) {
  Members members(3, 3s);
  members.run_for(1s);
  for (Machine machine = 0; machine < 3; ++machine) {
    members[machine].set_phase(Phase::running);
    members[machine].report({.have_joined = true});
  }
  members.run_for(5s);
  members[0].report({.have_joined = true, .are_working = false});
  members.run_for(5s);
  EXPECT_EQ(members[1].own().history.latest().machines, (MachineSet{1, 2}));
}

TEST(Agreement, LateTurnsDoNotAddUpInALongWait) {
  Members members(3, 1200s);
  members.turn_period = 63ms;
  members.run_for(1s);
  for (Machine machine = 0; machine < 3; ++machine) {
    members[machine].set_phase(Phase::running);
    members[machine].report({.have_joined = true, .are_held_up = true});
  }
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
      return MemberState{
          .history = own.history, .run = own.run, .revision = own.terms ? own.terms->revision : own.revision};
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
        members.run_for(Agreement::tick);
        for (Machine machine = 0; machine < count; ++machine) {
          if (members[machine].dismissal() != Dismissal::none) members.start(machine, disk_of(machine));
        }
      }
      for (Machine machine = 0; machine < count; ++machine)
        ASSERT_EQ(members[machine].own().terms.value_or(Terms()).revision, revision) << "seed " << seed;
    }
  }
}

TEST(HistoryFile, AMachineOfTheReleaseWithoutGenerationsVotes) {
  const TestFolder folder;
  const HostOptions own{"a,b,c", 1, "secret"};
  EXPECT_FALSE(first_history(folder.path(), own, 7, 3).votes);
  replace_file(folder.path() / "machine-1.json", R"({"format": 1, "hosts": "a,b,c", "host_index": 1})");
  EXPECT_TRUE(first_history(folder.path(), own, 7, 3).votes);
  EXPECT_FALSE(first_history(folder.path(), {"a,b,d", 1, "secret"}, 7, 3).votes);
  EXPECT_TRUE(first_history(folder.path(), own, 7, 3).is_in_doubt);
  std::filesystem::create_directories(
      folder.path() / "checkpoints" /
      ("step0000000200-parts2-epoch" + std::to_string(calendar_time().count())));
  EXPECT_FALSE(first_history(folder.path(), own, 7, 3).is_in_doubt) << "it has run since the boot";
  EarlierFiles earlier;
  remember_host_options(folder.path(), own, {}, earlier);
  EXPECT_FALSE(first_history(folder.path(), own, 7, 3).votes);
}

TEST(HistoryFile, OneOfAReleaseWithoutNotesVotesInFullIfItHasRunSinceTheBoot) {
  const TestFolder folder;
  const HostOptions own{"a,b,c", 1, "secret"};
  const std::uint64_t run = random_id();
  const Json earlier = {{"format", 2},
                        {"run", hex(run)},
                        {"list", hex(checksum(text_bytes(own.hosts)))},
                        {"ran", {{"number", 0}, {"hosts", {0, 1, 2}}, {"voters", Json::array()}}},
                        {"entered", Json::array()},
                        {"votes", true}};
  const auto after_running_at = [&](Duration time) {
    replace_file(folder.path() / "generation-1.json", checked_text(earlier));
    std::filesystem::remove_all(folder.path() / "checkpoints");
    std::filesystem::create_directories(folder.path() / "checkpoints" /
                                        ("step0000000200-parts3-epoch" + std::to_string(time.count())));
    return first_history(folder.path(), own, run, 3);
  };
  EXPECT_TRUE(after_running_at(calendar_time() - time_since_boot() - 1min).is_in_doubt);
  EXPECT_TRUE(after_running_at(calendar_time() + 1h).is_in_doubt) << "another machine's calendar";
  History history = after_running_at(calendar_time());
  EXPECT_TRUE(history.votes && !history.is_in_doubt);
  history.entered.push_back({1, {0, 1}, {0, 1}});
  write_history(folder.path(), own, run, history);
  EXPECT_FALSE(after_running_at(calendar_time()).votes) << "it was put back after this release had voted";
}

}  // namespace
}  // namespace spikemux::launch
