// A few members on a network that the test switches, tick by tick.
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "launch/agreement/agreement.hpp"
#include "launch/folder.hpp"
#include "launch/folder/history_file.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

class Members final : Scheduler {
 public:
  Members(Machine count, std::optional<Duration> evict_after)
      : machines_(Machines::in_blocks(std::vector<std::string>(count), count)) {
    for (Machine machine = 0; machine < count; ++machine) ends_.emplace_back(*this, machine, evict_after);
  }

  Agreement& operator[](Machine machine) { return ends_[machine].agreement; }

  void run_for(Duration time) {
    for (const TimePoint end = now_ + time; now_ < end; now_ += Agreement::tick / 5) {
      for (End& each : ends_) each.agreement.turn();
    }
  }

  std::set<Machine> cut_off;

 private:
  struct End final : Transport {
    End(Members& members, Machine machine, std::optional<Duration> evict_after)
        : all(members),
          self(machine),
          agreement(*this, members,
                    {.history = History::blank(all.machines_.count()), .evict_after = evict_after},
                    {[](const MemberState&) {},
                     [](const auto&) {
                       return Terms{7, 1, Bytes(1)};
                     }}) {}

    Rank rank() const override { return self; }
    const Machines& machines() const override { return all.machines_; }
    void send(Rank to, std::span<const ByteView> parts) override {
      if (all.cut_off.contains(self) || all.cut_off.contains(to)) return;
      all.ends_[to].inbox.emplace_back(self, Bytes(parts[0].begin(), parts[0].end()));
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

  Machines machines_;
  TimePoint now_;
  std::deque<End> ends_;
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
    EXPECT_EQ(members[0].own().history.latest().machines.size(), 3);
  }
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

TEST(HistoryFile, AMachineOfTheReleaseWithoutGenerationsVotes) {
  const TestFolder folder;
  const HostOptions own{"a,b,c", 1, "secret"};
  EXPECT_FALSE(first_history(folder.path(), own, 7, 3).votes);
  replace_file(folder.path() / "machine-1.json", R"({"format": 1, "hosts": "a,b,c", "host_index": 1})");
  EXPECT_TRUE(first_history(folder.path(), own, 7, 3).votes);
  EXPECT_FALSE(first_history(folder.path(), {"a,b,d", 1, "secret"}, 7, 3).votes);
  EarlierFiles earlier;
  remember_host_options(folder.path(), own, {}, earlier);
  EXPECT_FALSE(first_history(folder.path(), own, 7, 3).votes);
}

}  // namespace
}  // namespace spikemux::launch
