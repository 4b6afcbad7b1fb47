// The mark lists the segments that count.
#include "checkpoint/files/segment_list.hpp"

#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using namespace checkpoint;

TEST(SegmentList, TakesOnlyTheListedEpochAndItsWriters) {
  SegmentList list(9);
  list.set({0, 30}, 4);
  list.set({10, 20}, 6);
  EXPECT_EQ(list.steps_of({{0, 40}, 4}), (std::vector<StepRange>{{0, 10}, {20, 30}}));
  EXPECT_EQ(list.steps_of({{15, 40}, 6}), (std::vector<StepRange>{{15, 20}}));
  EXPECT_EQ(list.steps_of({{25, 50}, 9}), (std::vector<StepRange>{{25, 50}}));
  for (const Epoch other : {3U, 5U, 7U, 10U}) EXPECT_TRUE(list.steps_of({{0, 40}, other}).empty());

  // A replaced process that has merged the first into the second goes on to remove the first.
  const std::vector<SegmentId> segments = {{{0, 10}, 4}, {{0, 18}, 4}};
  EXPECT_EQ(list.cover(segments, {0, 30}).at(0).segment, 1U);
}

class ListedSegments : public ToyRun {};

TEST_F(ListedSegments, ALaterEpochsOneIsNotReadInPlaceOfThem) {
  finish(1, 1, 40);
  const Path first = scratch.path() / "first";
  fs::copy(folder(), first, fs::copy_options::recursive);
  const Expected expected = simulate_plainly(model, 40);
  fs::remove_all(checkpoints().back());
  model.disturbed_from = 21;
  finish(1, 1, 40);
  for (const Path& file : files_in(folder(), ".spikes"))
    fs::copy(file, first / "record", fs::copy_options::skip_existing);
  EXPECT_EQ(read_record(first), expected.record);
}

TEST_F(ListedSegments, StayReadableAtEveryMomentOfARecoveryThatMergesThem) {
  for (Step step = 5; step <= 40; step += 5) finish(1, 1, step);  // the eighth makes them worth merging
  const Expected expected = simulate_plainly(model, 40);
  int removals = 0;
  disk.before_removal = [&](const Path& path) {
    removals += path.extension() == ".spikes" ? 1 : 0;
    EXPECT_EQ(read_record(folder()), expected.record);
  };
  before_disk = [&](std::string_view, const Path&) { EXPECT_EQ(read_record(folder()), expected.record); };
  RecordReader early(disk, folder());
  finish(1, 1, 40);
  EXPECT_EQ(removals, 8);
  EXPECT_EQ(read_rest(early), expected.record);
}

TEST_F(ListedSegments, TakeLittleRoomInTheMarkHoweverManyStepsAndCalls) {
  model.sources = 13;
  policy.period = 5;
  for (Step step = 5; step <= 400; step += 5) ASSERT_EQ(run_all(1, 1, step)[0].error, "");
  finish(1, 1, 1500);
  EXPECT_LT(fs::file_size(files_in(folder(), ".ended").at(0)), 700U);
  EXPECT_LT(files_in(folder(), ".spikes").size(), 40U);
}

}  // namespace
}  // namespace spikemux::test
