#include "spikemux/record.hpp"

#include <gtest/gtest.h>

#include <random>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/segment.hpp"
#include "checkpoint/record/spike_merge.hpp"
#include "checkpoint/scratch.hpp"
#include "checkpoint/watched_disk.hpp"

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

/// Cuts the spikes into segments of so many steps.
void write_in_segments(Disk& disk, const Path& folder, std::span<const Spike> spikes, Step steps, Step last) {
  disk.make_folder(folder / "record");
  for (Step after = 0; after < last; after += steps) {
    const StepRange range{after, after + steps};
    const auto own = within(spikes, range);
    const auto file = disk.create(folder / "record" / SegmentId{range, 1}.name());
    const Bytes blocks = pack<Spike>({own.begin(), own.end()});
    file->write(body_offset, blocks);
    Bytes fixed;
    ByteWriter(fixed).put(SegmentId{range, 1});
    ByteWriter(fixed).put(Digest{0});
    seal(*file, FileKind::segment, body_offset + blocks.size(), encode_description(fixed, {}));
  }
  put_mark(disk, folder, {.epoch = 1, .held = last, .ended = true});
}

TEST_F(Record, GivesTheSameOnAnyThreadsWithAnyFilter) {
  // Differences of one, two and three bytes.
  for (const SourceId sources : {20'000U, 300'000U, 40'000'000U}) {
    const auto spikes = sorted(random_spikes(1'500'000, 1000, sources));
    const Path run = folder / std::to_string(sources);
    write_in_segments(*disk, run, spikes, 250, 1000);
    std::vector<bool> wanted(sources / 2);
    for (SourceId source = 1000; source < wanted.size(); source += 3) wanted[source] = true;
    std::vector<Spike> expected;
    std::ranges::copy_if(within<Spike>(spikes, {99, 900}), std::back_inserter(expected),
                         [&](Spike spike) { return spike.source < wanted.size() && wanted[spike.source]; });
    for (const unsigned threads : {1, 3}) {
      RecordReader all(*disk, run, threads);
      EXPECT_TRUE(read_rest(all) == spikes);
      RecordReader some(*disk, run, threads);
      some.skip_to(100);
      some.stop_after(900);
      some.keep_only(wanted);
      EXPECT_TRUE(read_rest(some) == expected);
    }
  }
}

TEST_F(Record, GivesAllBeforeDamageThatItHasReadAhead) {
  const auto spikes = sorted(random_spikes(1'500'000, 1000, 300'000));
  write_in_segments(*disk, folder, spikes, 100, 1000);
  flip_bit(files_in(folder, ".spikes").at(7), 100);
  RecordReader reader(*disk, folder, 3);
  std::size_t given = 0;
  const auto read_all = [&] {
    for (auto batch = reader.next(); !batch.empty(); batch = reader.next()) given += batch.size();
  };
  EXPECT_THROW(read_all(), FormatError);
  EXPECT_EQ(given, within<Spike>(spikes, {0, 700}).size());
}

TEST_F(Record, OpensFewOfManySegmentsForAFewStepsAndChecksTheRunOfEach) {
  const auto spikes = sorted(random_spikes(20'000, 1000, 5000));
  write_in_segments(*disk, folder, spikes, 1, 1000);
  int opened = 0;
  WatchedDisk watched([](std::string_view, const Path&) {});
  watched.before_read = [&](const Path& path) { opened += path.extension() == ".spikes" ? 1 : 0; };
  RecordReader reader(watched, folder);
  reader.skip_to(500);
  reader.stop_after(502);
  const auto expected = within<Spike>(spikes, {499, 502});
  EXPECT_EQ(read_rest(reader), std::vector(expected.begin(), expected.end()));
  EXPECT_GT(opened, 3);
  EXPECT_LT(opened, 140);

  std::filesystem::remove(files_in(folder, ".spikes").at(1));
  SegmentWriter(*disk, folder / "record", {{1, 2}, 1}, {.digest = 7}).finish();
  EXPECT_THROW(read_record(folder), FormatError);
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
