#include "spikemux/record.hpp"

#include <gtest/gtest.h>

#include <random>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/segment.hpp"
#include "checkpoint/record/spike_merge.hpp"
#include "checkpoint/scratch.hpp"

namespace spikemux::test {
namespace {

using namespace checkpoint;

std::vector<Spike> random_spikes(std::size_t count, Step steps, SourceId sources) {
  std::mt19937 random(count);
  std::vector<Spike> spikes(count);
  for (Spike& spike : spikes) spike = {Step(1 + random() % steps), SourceId(random() % sources)};
  return spikes;
}

std::vector<Spike> sorted(std::vector<Spike> spikes) {
  std::sort(spikes.begin(), spikes.end());
  return spikes;
}

class Record : public testing::Test {
 protected:
  void write(std::span<const Spike> spikes, Step last_step) {
    RecordWriter writer(*disk, folder);
    for (std::size_t at = 0; at < spikes.size(); at += 777) {
      writer.add(spikes.subspan(at, std::min<std::size_t>(777, spikes.size() - at)));
    }
    writer.finish(last_step);
  }

  Scratch scratch;
  Path folder = scratch.path() / "new" / "run";
  std::unique_ptr<Disk> disk = make_system_disk();
};

TEST_F(Record, ComesBackAsWrittenInAboutTwoBytesASpike) {
  const auto spikes = sorted(random_spikes(200'000, 100, 4'000'000));
  write(spikes, 120);
  EXPECT_EQ(RecordReader(*disk, folder).last_step(), 120U);
  EXPECT_EQ(read_record(folder), spikes);
  EXPECT_LT(std::filesystem::file_size(files_in(folder, ".spikes").at(0)), 2 * spikes.size());
}

TEST_F(Record, KeepsBurstsMultiplicitiesAndTheLargestNumbers) {
  auto spikes = sorted(random_spikes(100'000, 2, 50));
  spikes.push_back({max_step, max_sources - 1});
  write(spikes, max_step);
  EXPECT_EQ(read_record(folder), spikes);
}

TEST_F(Record, KeepsSamplesBesideSpikesInAboutNineBytesEach) {
  const auto spikes = sorted(random_spikes(40'000, 100, 5000));
  std::vector<Sample> samples;
  RecordWriter writer(*disk, folder);
  for (Step step = 1; step <= 110; ++step) {
    for (SourceId source = 0; source < 500; ++source)
      samples.push_back({step, 0x87654321, source, 1, 1.0 / step});
    writer.add(within<Spike>(spikes, {step - 1, step}), within<Sample>(samples, {step - 1, step}));
  }
  writer.finish(120);
  EXPECT_EQ(read_record(folder), spikes);
  EXPECT_TRUE(read_samples(folder) == samples);
  EXPECT_LT(std::filesystem::file_size(files_in(folder, ".spikes").at(0)), 21 * samples.size() / 2);
}

/// One step, of several blocks.
std::vector<Sample> crowded_step() {
  std::vector<Sample> samples;
  for (const SourceId source : {0U, 1U, 500U, 4'000'000'000U}) {
    for (std::uint32_t index = 0; index < 5000; ++index)
      samples.push_back({7, 3, source, index, 1.0 / (index + 1)});
  }
  samples.push_back({7, 4, 0, ~0U, 1});
  samples.push_back({7, 4, ~0U, ~0U, 2});
  return samples;
}

TEST_F(Record, GivesEachSampleOnceIfItsSegmentIsReplacedWithinAStep) {
  const std::vector<Sample> samples = crowded_step();
  RecordWriter writer(*disk, folder);
  writer.add({}, samples);
  writer.finish(9);
  const Path first = files_in(folder, ".spikes").at(0);
  RecordReader reader(*disk, folder);
  std::span<const Sample> batch = reader.next_samples();
  ASSERT_LT(batch.size(), samples.size() / 2);

  SegmentWriter replacement(*disk, first.parent_path(), {{0, 9}, 1}, {});
  replacement.append(pack<Sample>({samples.begin(), samples.begin() + 100}));
  replacement.append(pack<Sample>({samples.begin() + 100, samples.end()}));
  replacement.finish();
  put_mark(*disk, folder, {.epoch = 1, .held = 9, .ended = true});
  std::filesystem::resize_file(first, 0);  // as a file server shows a removed file to its reader

  std::vector<Sample> read;
  for (; !batch.empty(); batch = reader.next_samples()) read.insert(read.end(), batch.begin(), batch.end());
  EXPECT_TRUE(read == samples);
}

TEST_F(Record, MayBeEmptyOrAbsent) {
  EXPECT_EQ(RecordReader(*disk, folder).last_step(), 0U);
  write({}, 40);
  EXPECT_EQ(RecordReader(*disk, folder).last_step(), 40U);
  EXPECT_TRUE(read_record(folder).empty());
}

TEST_F(Record, SkipsAhead) {
  const auto spikes = sorted(random_spikes(100'000, 1000, 5000));
  write(spikes, 1000);
  RecordReader reader(*disk, folder);
  reader.skip_to(700);
  const auto expected = within<Spike>(spikes, {699, 1000});
  EXPECT_EQ(read_rest(reader), std::vector(expected.begin(), expected.end()));
}

TEST_F(Record, ReportsDamageAndLoss) {
  write(sorted(random_spikes(1000, 100, 5000)), 100);
  const Path file = files_in(folder, ".spikes").at(0);
  spoil(file);
  EXPECT_THROW(read_record(folder), FormatError);
  std::filesystem::remove(file);
  EXPECT_THROW(read_record(folder), FormatError);
}

TEST_F(Record, ReportsALostMark) {
  write(sorted(random_spikes(1000, 100, 5000)), 100);
  std::filesystem::remove(files_in(folder, ".ended").at(0));
  EXPECT_THROW(read_record(folder), FormatError);
}

TEST_F(Record, RefusesSpikesOutOfOrderAndASecondRecord) {
  RecordWriter writer(*disk, folder);
  writer.add(std::vector<Spike>{{5, 1}});
  EXPECT_THROW(writer.add(std::vector<Spike>{{5, 0}}), UsageError);
  EXPECT_THROW(writer.finish(4), UsageError);
  writer.finish(5);
  EXPECT_THROW(RecordWriter(*disk, folder), InputError);
}

TEST_F(Record, MergesSequencesWithinARange) {
  std::vector<Spike> all;
  std::vector<Bytes> sequences;
  for (const std::size_t count : {0, 3, 40'000, 70'000, 900}) {
    const auto spikes = random_spikes(count, 3000, 100'000);
    all.insert(all.end(), spikes.begin(), spikes.end());
    sequences.push_back(pack<Spike>(spikes));
  }
  const auto expected = within<Spike>(all = sorted(all), {100, 2900});
  EXPECT_EQ(merge_spikes(sequences, {100, 2900}), pack<Spike>({expected.begin(), expected.end()}));

  const std::vector<StepRange> slices = {{100, 101}, {101, 1500}, {1500, 2900}};
  const std::vector<Bytes> sliced = slice_spikes(sequences, slices);
  for (std::size_t i = 0; i < slices.size(); ++i) {
    const auto share = within<Spike>(all, slices[i]);
    EXPECT_EQ(sliced.at(i), pack<Spike>({share.begin(), share.end()}));
  }
}

TEST(Cover, PrefersLaterEpochsThenLongerSegmentsAndStopsAtAGap) {
  const std::vector<SegmentId> segments = {
      {{0, 10}, 1}, {{10, 20}, 1}, {{0, 40}, 1}, {{25, 30}, 2}, {{41, 50}, 2}};
  std::vector<std::pair<std::size_t, Step>> ends;
  for (const SegmentPiece& piece : cover(segments, {0, 50}))
    ends.emplace_back(piece.segment, piece.range.last);
  EXPECT_EQ(ends, (decltype(ends){{2, 25}, {3, 30}, {2, 40}}));
}

}  // namespace
}  // namespace spikemux::test
