// Which checkpoints are brief, by what they cost.
#include "checkpoint/saving/form_choice.hpp"

#include <map>

#include "checkpoint/saving/fresh_choice.hpp"
#include "checkpoint/toy_run.hpp"
#include "support/known_bugs.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;
using checkpoint::FormChoice;
using enum FormChoice::Form;

/// Only its size is asked.
struct SizedHost final : Replayer {
  std::uint64_t replayable_bytes() const override { return bytes; }
  std::span<const Spike> fired() const override { return {}; }
  void save_brief(ItemWriter& /*items*/) override { FAIL(); }
  void replay(const Past& /*past*/) override { FAIL(); }
  void load_brief(Step /*step*/, ItemReader& /*items*/) override { FAIL(); }
  void make_whole(ItemReader& /*brief*/, ItemWriter& /*whole*/) override { FAIL(); }

  bool has_slices() const override { return is_sliced; }
  bool takes_shortcuts() const override { return has_shortcuts; }
  std::vector<std::uint64_t> slice_bytes() override { return shares; }

  std::uint64_t bytes = 0;
  bool is_sliced = false;
  bool has_shortcuts = false;
  std::vector<std::uint64_t> shares;
};

/// One process, which takes itself for one of two sites.
class Forms : public testing::Test {
 protected:
  Forms() {
    communicator.join();
    policy.longest_wait_for_slices = Duration::max();  // Each link has arrived with its checkpoint.
  }

  void begin(std::uint64_t megabytes) {
    host.bytes = megabytes * 1'000'000;
    choice.emplace(context, policy, host, checkpoint::StartingPoint{.step = step});
  }

  FormChoice::Form after(Duration time, bool ends_run = false) {
    choice->on_simulated(time);
    const FormChoice::Form form = choice->choose(step += time / 1s, log, ends_run, 0);
    if (choice->chosen_bytes() > 0) log = checkpoint::SpikeLog(context.placement, 0, step);
    return form;
  }

  /// A step takes a second.
  double mean_age_s() const {
    const checkpoint::Chain& chain = choice->chain();
    double sum = 0;
    for (std::size_t nth = 0; nth < chain.links.size(); ++nth) {
      const Past stage = chain.stage(nth, step);
      sum += std::popcount(stage.needed) * (stage.step - stage.base_step);
    }
    return sum / slice_count;
  }

  /// In the links of the two kept checkpoints. Call it once before each checkpoint.
  int kept_slices() {
    std::map<Step, int> kept;
    const checkpoint::SliceSizes sizes(host.shares);
    for (const checkpoint::Chain& chain : {std::exchange(older, choice->chain()), choice->chain()}) {
      for (const auto& [id, slices] : chain.links)
        kept[id.step] = id.step > 0 ? static_cast<int>(sizes.width_of(slices)) : 0;
    }
    int count = 0;
    for (const auto& [link, slices] : kept) count += slices;
    return count;
  }

  LocalNetwork network{make_machines(1)};
  std::unique_ptr<Transport> transport = network.attach(0);
  SkippingScheduler scheduler;
  Communicator communicator{*transport, scheduler, {}};
  WatchedDisk disk{[](std::string_view, const Path&) {}};
  checkpoint::Context context{communicator,       disk, "unused", Placement::round_robin(1, 1), 1, 0,
                              make_machines(2, 2)};
  CheckpointPolicy policy;
  SizedHost host;
  checkpoint::SpikeLog log{context.placement, 0, 0};
  std::optional<FormChoice> choice;
  checkpoint::Chain older;
  Step step = 0;
};

TEST_F(Forms, AreWholeWhileThatIsCheap) {
  begin(10);
  EXPECT_FALSE(checkpoint::needs_log(context, policy, &host));
  begin(100);
  EXPECT_TRUE(checkpoint::needs_log(context, policy, &host));
  EXPECT_EQ(after(9s), whole);
  choice->on_saved(2s);
  EXPECT_EQ(after(9s), whole);
  choice->on_saved(2s);
  EXPECT_EQ(after(9s), brief);
}

TEST_F(Forms, WithoutSlicesAreWholeInTimeWhateverThatCosts) {
  begin(9000);
  for (int turn = 0; turn < 3; ++turn) {
    EXPECT_EQ(after(71s), brief);
    EXPECT_EQ(after(9s), whole);
    choice->on_saved(30s);
  }
}

TEST_F(Forms, KeepTheReplayAndTheRoomBoundedForADearDayAndACheapOne) {
  host.is_sliced = true;
  begin(8700);
  for (std::uint64_t turn = 0; step < 2 * 86'400; ++turn) {
    ASSERT_EQ(after(std::chrono::seconds(turn < 100 ? 9 : 1 + mix(turn) % 18)), brief);
    const bool is_dear = step < 86'400;
    choice->on_saved(is_dear ? 3s : 50ms * std::popcount(choice->chosen_slices()));
    const checkpoint::Chain& chain = choice->chain();
    int stored = 0;
    for (const checkpoint::Link& link : chain.links)
      stored += link.id.step > 0 ? std::popcount(link.slices) : 0;
    ASSERT_LE(stored, slice_count + 12);
    ASSERT_LE(chain.links.size(), 16U);
    ASSERT_LE(choice->chosen_bytes(), host.bytes / 5);
    ASSERT_LE(mean_age_s(), 90);
  }
}

TEST_F(Forms, SendSlicesAsRarelyAsALostDiskAndTheUserAllow) {
  host.is_sliced = true;
  struct Case {
    Duration longest_recovery;
    bool may_evict;
    Duration replay;
  };
  // It takes 128 s to send all slices, and so twice that to fill a new disk.
  for (const auto& [longest_recovery, may_evict, replay] :
       {Case{120s, false, 256s}, Case{120s, true, 80s}, Case{600s, true, 440s}}) {
    policy.longest_recovery = longest_recovery;
    policy.may_evict = may_evict;
    log = checkpoint::SpikeLog(context.placement, 0, step = 0);
    begin(8700);
    while (step < 5000) {
      after(9s);
      choice->on_saved(3s);
      choice->on_link_stored(2s * std::popcount(choice->chosen_slices()));
      ASSERT_LE(checkpoint::mean_age(choice->chain(), checkpoint::SliceSizes({}), step, true), 41);
    }
    EXPECT_NEAR(choice->expected_replay() / 1.0s, replay / 1.0s, replay / 6.0s);
  }
}

TEST_F(Forms, SendRarelyInAnEvictingRunIfOthersShareTheReplayAndKeepTheirFreshSlices) {
  host.is_sliced = true;
  policy.may_evict = true;
  struct Case {
    Machine disks;
    bool has_shortcuts;
    double room;  // in times the weights
    Duration replay;
    Duration with_fresh;
  };
  for (const auto& [disks, has_shortcuts, room, replay, with_fresh] :
       {Case{8, true, 9, 256s, 41s}, Case{4, true, 9, 135s, 41s}, Case{8, false, 9, 80s, 41s},
        Case{8, true, 3.8, 80s, 50s}, Case{8, true, 3.55, 80s, 65s}}) {
    const checkpoint::Context many{
        communicator, disk, "unused", context.placement, 1, 0, make_machines(disks, disks)};
    host.has_shortcuts = has_shortcuts;
    host.bytes = 8'700'000'000;
    log = checkpoint::SpikeLog(context.placement, 0, step = 0);
    choice.emplace(many, policy, host, checkpoint::StartingPoint());
    while (step < 5000) {
      double fresh = 0;
      for (const checkpoint::Link& link : choice->chain().fresh) fresh += std::popcount(link.slices);
      const double free = room - (2 * kept_slices() + fresh) / slice_count;
      ASSERT_GT(free, 0.8) << "an eviction needs that";
      disk.room = static_cast<std::uint64_t>(8.7e9 * free);
      after(9s);
      choice->on_saved(3s);
      choice->on_link_stored(2s * std::popcount(choice->chosen_slices()));
    }
    EXPECT_NEAR(choice->expected_replay() / 1.0s, replay / 1.0s, replay / 6.0s) << disks << " " << room;
    EXPECT_LE(checkpoint::mean_age(choice->chain(), checkpoint::SliceSizes({}), step, true), with_fresh / 1s)
        << room;
    disk.room = 0;
    for (int save = 0; save < 3; ++save) after(9s);
    EXPECT_TRUE(choice->chain().fresh.empty());
    choice.reset();
  }
}

TEST_F(Forms, TakeNoMoreSlicesThanWaitInMemoryUnlessAnEarlySaveIsNotEnough) {
  host.is_sliced = true;
  begin(6400);
  for (int save = 0; save < 200; ++save) {
    const bool is_early = choice->is_behind();
    after(is_early ? 9s : 12s);
    choice->on_saved(3s);
    choice->on_link_stored(2s * std::popcount(choice->chosen_slices()));
    if (is_early || std::popcount(choice->chosen_slices()) > 6) continue;
    ASSERT_LE(std::popcount(choice->chosen_slices()) + std::popcount(choice->fresh_slices()), 10) << save;
  }
  EXPECT_LT(checkpoint::mean_age(choice->chain(), checkpoint::SliceSizes({}), step, true), 48);
  after(60s);
  EXPECT_TRUE(choice->is_behind());
}

TEST_F(Forms, GiveFreshSlicesOnlyTheRoomThatTheSameSaveLeaves) {
  constexpr std::uint64_t slice = 1000;  // bytes without its copy, and the unit of room here
  host.is_sliced = true;
  host.bytes = slice_count * slice;
  for (const auto& [keep_period, logged] : {std::pair(0, 0), std::pair(3000, 0), std::pair(0, 3)}) {
    policy.keep_period = keep_period;
    int saves_with_fresh = 0;
    for (int room = 170; room < 380; room += 3) {
      log = checkpoint::SpikeLog(context.placement, 0, step = 0);
      choice.emplace(context, policy, host, checkpoint::StartingPoint());
      while (step < 2000) {
        int free = room - 2 * kept_slices();
        for (const checkpoint::Link& link : choice->chain().fresh) free -= std::popcount(link.slices);
        disk.room = slice * free;
        log.add(std::vector<Spike>(logged * slice, {step + 1, 0}));
        after(25s);
        choice->on_saved(3s);
        const int sent = 2 * (std::popcount(choice->chosen_slices()) + logged);
        if (choice->chosen_slices() != 0) {
          ASSERT_LE(sent, free) << room << " at step " << step << ", " << logged;
        }
        if (choice->fresh_slices() == 0) continue;
        ++saves_with_fresh;
        const int fresh = std::popcount(choice->fresh_slices()) + logged;
        const int counted_again = keep_period > 0 ? 2 * slice_count : 0;  // by a budget, once they are kept
        ASSERT_LT(sent + fresh + counted_again, free) << room << " at step " << step << ", " << logged;
      }
    }
    EXPECT_GT(saves_with_fresh, 500);
  }
}

TEST_F(Forms, KeepTheReplayAndTheRoomBoundedWithLinksThatAreSentApart) {
  host.is_sliced = true;
  policy = {.may_evict = true};
  begin(6400);
  for (int save = 0; save < 300; ++save) {
    const int sent = choice->sending() ? std::popcount(choice->sending()->links.back().slices) : 0;
    const int free = 77 - kept_slices() - sent;
    disk.room = free * std::uint64_t{200'000'000};
    if (sent > 0) {
      log = checkpoint::SpikeLog(context.placement, 0, step);
      choice->on_link_sent(1s * sent);
    }
    choice->on_simulated(9s);
    choice->choose(step += 9, log, false, 0);
    ASSERT_EQ(choice->chosen_slices(), 0U);
    if (choice->sending()) {
      ASSERT_LT(std::popcount(choice->sending()->links.back().slices), free);
    }
    ASSERT_EQ(choice->lacking_bytes(), 0U);
    ASSERT_LE(choice->expected_replay(), 110s);
  }
}

TEST_F(Forms, AreNotWholeOnANetworkThatIsTooSlowEvenForALink) {
  host.is_sliced = true;
  policy = {};
  begin(400);
  // A slice takes a second to copy, which no save that it is sent apart from will show.
  for (int save = 0; save < 100; ++save) {
    if (choice->sending()) {
      choice->on_link_sent(1s * std::popcount(choice->sending()->links.back().slices));
      log = checkpoint::SpikeLog(context.placement, 0, step);
    }
    choice->on_simulated(9s);
    ASSERT_EQ(choice->choose(step += 9, log, false, 0), brief) << save;
    const Duration copying = 1s * std::popcount(choice->chosen_slices());
    choice->on_saved(copying);
    choice->on_link_stored(copying);
    if (choice->chosen_slices() != 0) log = checkpoint::SpikeLog(context.placement, 0, step);
    choice->on_simulated(save < 3 ? 0s : 40s);
  }
}

TEST(SaveTimes, ALongerRecoveryAllowsALongerReplayOnAnyNumberOfMachines) {
  const CheckpointPolicy years{.longest_recovery = 300'000'000s};
  for (const Machine machines : {2, 40, 64, 256, 2560})
    EXPECT_GT(longest_replay_on(years, machines, {}), years.longest_recovery / 2) << machines;
}

TEST_F(Forms, KeepFreshSlicesOnlyInSpareRoom) {
  host.is_sliced = true;
  begin(6400);
  constexpr double slice_bytes = 100e6;
  // The room shrinks, as when the record grows. It is in multiples of the weights.
  for (const double room : {4.5, 4.0, 3.8, 3.5, 3.0, 2.5}) {
    int fresh = 0;
    for (int save = 0; save < 100; ++save) {
      const double free = room * slice_count - 2 * kept_slices() - fresh;
      disk.room = static_cast<std::uint64_t>(std::max(0.0, free) * slice_bytes);
      after(9s);
      choice->on_saved(3s);
      ASSERT_LT(2 * std::popcount(choice->chosen_slices()) + std::popcount(choice->fresh_slices()), free);
      ASSERT_EQ(choice->lacking_bytes(), 0U);
      fresh = 0;
      for (const checkpoint::Link& link : choice->chain().fresh) fresh += std::popcount(link.slices);
    }
    // A quarter of the slices is all that this replay needs.
    EXPECT_LE(fresh, (room - 2.5) * slice_count) << room;
    EXPECT_GE(fresh, std::min(room - 2.75, 0.25) * slice_count) << room;
    EXPECT_LE(choice->expected_replay(), 85s);
  }
}

// Otherwise they would make checkpoints rarer, and so themselves wider.
TEST_F(Forms, DoNotCountFreshSlicesAsACostThatRarerCheckpointsSpare) {
  host.is_sliced = true;
  policy.slices_at_once = 1;
  policy.fresh_at_once = 8;
  begin(6400);
  after(9s);
  const auto [fixed, chosen] = choice->cost_shares(100'000'000);
  EXPECT_DOUBLE_EQ(fixed, 0.1);
  EXPECT_DOUBLE_EQ(chosen, 0.1);
}

TEST_F(Forms, TakeAsFewDearSlicesAsTheBuildAndTheReplayAllow) {
  host.is_sliced = true;
  host.bytes = 8'700'000'000;
  for (const auto& [build, replay] : {std::pair(0s, 80s), std::pair(20s, 60s), std::pair(200s, 30s)}) {
    log = checkpoint::SpikeLog(context.placement, 0, step = 0);
    choice.emplace(context, policy, host, checkpoint::StartingPoint(), build);
    while (step < 3000) {
      choice->on_estimate((step + 9) * 250ms);
      after(9s);
      choice->on_saved(1s * std::popcount(choice->chosen_slices()));
      ASSERT_LE(choice->expected_replay(), replay);
    }
    EXPECT_NEAR(choice->expected_replay() / 1.0s, mean_age_s() / 4, 0.01);
    EXPECT_GE(choice->expected_replay(), replay * 0.8);
  }
}

TEST_F(Forms, KeepToTheRoomOfTheDisk) {
  host.is_sliced = true;
  constexpr std::uint64_t slice_bytes = 2 * 6'400'000'000 / slice_count;  // with a copy
  context.placement = Placement::round_robin(2, 2);
  for (const int room : {72, 73, 77, 100}) {
    log = checkpoint::SpikeLog(context.placement, 0, step = 0);
    begin(6400);
    older = {};
    SCOPED_TRACE(room);
    for (std::uint64_t turn = 0; turn < 200; ++turn) {
      const int free = room - kept_slices();
      disk.room = free * slice_bytes;
      after(std::chrono::seconds(9 + mix(turn) % 20));
      choice->on_saved(50ms * std::popcount(choice->chosen_slices()));
      ASSERT_LE(std::popcount(choice->chosen_slices()), room == 72 ? 0 : free - 1);
      ASSERT_EQ(choice->lacking_bytes(), room == 72 ? 9 * slice_bytes : 0);
    }
    EXPECT_EQ(mean_age_s() < 200, room > 72);
  }
}

TEST_F(Forms, StoreLargeSlicesInTheRoomOfOneMore) {
  host.is_sliced = true;
  constexpr std::uint64_t slice_bytes = 2 * 6'400'000'000 / slice_count;
  context.placement = Placement::round_robin(2, 2);
  using Widths = std::vector<std::uint64_t>;
  for (const Widths& widths : {Widths(8, 8), Widths{32, 32}, Widths{64}, Widths{10, 20, 4, 20, 10}}) {
    (host.shares = widths).resize(slice_count);
    for (int room = slice_count + static_cast<int>(std::ranges::max(widths)) + 1; room < 200; room += 7) {
      SCOPED_TRACE(testing::Message() << testing::PrintToString(widths) << " in " << room);
      log = checkpoint::SpikeLog(context.placement, 0, step = 0);
      begin(6400);
      older = {};
      for (int turn = 0; turn < 100; ++turn) {
        const int free = room - kept_slices();
        disk.room = free * slice_bytes;
        after(9s);
        ASSERT_LT(2 * choice->chosen_bytes(), disk.room);
        ASSERT_EQ(choice->lacking_bytes(), 0U);
      }
      for (const checkpoint::Link& link : choice->chain().links) EXPECT_GT(link.id.step, step / 2);
    }
  }
}

TEST_F(Forms, NameRoomThatIsEnoughThoughLinksAreLargerThanTheirSlices) {
  host.is_sliced = true;
  constexpr std::uint64_t slice_bytes = 2 * 6'400'000'000 / slice_count;
  context.placement = Placement::round_robin(2, 2);
  begin(6400);
  std::uint64_t room = 74 * slice_bytes;
  int requests = 0;
  for (int turn = 0; turn < 200; ++turn) {
    disk.room = room - kept_slices() * slice_bytes * 11 / 10;
    after(9s);
    room += choice->lacking_bytes();
    requests += choice->lacking_bytes() > 0 ? 1 : 0;
  }
  EXPECT_EQ(requests, 1);
  EXPECT_LT(mean_age_s(), 100);
}

TEST_F(Forms, AreWholeOnlyWhileSlicesCouldFollow) {
  host.is_sliced = true;
  constexpr std::uint64_t slice_bytes = 2 * 64'000'000 / slice_count;
  for (const Machine sites : {1, 2}) {
    context.sites = make_machines(sites, sites);
    context.placement = Placement::round_robin(sites, sites);
    for (int room = 73; room < 4 * slice_count; ++room) {
      SCOPED_TRACE(testing::Message() << sites << " sites, room for " << room << " slices");
      log = checkpoint::SpikeLog(context.placement, 0, step = 0);
      older = {};
      begin(64);
      for (int turn = 0, wholes = 0; turn < 50; ++turn) {
        const int free = room - kept_slices() - wholes * static_cast<int>(sites) * slice_count / 2;
        ASSERT_GT(free, 0);
        disk.room = free * slice_bytes;
        wholes = after(9s) == whole ? std::min(wholes + 1, 2) : 0;
        choice->on_saved(turn < 5 ? 1ms : 2s);
        ASSERT_EQ(choice->lacking_bytes(), 0U);
      }
      EXPECT_LT(mean_age_s(), 100);
    }
  }
}

TEST_F(Forms, AreWholeOnlyIfThreeFitWithTheirCopies) {
  host.is_sliced = true;
  context.placement = Placement::round_robin(2, 2);
  disk.room = 590'000'000;
  begin(100);
  EXPECT_EQ(after(9s), brief);
  EXPECT_NE(choice->chosen_slices(), 0U);
  begin(100);
  for (const std::uint64_t megabytes : {610, 410, 210, 210}) {
    disk.room = megabytes * 1'000'000;
    EXPECT_EQ(after(9s), whole);
  }
}

TEST_F(Forms, LeaveTheLastSaveWithoutSlices) {
  host.is_sliced = true;
  begin(870);
  EXPECT_EQ(after(15s, true), brief);
  EXPECT_EQ(choice->chosen_slices(), 0U);
}

TEST_F(Forms, LeaveTheLastSaveWithoutSlicesIfTheCommandHasStoredSome) {
  host.is_sliced = true;
  begin(870);
  after(15s);
  ASSERT_NE(choice->chosen_slices(), 0U);
  choice->on_link_stored(1s);
  after(60s, true);
  EXPECT_EQ(choice->chosen_slices(), 0U);
}

TEST_F(Forms, TakeMoreSlicesWhereThoseAreCheap) {
  host.is_sliced = true;
  begin(180);
  for (int turn = 0; turn < 3; ++turn) EXPECT_EQ(after(9s), brief);
  EXPECT_EQ(mean_age_s(), 4.5);
}

TEST_F(Forms, TakeNoCheapSlicesInTheRoomThatAnEvictionNeeds) {
  host.is_sliced = true;
  context.sites = Machines({"a", "b", "c"}, {0, 1, 2});
  context.placement = Placement::round_robin(3, 3);
  disk.room = 720'000'000;
  begin(180);
  after(9s);
  EXPECT_EQ(std::popcount(choice->chosen_slices()), 6);
  begin(180);
  after(30s);
  EXPECT_EQ(std::popcount(choice->chosen_slices()), 12) << "these are owed";
}

TEST_F(Forms, TakeNoCheapSlicesInTheRoomThatHalfOfFourDisksNeedForAll) {
  host.is_sliced = true;
  context.sites = Machines({"a", "b", "c", "d"}, {0, 1, 2, 3});
  context.placement = Placement::round_robin(4, 4);
  disk.room = 720'000'000;
  begin(180);
  after(9s);
  EXPECT_EQ(std::popcount(choice->chosen_slices()), 4);
}

TEST_F(Forms, CatchUpOnALongLogWithoutAWholeCheckpointThoughEachRunIsShort) {
  host.is_sliced = true;
  step = 5000;
  begin(8700);
  EXPECT_EQ(after(1s, true), brief);
  EXPECT_EQ(std::popcount(choice->chosen_slices()), 12);
}

TEST_F(Forms, LetNoMoveWaitForTheSlicesThatAreOwed) {
  host.is_sliced = true;
  step = 5000;
  begin(8700);
  choice->expect_to_go_on();
  EXPECT_EQ(after(1s, true), brief);
  EXPECT_EQ(choice->chosen_slices(), 0U);
}

TEST_F(Forms, ForeseeALongRecoveryFromSlowCopiesButNotFromAHiccup) {
  host.is_sliced = true;
  policy.slices_at_once = 8;
  begin(8700);
  for (const auto& [link, recovery] :
       {std::pair(60s, 0s), std::pair(5s, 0s), std::pair(5s, 0s), std::pair(11s, 0s), std::pair(11s, 195s)}) {
    after(9s);
    choice->on_link_stored(link);
    EXPECT_EQ(choice->excessive_recovery_of_a_disk(), recovery);
  }
}

// Bug 2360: the copies take 96 s, which the longest period would leave no time for, but this one does.
TEST_F(Forms, CallNoRecoveryExcessiveThatIsWithinItsLimit) {
  host.is_sliced = true;
  policy.slices_at_once = 8;
  begin(8700);
  for (int save = 0; save < 3; ++save) {
    after(9s);
    choice->on_link_stored(6s);
    EXPECT_EQ(choice->excessive_recovery_of_a_disk(), 0s);
  }
}

TEST_F(Forms, ForeseeThatTheHoldersShareTheSendingInAnEviction) {
  host.is_sliced = true;
  host.bytes = 8'700'000'000;
  policy.slices_at_once = 8;
  policy.may_evict = true;
  // Of two racks of four, three machines hold the lost one's copies. Without racks, a single one does.
  for (const auto& [disks, racks, link, recovery_s] :
       {std::tuple(8U, 2U, 10s, 0), std::tuple(8U, 2U, 21s, 179), std::tuple(8U, 8U, 21s, 499),
        std::tuple(4U, 4U, 12s, 275)}) {
    checkpoint::Context many{
        communicator, disk, "unused", context.placement, 1, 0, make_machines(disks, disks)};
    many.ring = checkpoint::Ring(many.sites, many.sites, make_machines(disks, racks));
    choice.emplace(many, policy, host, checkpoint::StartingPoint{.step = step});
    for (int save = 0; save < 2; ++save) {
      after(9s);
      choice->on_link_stored(link);
    }
    EXPECT_NEAR(choice->excessive_recovery_of_a_disk() / 1.0s, recovery_s, 0.1) << disks;
    choice.reset();
  }
}

// Bug 614.
TEST_F(Forms, ForeseeNoWaitForTheCopiesIfTheRunSimulatesAheadOfThem) {
  host.is_sliced = true;
  host.bytes = 8'700'000'000;
  policy.slices_at_once = 8;
  policy.longest_wait_for_copies = 2s;
  const checkpoint::Context many{communicator, disk, "unused", context.placement, 1, 0, make_machines(8, 8)};
  for (const auto& [may_evict, has_spares, link, recovery_s] :
       {std::tuple(true, false, 8s, 0), std::tuple(true, false, 21s, 163), std::tuple(true, true, 21s, 187),
        std::tuple(false, false, 21s, 187)}) {
    policy.may_evict = may_evict;
    policy.has_spares = has_spares;
    log = checkpoint::SpikeLog(context.placement, 0, step = 0);
    choice.emplace(many, policy, host, checkpoint::StartingPoint());
    for (int save = 0; save < 2; ++save) {
      after(9s);
      choice->on_link_stored(link);
    }
    EXPECT_NEAR(choice->excessive_recovery_of_a_disk() / 1.0s, recovery_s, 0.1);
    choice.reset();
  }
}

TEST_F(Forms, LeaveASpareNoLongerAReplayThanTheRecoveryAllows) {
  host.is_sliced = host.has_shortcuts = true;
  host.bytes = 8'700'000'000;
  policy.may_evict = policy.has_spares = true;
  const checkpoint::Context many{communicator, disk, "unused", context.placement, 1, 0, make_machines(8, 8)};
  choice.emplace(many, policy, host, checkpoint::StartingPoint());
  while (step < 5000) {
    after(9s);
    choice->on_saved(3s);
    choice->on_link_stored(2s * std::popcount(choice->chosen_slices()));
  }
  EXPECT_NEAR(choice->expected_replay() / 1.0s, 80, 14);
  choice.reset();
}

TEST_F(Forms, LeaveASpareTheTimeToFetchItsWeightsToo) {
  host.is_sliced = host.has_shortcuts = true;
  host.bytes = 8'700'000'000;
  policy.may_evict = policy.has_spares = true;
  policy.longest_wait_for_copies = 2s;
  const checkpoint::Context many{communicator, disk, "unused", context.placement, 1, 0, make_machines(8, 8)};
  choice.emplace(many, policy, host, checkpoint::StartingPoint());
  while (step < 5000) {
    after(9s);
    choice->on_saved(3s);
    choice->on_link_stored(1s * std::popcount(choice->chosen_slices()));
  }
  const double replay_s = choice->expected_replay() / 1.0s;
  choice.reset();
  // The replay's work grows with each slice that has come, at one a second.
  const double beside_fetch_s = replay_s + slice_count * slice_count / (4 * replay_s);
  const double others_s = (checkpoint::time_to_notice + longest_period(policy)) / 1.0s;
  SKIP_AS_OPEN_BUG(2865, beside_fetch_s + others_s, testing::Gt(policy.longest_recovery / 1.0s));
}

// Real machines have timed 3 s for a slice, on links that carry one in 0.8 s.
TEST_F(Forms, PlanAReplacedDisksReplayWithinTheLimitThoughTheirOwnCopiesAreSlow) {
  host.is_sliced = true;
  policy.longest_wait_for_copies = 2s;
  begin(5200);
  while (step < 5000) {
    after(9s);
    choice->on_saved(3s);
    choice->on_link_stored(3s * std::popcount(choice->chosen_slices()));
  }
  SKIP_AS_OPEN_BUG(2901, choice->expected_replay(), testing::Gt(policy.longest_recovery));
}

TEST_F(Forms, StoreAllSlicesOnceInAGivenPeriod) {
  host.is_sliced = true;
  policy.replayable = CheckpointPolicy::Replayable::replayed;
  for (const Step period : {20, 90, 700, 5000}) {
    policy.base_period = period;
    log = checkpoint::SpikeLog(context.placement, 0, step = 0);
    begin(7000);
    int stored = 0;
    while (step < 10 * period) {
      ASSERT_EQ(after(10s), brief);
      stored += std::popcount(choice->chosen_slices());
      ASSERT_LE(step - choice->chain().links[0].id.step, period + period / 16 + 10);
    }
    EXPECT_NEAR(stored, 10 * slice_count, 3) << period;
  }
}

TEST_F(Forms, AreWholeOnceInAGivenPeriodWithoutSlices) {
  policy.replayable = CheckpointPolicy::Replayable::replayed;
  policy.base_period = 20;
  begin(7000);
  for (const FormChoice::Form form : {brief, brief, whole, brief, whole, brief}) EXPECT_EQ(after(9s), form);
  EXPECT_EQ(after(9s, true), brief);
}

TEST_F(Forms, BeginALongLogAnewButNotAtTheEnd) {
  policy.replayable = CheckpointPolicy::Replayable::replayed;
  policy.base_period = max_step;
  begin(32);
  log.add(std::vector<Spike>(1'900'000, {1, 0}));
  EXPECT_EQ(after(9s), brief);
  log.add(std::vector<Spike>(200'000, {2, 0}));
  EXPECT_EQ(after(9s, true), brief);
  EXPECT_EQ(after(9s), whole);
}

}  // namespace
}  // namespace spikemux::test
