// Runs without faults.
#include <latch>
#include <thread>

#include "checkpoint/saving/cadence.hpp"
#include "checkpoint/toy_run.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using Running = ToyRun;

TEST_F(Running, SavesEveryPeriodAndAtTheEndAndKeepsTheTwoNewest) {
  policy.period = 18;
  const Outcome outcome = finish(3, 1, 73);
  EXPECT_THAT(outcome.saved, ElementsAre(20, 40, 60, 73));
  EXPECT_EQ(outcome.result.recoveries, 0U);
  EXPECT_EQ(outcome.notices, "");
  EXPECT_EQ(last_saved_step(disk, folder()), 73U);
  EXPECT_THAT(checkpoints(), SizeIs(2));
  EXPECT_THAT(files_in(folder(), ".state"), SizeIs(6));
}

TEST_F(Running, CopiesPartsAndTheRecordBetweenLocalDisks) {
  finish(7, 3, 50);
  EXPECT_THAT(files_in(scratch.path(), ".state"), SizeIs(2 * 2 * 7));
  EXPECT_EQ(read_record(folder(1)), read_record(folder(0)));
  EXPECT_EQ(last_saved_step(disk, folder(2)), 50U);
}

TEST_F(Running, MakesNoCopiesInASharedFolder) {
  folder_of = [](Machine) { return 0; };
  finish(6, 3, 50);
  EXPECT_THAT(files_in(scratch.path(), ".state"), SizeIs(2 * 6));
  EXPECT_THAT(files_in(scratch.path(), ".probe"), IsEmpty());
}

TEST_F(Running, LeavesNoProbeIfAPeersRefusalOvertakesTheSearchForSites) {
  std::atomic<Communicator*> first = nullptr;
  before_run = [&](Communicator& communicator) {
    if (communicator.rank() == 0) first = &communicator;
  };
  std::latch has_refused(1);
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "create") return;
    if (path.parent_path() == folder(1) / "record") has_refused.wait();
    if (path.parent_path() != folder(0) / "record") return;
    first.load()->abort(2, "refused");
    has_refused.count_down();
  };
  for (const Outcome& outcome : run_all(2, 2, 50)) EXPECT_EQ(outcome.status, 2);
  EXPECT_THAT(files_in(scratch.path(), ".probe"), IsEmpty());
}

TEST_F(Running, TreatsMachinesThatShareAFolderAsOneDisk) {
  folder_of = [](Machine machine) { return machine == 0 ? 0 : 1; };
  finish(5, 4, 50);
  std::filesystem::remove_all(folder(1));
  EXPECT_EQ(finish(5, 4, 70).result.first_step, 50U);
}

TEST_F(Running, WorksWithFewerSourcesThanProcessesAndWithoutSpikes) {
  model.sources = 2;
  model.fires_one_in = ~std::uint64_t{0};
  finish(5, 2, 30);
  EXPECT_EQ(finish(4, 2, 60).result.first_step, 30U);
}

TEST_F(Running, WorksWithoutAnyStep) { EXPECT_THAT(finish(2, 2, 0).intervals, IsEmpty()); }

TEST_F(Running, CollectsTheRecordThroughRelays) { finish(70, 9, 45); }

TEST_F(Running, MergesTheRecordInSlicesOnKeepersAndOthers) {
  policy.when = When::never;
  model.sources = 4000;
  model.fires_one_in = 1;
  finish(5, 3, 160);
  EXPECT_TRUE(read_record(folder(1)) == read_record(folder(0)));
}

TEST_F(Running, ExtendsARaggedEndWithAShortInterval) {
  finish(2, 1, 23);
  const Outcome outcome = finish(2, 1, 32);
  EXPECT_THAT(outcome.intervals, ElementsAre(Interval{24, 25}, Interval{26, 30}, Interval{31, 32}));
  EXPECT_EQ(outcome.result.recoveries, 0U);
}

TEST_F(Running, OnlyCompletesTheEndingOfAFinishedRun) {
  finish(4, 2, 50);
  const std::vector<Path> files = files_in(scratch.path(), ".state");
  const Outcome outcome = finish(4, 2, 50);
  EXPECT_THAT(outcome.intervals, IsEmpty());
  EXPECT_EQ(outcome.result.last_saved_step, 50U);
  EXPECT_EQ(files_in(scratch.path(), ".state"), files);
}

TEST_F(Running, StopsAllAtOneBoundaryAndSavesEvenWithoutCheckpoints) {
  policy.when = When::never;
  wants_stop = [](Rank rank, Step step) { return rank == 2 && step == 25; };
  for (const Outcome& outcome : run_all(4, 2, 100)) {
    EXPECT_FALSE(outcome.result.finished);
    EXPECT_EQ(outcome.result.last_step, 30U);
    EXPECT_THAT(outcome.saved, ElementsAre(30));
  }
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, 30).record);
  EXPECT_EQ(finish(3, 2, 100).result.first_step, 30U);
}

TEST_F(Running, SpillsTheRecordWithoutCheckpointsAndShowsItOnlyAtTheEnd) {
  policy.when = When::never;
  model.sources = 2000;
  model.fires_one_in = 1;
  after_interval = [&](Communicator& communicator, Step step) {
    if (communicator.rank() != 0 || step != 500) return;
    while (files_in(folder() / "record", ".spikes").empty()) std::this_thread::yield();
    EXPECT_THAT(read_record(folder()), IsEmpty());
  };
  EXPECT_THAT(finish(2, 2, 600).saved, IsEmpty());
  EXPECT_THAT(files_in(scratch.path(), ".state"), IsEmpty());
}

TEST_F(Running, GoesOnAndCollectsTheRecordWhileACheckpointIsSlow) {
  policy.period = 500;
  model.sources = 4000;
  model.fires_one_in = 1;
  std::atomic<Step> reached = 0;
  after_interval = [&](Communicator&, Step step) { reached = step; };
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "sync" || path.stem().extension() != ".state") return;
    while (reached < 995) scheduler.sleep(std::chrono::milliseconds(1));
  };
  EXPECT_THAT(finish(1, 1, 995).saved, ElementsAre(500, 995));
}

TEST_F(Running, OnlyCompletesTheEndingOfAFinishedRunWithoutCheckpoints) {
  policy.when = When::never;
  finish(4, 2, 50);
  std::filesystem::remove_all(folder(0));
  EXPECT_THAT(finish(3, 2, 50).intervals, IsEmpty());
  EXPECT_EQ(finish(3, 2, 70).result.first_step, 0U);
}

TEST_F(Running, KeepsFewFilesAndAReadableRecordWhenSavingEveryInterval) {
  policy.period = 1;
  const Expected expected = simulate_plainly(model, 2000);
  std::jthread reader([&](const std::stop_token& stop) {
    for (std::size_t seen = 0; !stop.stop_requested();) {
      const Step saved = last_saved_step(disk, folder());
      RecordReader record(disk, folder());
      EXPECT_GE(record.last_step(), saved);
      EXPECT_LE(record.last_step(), last_saved_step(disk, folder()));
      const std::vector<Spike> spikes = read_rest(record);
      const auto end = std::upper_bound(expected.record.begin(), expected.record.end(),
                                        Spike{record.last_step(), max_sources});
      ASSERT_TRUE(std::equal(spikes.begin(), spikes.end(), expected.record.begin(), end));
      EXPECT_GE(spikes.size(), std::exchange(seen, spikes.size()));
    }
  });
  EXPECT_THAT(finish(3, 1, 2000).saved, SizeIs(400));
  EXPECT_LT(disk.list(folder() / "record").size(), 25U);
  EXPECT_THAT(checkpoints(), SizeIs(2));
}

TEST_F(Running, SavesAutomaticallyEveryTenSecondsUnlessThatIsDear) {
  using namespace std::chrono_literals;
  policy.when = When::automatic;
  std::atomic<Duration> cost = Duration(0);
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation == "create" && path.filename() == "part0.state.tmp") scheduler.skip(cost);
  };
  after_interval = [&](Communicator&, Step step) {
    // Each interval takes a second, which is ample for a save.
    const std::vector<Path> begun = checkpoints();
    const auto newest = begun.empty() ? 0 : std::stoul(begun.back().filename().string().substr(4));
    while (last_saved_step(disk, folder()) < newest) std::this_thread::yield();
    std::this_thread::sleep_for(1ms);
    scheduler.skip(1s);
    if (step == 1500) cost = 60s;
  };
  const std::vector<Step> saved = finish(1, 1, 5000).saved;
  const auto cheap = std::count_if(saved.begin(), saved.end(), [](Step step) { return step <= 1500; });
  EXPECT_THAT(cheap, testing::AllOf(testing::Ge(28), testing::Le(40)));
  EXPECT_THAT(saved.size() - cheap, testing::AllOf(testing::Ge(4), testing::Le(6)));
}

TEST_F(Running, GivesUpAnAutomaticCheckpointThatIsStillBeingCopiedAtTheEnd) {
  using namespace std::chrono_literals;
  policy.when = When::automatic;
  model.largest_item_words = 100'000;
  std::atomic<Step> reached = 0;
  after_interval = [&](Communicator& communicator, Step step) {
    if (communicator.rank() == 0 && step == 10) scheduler.skip(10s);
    if (communicator.rank() == 0) reached = step;
  };
  std::atomic<int> early_copies = 0;
  before_disk = [&](std::string_view operation, const Path& path) {
    const bool is_final = path.parent_path().filename().string().starts_with("step0000000050");
    if (is_final || !path.filename().string().starts_with("copy")) return;
    early_copies += operation == "create" ? 1 : 0;
    while (reached < 50) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(20ms);  // for each of 150 chunks
  };
  EXPECT_THAT(finish(2, 2, 50).saved, ElementsAre(50));
  EXPECT_EQ(early_copies, 2);
  EXPECT_THAT(checkpoints(), SizeIs(1));
}

TEST_F(Running, SavesWhatItLearnsOftenOnASlowDiskAndSaysWhatThatCosts) {
  using namespace std::chrono_literals;
  model.replays = true;
  policy = {When::automatic, 0, CheckpointPolicy::Replayable::replayed};
  after_interval = [&](Communicator&, Step) { scheduler.skip(1s); };
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation == "create" && path.filename() == "part0.state.tmp") scheduler.skip(3s);
  };
  const Outcome outcome = finish(1, 1, 300 * model.interval_steps);
  for (Step before = 0; const Step saved : outcome.saved)
    EXPECT_LE(saved - std::exchange(before, saved), 30 * model.interval_steps);
  EXPECT_GE(outcome.result.saving_cost, 27s);
  EXPECT_THAT(outcome.notices, testing::HasSubstr("saving takes about"));
}

TEST_F(Running, CountsAWaitForASaveAsItsCostThoughThePaceBeforeItWasSlow) {
  using namespace std::chrono_literals;
  const Step period = 5 * model.interval_steps;
  policy = {When::periodic, period};
  std::atomic<Step> reached = 0;
  after_interval = [&](Communicator&, Step step) {
    if (step <= period) scheduler.skip(100s);
    reached = step;
  };
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "rename" || !path.filename().string().starts_with("part0.state")) return;
    while (reached < 2 * period) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(100ms);  // in which it begins to wait
    scheduler.skip(20s);
  };
  const RunResult result = finish(1, 1, 2 * period + model.interval_steps).result;
  EXPECT_GE(result.saving_cost, result.checkpoint);
}

TEST_F(Running, LearnsBesideASlowSaveUntilHalfAMinuteIsUnsaved) {
  using namespace std::chrono_literals;
  model.replays = true;
  policy = {When::automatic, 0, CheckpointPolicy::Replayable::replayed};
  const TimePoint began = scheduler.now();
  std::atomic<Step> reached = 0;
  after_interval = [&](Communicator&, Step step) {
    scheduler.skip(1s);
    reached = step;
  };
  Step reached_unsaved = 0;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "rename" || !path.filename().string().starts_with("part0.state") || reached_unsaved > 0)
      return;
    while (scheduler.now() - began < 30s) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(300ms);  // in which it would go on
    reached_unsaved = reached;
  };
  EXPECT_LE(finish(1, 1, 140 * model.interval_steps).saved.front(), 10 * model.interval_steps);
  EXPECT_LE(reached_unsaved, 31 * model.interval_steps);  // The vote takes an interval.
}

TEST_F(Running, SaysSoIfCopiesAreTooSlowToMakeUpForALostDiskInTime) {
  using namespace std::chrono_literals;
  model.replays = model.has_slices = true;
  policy.replayable = CheckpointPolicy::Replayable::replayed;
  policy.slices_at_once = 1;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation == "sync" && path.parent_path().parent_path().filename() == "slices")
      std::this_thread::sleep_for(700ms);  // for each of a disk's 64 links and their copies
  };
  EXPECT_THAT(finish(2, 2, 40).notices, testing::HasSubstr("too slow to make up for a lost disk"));
}

TEST(Cadence, BeginsASlowSaveEarlyEnoughToEndWithinAShortBound) {
  using namespace std::chrono_literals;
  checkpoint::Cadence cadence({}, 9'000'000'000, 30s);
  const TimePoint began = TimePoint() + 30s;
  cadence.on_begun({began, 30}, 1s);
  cadence.on_saved({began + 9s, 38});
  EXPECT_FALSE(cadence.due(began + 17s));
  EXPECT_TRUE(cadence.due(began + 18s));
}

TEST(Cadence, CountsTheTimeThatCopyingTakesFromTheSimulationButNotASingleHiccup) {
  using namespace std::chrono_literals;
  checkpoint::Cadence::Moment now;
  checkpoint::Cadence cadence(now, 0);
  for (const auto& [steps_while_saving, period] :
       std::vector<std::pair<Step, Duration>>{{100, 9s}, {390, 9s}, {390, 9s}, {100, 9s}, {100, 100s}}) {
    now = {now.time + 10s, now.step + 1000};
    const TimePoint due = now.time + period;
    cadence.on_begun(now, 100ms);
    cadence.on_saved(now = {now.time + 4s, now.step + steps_while_saving});
    EXPECT_FALSE(cadence.due(due - 1ms));
    EXPECT_TRUE(cadence.due(due));
  }
}

TEST(Cadence, GoesByABriefCheckpointsPauseHoweverFewItsBytes) {
  using namespace std::chrono_literals;
  checkpoint::Cadence::Moment now;
  checkpoint::Cadence cadence(now, 0, 30s);
  for (int save = 0; save < 3; ++save) {
    cadence.on_begun(now = {now.time + 20s, now.step + 2000}, 1s, 400ms);
    cadence.on_saved(now = {now.time + 2s, now.step + 100}, 0.01);
  }
  EXPECT_FALSE(cadence.due(now.time + 17s));
  EXPECT_TRUE(cadence.due(now.time + 18s));
  cadence.hurry();
  EXPECT_FALSE(cadence.due(now.time + 6s));
  EXPECT_TRUE(cadence.due(now.time + 7s));
}

TEST(Cadence, CountsWhatALinkTakesThatIsSentApart) {
  using namespace std::chrono_literals;
  checkpoint::Cadence cadence({}, 0);
  const auto at = [](Duration time, Step step) {
    return checkpoint::Cadence::Moment{TimePoint() + time, step};
  };
  cadence.on_begun(at(10s, 1000), 1s);
  cadence.on_sending();
  cadence.on_saved(at(11s, 1000));
  cadence.on_begun(at(21s, 1500), 1s);  // at half the pace
  cadence.on_saved(at(22s, 1500));
  cadence.on_sent(at(26s, 1700));
  EXPECT_EQ(cadence.total_cost(), 9s);
  cadence.on_begun(at(31s, 2200), 1s);
  cadence.on_saved(at(32s, 2200));
  EXPECT_EQ(cadence.total_cost(), 10s);
}

TEST_F(Running, ResumesOnAnyLayout) {
  model.largest_item_words = 30'000;
  finish(4, 2, 30);
  EXPECT_EQ(finish(7, 3, 60).result.first_step, 30U);
  placement_for = [&](Rank processes) {
    return Placement::custom(model.sources, processes, [&](SourceId id) { return id / 20 % processes; });
  };
  EXPECT_EQ(finish(7, 3, 90).result.first_step, 60U);
  EXPECT_EQ(finish(2, 2, 120).result.first_step, 90U);
  EXPECT_THAT(checkpoints(), SizeIs(2));
}

TEST_F(Running, FindsDepartedMachinesFilesWhereverTheyWereCopied) {
  using std::filesystem::copy_options;
  finish(8, 4, 50);
  std::filesystem::copy(folder(1), folder(3), copy_options::recursive | copy_options::overwrite_existing);
  std::filesystem::create_directory(folder(3) / "others");
  std::filesystem::rename(folder(0), folder(3) / "others" / "first");
  folder_of = [](Machine) { return 3; };
  take_in(disk, folder(), folder() / "others" / "first");
  const Outcome outcome = finish(3, 1, 50);
  EXPECT_EQ(outcome.result.first_step, 50U);
  EXPECT_EQ(outcome.notices, "");
  EXPECT_THAT(files_in(folder() / "others", ".state"), SizeIs(12));
  std::filesystem::remove_all(folder() / "others");
  EXPECT_EQ(finish(3, 1, 80).result.first_step, 50U);
}

TEST_F(Running, LeavesACheckpointThatCanBeReadOnceAllPartsAreTogether) {
  finish(6, 3, 50);
  EXPECT_THROW(open_checkpoint(disk, folder()), InputError);
  take_in(disk, folder(), folder(1));
  const StoredCheckpoint stored = open_checkpoint(disk, folder());
  EXPECT_EQ(stored.step, 50U);
  Toy toy(model, placement_for(1), nullptr);
  toy.load(stored.step, *stored.items);
  std::vector<Spike> spikes;
  toy.advance({51, 55}, {}, spikes);
  EXPECT_EQ(spikes.size(), simulate_plainly(model, 55).record.size() - read_record(folder()).size());
}

TEST_F(Running, IgnoresAnotherRunInASubfolder) {
  finish(2, 1, 80);
  folder_of = [](Machine) { return 1; };
  std::filesystem::create_directory(folder());
  std::filesystem::rename(scratch.path() / "0", folder() / "earlier");
  model.seed = 2;
  EXPECT_EQ(finish(2, 1, 100).result.first_step, 0U);
  EXPECT_EQ(RecordReader(disk, folder() / "earlier").last_step(), 80U);
}

}  // namespace
}  // namespace spikemux::test
