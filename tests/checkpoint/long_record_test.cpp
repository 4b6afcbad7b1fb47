// A record that is too long for a recovery to read, or for one disk to copy. The policy makes a short one so.
#include <thread>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/files/step_set.hpp"
#include "checkpoint/record/check_times.hpp"
#include "checkpoint/stored_runs.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using namespace checkpoint;
using namespace std::chrono_literals;
using testing::HasSubstr;

SegmentId id_of(const Path& segment) { return segment_named(segment.filename()).value(); }

/// As releases up to 0.5.1 stored it.
void drop_sample_digest(Disk& disk, const Path& part) {
  const PartReader reader(disk, part);
  Counts counts = reader.counts();
  Bytes with, without, fixed, body(reader.file().body_end());
  ByteWriter(with).array(counts.to_bytes());
  counts.sample_digest.reset();
  ByteWriter(without).array(counts.to_bytes());
  const Description old = reader.file().read_description();
  const auto found = std::search(old.fixed.begin(), old.fixed.end(), with.begin(), with.end());
  ByteWriter(fixed).raw(ByteView(old.fixed.begin(), found));
  ByteWriter(fixed).raw(without);
  ByteWriter(fixed).raw(ByteView(found + std::ssize(with), old.fixed.end()));
  reader.file().read_exactly(0, body);
  disk.remove(part);
  const auto file = disk.create(part);
  file->write(0, body);
  seal(*file, FileKind::part, body.size(), encode_description(fixed, old.run));
}

class LongRecord : public StoredRuns {
 protected:
  LongRecord() {
    record_policy = {.newest_bytes = 0, .head_bytes = 1, .stripe_bytes = 1};
    record_policy.calendar = [this] { return RecordPolicy::CalendarTime(date.load()); };
    model.sources = 24;
    policy.period = 5;
    wants_stop = [this](Rank, Step step) { return step + model.interval_steps >= stop_step; };
  }

  Outcome stop_at(Machine machines, Step step) {
    stop_step = step;
    const std::vector<Outcome> outcomes = run_all(machines, machines, max_step);
    stop_step = max_step;
    for (const Outcome& outcome : outcomes) EXPECT_EQ(outcome.error, "");
    EXPECT_FALSE(outcomes[0].result.finished);
    return outcomes[0];
  }

  /// Each save then gets its own segment, however slow the collector is.
  Step stop_in_pace_at(Machine machines, Step last) {
    bool has_saved = false;
    after_interval = [&](Communicator& communicator, Step step) {
      if (communicator.rank() != 0 || !std::exchange(has_saved, true) || step <= policy.period) return;
      const auto is_last_save = [&](const SegmentId& id) { return id.range.last + policy.period >= step; };
      while (std::ranges::none_of(parse_all<SegmentId>(disk.list(record_in(folder()))), is_last_save))
        std::this_thread::sleep_for(1ms);
    };
    const Step step = stop_at(machines, last).result.last_step;
    after_interval = [](Communicator&, Step) {};
    return step;
  }

  StepSet steps_on(Machine machine) const {
    StepSet steps;
    for (const Path& file : files_in(folder(machine), ".spikes")) steps.add(id_of(file).range);
    return steps;
  }

  /// The oldest of the first disk that a recovery may leave unread.
  Path damage_a_stripe() const {
    Path file = files_in(folder(), ".spikes").at(1);
    flip_bit(file, body_offset + 30);
    return file;
  }

  Step count_on(Machine machine) const {
    Step count = 0;
    for (const StepRange range : steps_on(machine).ranges()) count += range.steps();
    return count;
  }

  std::atomic<std::chrono::milliseconds> date{std::chrono::days(20'000)};
  Step stop_step = max_step;
};

TEST_F(LongRecord, IsNotReadOnTheFirstOfManyDisksByAResumeOrByTheOneAfterIt) {
  policy.period = 50;  // Many small segments would be merged, and so read.
  stop_in_pace_at(5, 150);
  damage_a_stripe();
  for (int resume = 0; resume < 3; ++resume) EXPECT_EQ(stop_at(5, 0).notices, "");
}

// Bug 2551.
TEST_F(LongRecord, OutlastsEachRackAfterARecoveryWhicheverOldSegmentWasDamaged) {
  policy.period = 50;
  for (const Machine machines : {2, 3, 6}) {
    fs::remove_all(scratch.path());
    stop_in_pace_at(machines, 150);
    back_up();
    for (const Path& file : files_in(scratch.path(), ".spikes")) {
      for (Machine first = 0; first < machines && !HasFailure(); ++first) {
        SCOPED_TRACE(testing::Message() << file << " and the rack of " << first);
        put_back();
        flip_bit(file, body_offset + 30);
        const Step step = stop_at(machines, 0).result.last_step;
        for (Machine nth = 0; nth < machines / 2; ++nth) fs::remove_all(folder((first + nth) % machines));
        EXPECT_EQ(finish(machines, machines, step).starts.back(), step);
      }
    }
  }
}

TEST_F(LongRecord, OutlastsAnyTwoDisksThoughARecoveryHasLeftDamageOnTheFirstUnread) {
  constexpr Machine machines = 5;
  policy.period = 50;
  stop_in_pace_at(machines, 150);
  damage_a_stripe();
  const Step step = stop_at(machines, 0).result.last_step;
  back_up();
  for (Machine one = 1; one < machines; ++one) {
    for (Machine other = 1; other < one; ++other) {
      put_back();
      for (const Machine machine : {one, other}) fs::remove_all(folder(machine));
      EXPECT_EQ(finish(machines, machines, step).starts.back(), step) << one << " " << other;
    }
  }
}

TEST_F(LongRecord, OutlastsDamageToBothFilesOnOneDiskWithARecoveryBetween) {
  policy.period = 50;
  stop_in_pace_at(1, 150);
  flip_bit(files_in(folder(), ".spikes").at(0), body_offset + 30);
  const Step step = stop_at(1, 0).result.last_step;
  flip_bit(files_in(folder(), ".copy").at(0), body_offset + 30);
  EXPECT_EQ(finish(1, 1, step).starts.back(), step);
}

TEST_F(LongRecord, IsNotDecodedByASecondRecoveryFromTheSameCheckpoint) {
  policy.period = 50;
  stop_in_pace_at(5, 100);
  damage_a_stripe();
  int faults = 3;
  after_interval = [&](Communicator& communicator, Step step) {
    if (communicator.rank() == 0 && step == 110 && faults-- > 0) communicator.end_epoch();
  };
  const Outcome outcome = stop_at(5, 130);
  EXPECT_THAT(outcome.starts, testing::ElementsAre(100, 100, 100, 100));
  EXPECT_EQ(outcome.notices, "");
}

TEST_F(LongRecord, HasAnyDamagedSegmentMendedBeforeItFinishes) {
  for (const Machine machines : {1, 5}) {
    fs::remove_all(scratch.path());
    const Step step = stop_at(machines, 40).result.last_step;
    back_up();
    for (const Path& file : files_in(scratch.path(), machines == 1 ? ".copy" : ".spikes")) {
      SCOPED_TRACE(file);
      put_back();
      flip_bit(file, body_offset + 30);
      EXPECT_LE(finish(machines, machines, step).result.recoveries, 1U);
      EXPECT_FALSE(fs::exists(file));
    }
  }
}

TEST_F(LongRecord, HasManyDamagedSegmentsMendedInOneRecovery) {
  const Step step = stop_in_pace_at(4, 400);
  const std::vector<Path> files = files_in(folder(), ".spikes");
  ASSERT_GT(files.size(), 3U);
  for (const Path& file : files) flip_bit(file, body_offset + 30);
  EXPECT_EQ(finish(4, 4, step).result.recoveries, 1U);
  for (const Path& file : files) EXPECT_FALSE(fs::exists(file)) << file;
}

TEST_F(LongRecord, IsComputedAgainOnceTheLossOfAnOldSegmentIsAccepted) {
  const Step step = stop_in_pace_at(2, 20);  // Many small segments would be merged, and so read.
  for (const Path& file : files_in(scratch.path(), ".spikes")) {
    if (id_of(file).range.after == 0) flip_bit(file, body_offset + 30);
  }
  EXPECT_THAT(run_all(2, 2, step).at(0).error, HasSubstr("add --accept-lost-steps"));
  accepts_lost_steps = true;
  EXPECT_EQ(finish(2, 2, step).result.first_step, 0U);
}

TEST_F(LongRecord, IsReadBesideTheSimulationOnceARoundIsDue) {
  policy.period = 50;
  stop_in_pace_at(4, 100);
  const Path file = damage_a_stripe();
  date = date.load() + 61min;
  wants_stop = [&](Rank, Step) { return !fs::exists(file); };
  const Outcome outcome = run_all(4, 4, max_step).at(0);
  EXPECT_THAT(outcome.notices, HasSubstr(file.string() + " is damaged"));
  EXPECT_EQ(outcome.starts.size(), 2U);
  wants_stop = [](Rank, Step) { return false; };
  finish(4, 4, outcome.result.last_step);
}

TEST_F(LongRecord, IsReadByTheFirstResumeAfterItsPeriodThoughOthersCameBetween) {
  policy.period = 50;
  stop_in_pace_at(4, 100);
  const Path file = damage_a_stripe();
  const auto stored_times = [&] {
    return newest_mark_file(disk, folder(), list_record(disk, folder()))->content.record->checks.all_since;
  };
  const std::int64_t first = stored_times();
  date = date.load() + 50min;
  EXPECT_EQ(stop_at(4, 0).notices, "");
  EXPECT_EQ(stored_times(), first);
  date = date.load() + std::chrono::days(6);
  const Outcome outcome = stop_at(4, 0);
  EXPECT_THAT(outcome.notices, HasSubstr(file.string() + " is damaged"));
  EXPECT_EQ(outcome.starts.size(), 1U);
  EXPECT_EQ(stored_times(), date.load().count());
}

TEST_F(LongRecord, LiesOnAllDisksAndOutlastsEachRackAndAnyTwoDisks) {
  constexpr Machine machines = 6;
  const Step step = stop_in_pace_at(machines, 200);
  for (Machine machine = 1; machine < machines; ++machine) {
    EXPECT_GT(count_on(machine), 20U) << machine;
    EXPECT_LT(count_on(machine), 160U) << machine;
  }
  back_up();
  std::vector<std::vector<Machine>> losses;
  for (Machine one = 0; one < machines; ++one) {
    losses.push_back({one, (one + 1) % machines, (one + 2) % machines});
    if (one > 0) losses.push_back({0, one});
  }
  for (const std::vector<Machine>& lost : losses) {
    SCOPED_TRACE(testing::PrintToString(lost));
    put_back();
    for (const Machine machine : lost) fs::remove_all(folder(machine));
    EXPECT_EQ(finish(machines, machines, step).result.first_step, step);
  }
}

TEST_F(LongRecord, HasOnlyALostDisksPartCopiedAndToSeveralSurvivors) {
  constexpr Machine machines = 8;
  const Step step = stop_in_pace_at(machines, 400);
  std::vector<Step> before;
  for (Machine machine = 0; machine < machines; ++machine) before.push_back(count_on(machine));
  const Step part = std::exchange(before[2], 0);
  fs::remove_all(folder(2));
  finish(machines, machines, step);
  Step copied = 0;
  int receivers = 0;
  for (Machine machine = 0; machine < machines; ++machine) {
    copied += count_on(machine) - before[machine];
    receivers += count_on(machine) > before[machine] ? 1 : 0;
  }
  EXPECT_LT(part, step / 2);
  EXPECT_GE(copied, part);
  EXPECT_LE(copied, part + 20);  // A recovery also stores the steps that only the checkpoint has.
  EXPECT_GE(receivers, 4);
}

TEST_F(LongRecord, IsSafeWhileTheFirstDiskIsRefilledAndWholeThereAtTheEnd) {
  constexpr Machine machines = 6;
  stop_in_pace_at(machines, 300);
  fs::remove_all(folder(0));
  const Step step = stop_at(machines, 0).result.last_step;
  const Step held = stored_steps(disk, folder()).recorded;
  EXPECT_GT(held, 0U);
  EXPECT_LT(held, 100U);
  EXPECT_EQ(RecordReader(disk, folder()).last_step(), held);
  back_up();
  for (Machine first = 0; first < machines; ++first) {
    SCOPED_TRACE(first);
    put_back();
    for (Machine nth = 0; nth < machines / 2; ++nth) fs::remove_all(folder((first + nth) % machines));
    EXPECT_EQ(finish(machines, machines, step).result.first_step, step);
  }
  for (Machine first = 0; first < machines / 2; ++first) {  // Bug 2694.
    put_back();
    for (const Machine machine : {first, first + machines / 2}) fs::remove_all(folder(machine));
    EXPECT_EQ(finish(machines, machines, step).result.first_step, step) << first;
  }
  put_back();
  stop_in_pace_at(machines, 800);
  EXPECT_GE(stored_steps(disk, folder()).recorded, 800U);
}

TEST_F(LongRecord, GivesAnEarlierFormatTheDigestOfAllSamplesThoughTheFirstDiskIsLost) {
  constexpr Machine machines = 4;
  const Step step = stop_in_pace_at(machines, 40);
  fs::remove_all(folder(0));
  for (Machine machine = 1; machine < machines; ++machine) {
    for (const Path& checkpoint : checkpoints(machine)) {
      for (const Path& part : files_in(checkpoint, ".state")) drop_sample_digest(disk, part);
    }
  }
  EXPECT_EQ(finish(machines, machines, step + 10).result.first_step, step);
}

TEST_F(LongRecord, EndsOnAllDisksIfItOutgrowsItsHeadAfterTheLastSave) {
  constexpr Machine machines = 4;
  policy.period = 100;  // So the head is one segment, which ends with the save.
  finish(machines, machines, 20);
  policy.when = When::never;
  finish(machines, machines, 60);
  for (Machine machine = 0; machine < machines; ++machine) {
    const StoredSteps steps = stored_steps(disk, folder(machine));
    EXPECT_TRUE(steps.ended) << machine;
    EXPECT_EQ(steps.recorded, machine == 0 ? 60U : 0U) << machine;
  }
}

TEST_F(LongRecord, GoesBackToItsKeepersOnFewerDisks) {
  const Step step = stop_at(5, 100).result.last_step;
  for (const Machine machine : {3, 4}) take_in(disk, folder(1), folder(machine));
  fs::remove_all(folder(0));
  EXPECT_EQ(finish(3, 3, step).result.first_step, step);
  EXPECT_EQ(std::max(steps_on(1).whole_through(), steps_on(2).whole_through()), step);
}

TEST_F(LongRecord, LosesNoStepToAFailedCallWhileItIsRefilled) {
  constexpr Machine machines = 4;
  const Step step = stop_in_pace_at(machines, 20);
  fs::remove_all(folder(0));
  back_up();
  std::atomic<int> calls = 0;
  for (int nth = 0; nth <= calls && !HasFailure(); ++nth) {
    SCOPED_TRACE(nth);
    put_back();
    calls = 0;
    const auto fail_once = [&](const Path& path) {
      if (path.native().find(".spikes") != std::string::npos && calls++ == nth)
        throw BrokenFile("cannot use it");
    };
    before_disk = [&](std::string_view, const Path& path) { fail_once(path); };
    disk.before_read = fail_once;
    for (const Outcome& outcome : run_all(machines, machines, step))
      EXPECT_THAT(outcome.status, testing::AnyOf(0, 3));
    before_disk = [](std::string_view, const Path&) {};
    disk.before_read = [](const Path&) {};
    EXPECT_EQ(finish(machines, machines, step).result.first_step, step);
  }
}

TEST(CheckRules, SpareWhatWasReadRecentlyAndNeverMakeItYounger) {
  constexpr std::int64_t day = 86'400'000;
  constexpr std::int64_t now = 100 * day;
  const CheckRules rules({.calendar = [] { return RecordPolicy::CalendarTime(std::chrono::days(100)); }});
  struct Case {
    CheckTimes times;
    Step spared;
    std::int64_t all_since;
    bool is_overdue;
  };
  for (const auto& [times, spared, all_since, is_overdue] : {
           Case{{now - 5 * day}, max_step, now - 5 * day, false},
           Case{{now - 6 * day}, 0, now, false},
           Case{{now - 8 * day, now - day, 70}, 70, now - day, true},
           Case{{now - 8 * day, now - 6 * day, 70}, 0, now, true},
           Case{{now + 8 * day}, 0, now, true},
       }) {
    EXPECT_EQ(rules.spared_through(times), spared);
    EXPECT_EQ(rules.after_recovery(times).all_since, all_since);
    EXPECT_EQ(rules.is_overdue(times), is_overdue);
  }
}

TEST(StepSet, HasWhatAListOfAllStepsHas) {
  StepSet set;
  std::vector<bool> expected(41);
  for (std::uint64_t i = 0; i < 2000; ++i) {
    const auto after = static_cast<Step>(mix(3 * i) % 30);
    const StepRange range{after, after + static_cast<Step>(mix(3 * i + 1) % 10)};
    const bool adds = mix(3 * i + 2) % 2 == 0;
    adds ? set.add(range) : set.remove(range);
    std::fill(expected.begin() + range.after, expected.begin() + range.last, adds);
    std::vector<StepRange> ranges;
    for (Step step = 0; step < expected.size(); ++step) {
      if (!expected[step]) continue;
      if (ranges.empty() || ranges.back().last < step) ranges.push_back({step, step});
      ++ranges.back().last;
    }
    ASSERT_EQ(set.ranges(), ranges);
    ASSERT_EQ(set.whole_through(), expected[0] ? ranges[0].last : 0);
  }
}

}  // namespace
}  // namespace spikemux::test
