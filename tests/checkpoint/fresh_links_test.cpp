// Slices on the own disk alone shorten a replay, and nothing is lost with them.
#include <filesystem>

#include "checkpoint/saving/fresh_choice.hpp"
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

using checkpoint::Chain;
using checkpoint::Link;
using checkpoint::slices_from;

/// Eight slices every ten steps, up to step 80.
Chain full_chain() {
  Chain chain{{Link()}};
  for (Step step = 10; step <= 80; step += 10) chain.extend({step, 1, 1}, 8);
  return chain;
}

TEST(FreshChoice, TakesTheOldestSlicesUntilTheMeanAgeFits) {
  struct Case {
    checkpoint::FreshLimits limits;
    Slices chosen;
  };
  // The mean age is 35 steps. The oldest link has 8.75 of them, and the next 7.5.
  for (const auto& [limits, chosen] :
       {Case{{35, 4, 12}, 0}, Case{{34.9, 4, 12}, slices_from(0, 4)}, Case{{25, 4, 12}, slices_from(0, 10)},
        Case{{0, 4, 12}, slices_from(0, 12)}, Case{{0, 64, 64}, slices_from(0, 56)}})
    EXPECT_EQ(choose_fresh_slices(full_chain(), checkpoint::SliceSizes({}), 80, limits), chosen);
}

TEST(FreshChoice, NeverKeepsMuchMoreThanOneGeneration) {
  const checkpoint::SliceSizes sizes({});
  Chain chain = full_chain();
  for (Step step = 90; step < 20'000; step += 10) {
    if (mix(step) % 5 == 0) chain.extend({step, 1, 1}, 4);
    if (const Slices chosen = choose_fresh_slices(chain, sizes, step, {40, 4, 12}); chosen != 0)
      chain.add_fresh({{step, 1, 1}, chosen});
    double kept = 0;
    for (const Link& link : chain.fresh) kept += sizes.width_of(link.slices);
    ASSERT_LE(kept, slice_count + 12);
    ASSERT_LE(mean_age(chain, sizes, step, true), 40);
    chain.check(chain.links.back().id.step);
  }
  EXPECT_GT(mean_age(chain, sizes, 20'000, false), 200);
}

/// A slice is sent every 16 saves, and is stored afresh every 3.
class FreshLinks : public ToyRun {
 protected:
  FreshLinks() {
    model.replays = model.has_slices = true;
    policy.replayable = CheckpointPolicy::Replayable::replayed;
    policy.slices_at_once = 4;
    policy.fresh_at_once = 20;
  }

  Path bases(Machine machine) const { return folder(machine) / "checkpoints" / "bases"; }
};

TEST_F(FreshLinks, ShortenTheReplay) {
  EXPECT_GT(finish(3, 3, 400).result.bases, 16U);
  EXPECT_LE(disk.list(bases(1)).size(), 4U);
  EXPECT_LE(finish(3, 3, 420).result.replayed_steps, 80U);
}

TEST_F(FreshLinks, ServeAnotherPlacement) {
  finish(3, 3, 400);
  placement_for = [this](Rank processes) {
    return Placement::custom(model.sources, processes, [=](SourceId id) { return mix(id) % processes; });
  };
  EXPECT_LE(finish(3, 3, 420).result.replayed_steps, 80U);
}

TEST_F(FreshLinks, AreNotNeededAfterALostDisk) {
  finish(3, 3, 400);
  std::filesystem::remove_all(folder(1));
  const Outcome outcome = finish(3, 3, 400);
  EXPECT_EQ(outcome.starts, std::vector<Step>{400});
  EXPECT_EQ(finish(3, 3, 420).result.replayed_steps, 300U);
}

TEST_F(FreshLinks, ServeAnotherNumberOfProcesses) {
  finish(3, 3, 400);
  EXPECT_LE(finish(4, 4, 420).result.replayed_steps, 80U);
}

/// The first of four machines is evicted, and the others keep their sources.
class FreshLinksInAnEviction : public FreshLinks, public testing::WithParamInterface<Rank> {
 protected:
  FreshLinksInAnEviction() {
    model.sources = 48;
    finish(4 * each_, 4, 400);
    std::filesystem::remove_all(folder(0));
    left_out = {{0, "evicted"}};
    folder_of = [](Machine machine) { return machine + 1; };
    placement_for = [this](Rank processes) {
      return Placement::custom(model.sources, processes, [=, this](SourceId id) {
        return is_adopted(id) ? id / 8 % processes : id % (4 * each_) - each_;
      });
    };
    on_shortcut = [this](SourceId id, Slices slices) { skipped.at(id) |= slices; };
  }

  bool is_adopted(SourceId id) const { return id % (4 * each_) < each_; }
  Outcome go_on(Step step) { return finish(3 * each_, 3, step); }

  std::array<std::atomic<Slices>, 48> skipped{};

 private:
  Rank each_ = GetParam();
};

INSTANTIATE_TEST_SUITE_P(ProcessesOfAMachine, FreshLinksInAnEviction, testing::Values(1, 2));

TEST_P(FreshLinksInAnEviction, GiveShortcutsToAllSourcesThatStayAlsoInTheNextRecovery) {
  for (int recovery = 0; recovery < 2; ++recovery) {
    EXPECT_EQ(go_on(400).starts, std::vector<Step>{400});
    for (SourceId id = 0; id < model.sources; ++id)
      EXPECT_EQ(std::popcount(skipped[id].exchange(0)) >= 56, !is_adopted(id)) << id;
  }
}

TEST_P(FreshLinksInAnEviction, MakeWayIfTheCopiesNeedTheirRoom) {
  // Each of four disks held a half of the links, and one of three may get them all.
  std::uint64_t held = 0;
  for (const Path& file : files_in(folder(0) / "checkpoints/slices", ".state"))
    held += std::filesystem::file_size(file);
  disk.room = held / 4;
  EXPECT_EQ(go_on(400).starts, std::vector<Step>{400});
  for (const Slices each : skipped) EXPECT_EQ(each, 0U);
  EXPECT_THAT(files_in(bases(0), ".state"), testing::IsEmpty());
}

TEST_F(FreshLinks, AreNotNeededIfAllAreDamaged) {
  policy.slices_at_once = 1;
  policy.fresh_at_once = 4;  // so they are more than a recovery has attempts
  finish(3, 3, 400);
  ASSERT_GT(disk.list(bases(1)).size(), 8U);
  for (const std::string& name : disk.list(bases(1))) flip_bit(bases(1) / name / "part1.state", 30);
  const Outcome outcome = finish(3, 3, 420);
  EXPECT_EQ(outcome.starts, std::vector<Step>{400});
  EXPECT_EQ(outcome.result.replayed_steps, 400U);
}

TEST_F(FreshLinks, ServeBesideOneThatIsMissing) {
  finish(3, 3, 400);
  std::filesystem::remove_all(bases(1) / disk.list(bases(1)).at(1));
  EXPECT_EQ(finish(3, 3, 420).starts, std::vector<Step>{400});
}

TEST_F(FreshLinks, AndCheckpointsGoOnBesideALinkOnASlowPath) {
  model.largest_item_words = 100'000;
  policy.longest_wait_for_slices = {};
  std::atomic<bool> is_slow = true;
  disk.counts_reads = true;
  disk.before_read = [&](const Path& path) {  // A round then has one chunk.
    if (!is_slow || path.parent_path().parent_path().filename() != "slices") return;
    scheduler.skip(std::chrono::milliseconds(250));
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  };
  std::size_t links_at_100 = 0;
  after_interval = [&](Communicator& communicator, Step step) {
    if (step != 100 || communicator.rank() != 0) return;
    links_at_100 = disk.list(folder() / "checkpoints" / "slices").size();
    is_slow = false;
  };
  EXPECT_THAT(finish(3, 3, 400).saved, testing::IsSupersetOf({20, 40, 60, 80}));
  EXPECT_LT(links_at_100, 4U);
  EXPECT_GT(disk.list(folder() / "checkpoints" / "slices").size(), links_at_100);
  std::filesystem::remove_all(folder(1));
  EXPECT_EQ(finish(3, 3, 420).starts, std::vector<Step>{400});
}

TEST_F(FreshLinks, AreNotStoredOnOneDisk) { EXPECT_EQ(finish(3, 1, 200).result.bases, 0U); }

}  // namespace
}  // namespace spikemux::test
