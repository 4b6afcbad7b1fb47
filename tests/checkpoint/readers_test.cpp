// What is read from a run's folder outside the run.
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/toy_run.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using Readers = ToyRun;

TEST_F(Readers, RefuseAFolderThatMixesTwoModels) {
  finish(2, 1, 40);
  const Path other = folder();
  model.seed = 2;
  folder_of = [](Machine) { return 1; };
  finish(2, 1, 40);
  EXPECT_EQ(stored_steps(disk, folder()).label, 2U);

  fs::copy(other / "checkpoints", folder() / "checkpoints", fs::copy_options::recursive);
  EXPECT_THROW(open_checkpoint(disk, folder()), InputError);
  EXPECT_THROW(origin_in(disk, folder()), InputError);
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, 40).record);
  fs::copy(other / "record", folder() / "record", fs::copy_options::recursive);
  EXPECT_THROW(read_record(folder()), InputError);
}

TEST_F(Readers, NeverGoOnInTheNextRunOfTheirFoldersName) {
  finish(2, 1, 60);
  RecordReader reader(disk, folder());
  ASSERT_FALSE(reader.next().empty());
  fs::remove_all(folder());
  ++model.seed;
  finish(2, 1, 60);
  EXPECT_THROW(read_rest(reader), FormatError);
}

TEST_F(Readers, NeverGoOnInTheNextWrittenRecordOfTheirFoldersName) {
  const auto write = [&](Step last_step) {
    RecordWriter writer(disk, folder());
    writer.add(std::array{Spike{.step = last_step / 2}});
    writer.finish(last_step);
  };
  write(10);
  RecordReader reader(disk, folder());
  fs::remove_all(folder());
  write(12);
  EXPECT_THROW(read_rest(reader), FormatError);
}

TEST_F(Readers, RefuseTwoWrittenRecordsWithoutADigest) {
  RecordWriter(disk, folder(0)).finish(10);
  RecordWriter(disk, folder(1)).finish(8);
  fs::copy(folder(1), folder(0), fs::copy_options::recursive);
  EXPECT_THROW(read_record(folder()), InputError);
}

TEST_F(Readers, KeepACheckpointOfManyPartsThatTheRunRemoves) {
  const checkpoint::CheckpointId saved{.step = 5, .parts = 300, .epoch = 1};
  const Placement placement = Placement::round_robin(saved.parts, saved.parts);
  const Path parts = folder() / "checkpoints" / saved.name();
  for (const Path& each : {parts, folder() / "record"}) disk.make_folder(each);
  for (Rank rank = 0; rank < saved.parts; ++rank) {
    checkpoint::PartWriter part(disk, parts / checkpoint::PartName{rank}.name(), placement, rank);
    part.add(rank, bytes_of(rank));
    part.seal({.checkpoint = saved, .part = rank, .sources = saved.parts}, {}, {}, {});
    part.output().publish();
  }
  checkpoint::put_mark(disk, folder(), {.epoch = saved.epoch, .saved = saved.step});

  const StoredCheckpoint stored = open_checkpoint(disk, folder());
  fs::remove_all(folder() / "checkpoints");
  Bytes item;
  for (SourceId id = 0; id < saved.parts; ++id) {
    stored.items->read(id, item);
    ASSERT_EQ(ByteReader(item).get<Rank>(), id);
  }
}

TEST_F(Readers, OpenACheckpointOfARunThatSavesThriceForEachListing) {
  finish(2, 1, 20);
  Step last_step = 20;
  WatchedDisk slow([](std::string_view, const Path&) {});
  slow.before_list = [&] {
    if (last_step > 3000) throw Error("it never catches up");
    finish(2, 1, last_step += 60);
  };
  EXPECT_GT(open_checkpoint(slow, folder()).step, 20U);
}

TEST_F(Readers, TakeNoUnsavedCheckpointForALostOne) {
  finish(2, 1, 40);
  fs::rename(folder() / "record", scratch.path() / "record");
  fs::copy(scratch.path() / "record", folder() / "record");
  finish(2, 1, 60);
  fs::remove_all(folder() / "record");
  fs::rename(scratch.path() / "record", folder() / "record");
  EXPECT_EQ(open_checkpoint(disk, folder()).step, 40U);
  fs::remove_all(checkpoints().front());
  EXPECT_THROW(open_checkpoint(disk, folder()), InputError);
}

TEST_F(Readers, LookAgainIfAListingMissesTheMarkThatIsBeingReplaced) {
  finish(1, 1, 40);
  int misses = 2;
  disk.after_list = [&](std::vector<std::string>& names) {
    if (misses-- > 0) std::erase_if(names, [](const std::string& name) { return name.starts_with("saved"); });
  };
  EXPECT_EQ(last_saved_step(disk, folder()), 40U);
}

}  // namespace
}  // namespace spikemux::test
