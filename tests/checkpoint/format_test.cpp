// The stored formats: files that an earlier version wrote, and files that nobody wrote.
#include <random>

#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/read_anything.hpp"
#include "checkpoint/toy_run.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::test {
namespace {

using namespace checkpoint;

Path version_one() { return Path(SPIKEMUX_SOURCE_DIR) / "tests" / "data" / "formats" / "1"; }

Bytes content_of(const Path& path) {
  const auto file = make_system_disk()->open(path);
  Bytes bytes(file->size());
  file->read(0, bytes);
  return bytes;
}

Bytes mutated(Bytes bytes, std::mt19937_64& random) {
  const auto position = [&] { return static_cast<std::ptrdiff_t>(random() % bytes.size()); };
  for (std::uint64_t changes = 1 + random() % 3; changes > 0 && !bytes.empty(); --changes) {
    const auto at = bytes.begin() + position();
    switch (random() % 8) {
      case 0:
        bytes.erase(at, bytes.end());
        break;
      case 1:
        bytes.erase(at);
        break;
      case 2:
        bytes.insert(at, 1 + random() % 9, std::byte{0xff});
        break;
      case 3:
        std::fill_n(at, std::min<std::ptrdiff_t>(8, bytes.end() - at), std::byte(random() % 2 * 0xff));
        break;
      default:
        *at ^= std::byte(1 << random() % 8);
    }
  }
  return bytes;
}

class Formats : public ToyRun {
 protected:
  Formats() { model = {.sources = 13, .largest_item_words = 4, .first_sampled_step = 34}; }
};

TEST_F(Formats, AVersionOneRunCanBeReadAndResumed) {
  std::filesystem::copy(version_one(), folder(), std::filesystem::copy_options::recursive);
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, 33).record);
  const Outcome outcome = finish(3, 1, 60);
  EXPECT_EQ(outcome.result.first_step, 33U);
  EXPECT_EQ(outcome.notices, "");
}

/// Each holds a run that was saved at step 40 and has finished at 50 without a checkpoint, in the folder 0,
/// and its branch from step 40 to 70 on two machines, in the folders 1 and 2.
class StoredVersion : public Formats, public testing::WithParamInterface<std::uint32_t> {
 protected:
  StoredVersion() {
    model.first_sampled_step = 1;
    std::filesystem::copy(version_one().parent_path() / std::to_string(GetParam()), scratch.path(),
                          std::filesystem::copy_options::recursive);
  }

  void turn_to_the_branch() {
    origin_on = [origin = folder()](Machine) { return Origin{origin}; };
    folder_of = [](Machine machine) { return 1 + machine; };
    model.kicked_from = 41;
  }
};

TEST_P(StoredVersion, IsReadWhole) {
  for (const Step last_step : {50U, 70U}) {
    EXPECT_EQ(format_of_mark(disk, folder()), GetParam());
    EXPECT_EQ(read_record(folder()), simulate_plainly(model, last_step).record);
    EXPECT_TRUE(read_samples(folder()) == simulate_plainly(model, last_step).samples);
    turn_to_the_branch();
  }
  EXPECT_EQ(open_checkpoint(disk, folder()).step, 70U);
}

TEST_P(StoredVersion, GivesTheResultOfARunThatHasFinishedWithoutACheckpoint) {
  policy.when = When::never;
  EXPECT_EQ(finish(3, 1, 50).result.first_step, 50U);
  needs_final_state = true;
  EXPECT_EQ(finish(2, 1, 50).result.first_step, 40U);
}

TEST_P(StoredVersion, KeepsABranchsFirstStepThoughItsOriginHasGoneOn) {
  EXPECT_EQ(finish(3, 1, 90).result.first_step, 40U);
  turn_to_the_branch();
  const Outcome outcome = finish(3, 2, 80);
  EXPECT_EQ(outcome.result.first_step, 70U);
  EXPECT_EQ(outcome.notices, "");

  // From here on its files say so, beside those that it had.
  EXPECT_EQ(stored_run(disk, folder()).value().origin.value().step, 40U);
  std::filesystem::remove_all(scratch.path() / "0");
  std::filesystem::remove_all(folder());
  EXPECT_EQ(finish(2, 2, 100).result.first_step, 80U);
}

TEST_P(StoredVersion, IsAnOrigin) {
  origin_on = [origin = folder()](Machine) { return Origin{origin, 40}; };
  folder_of = [](Machine) { return 3; };
  model.kicked_from = 41;
  EXPECT_EQ(finish(3, 1, 40).result.first_step, 40U);
  EXPECT_EQ(finish(3, 1, 60).result.first_step, 40U);
}

INSTANTIATE_TEST_SUITE_P(Versions, StoredVersion, testing::Values(4, 5));

/// Seals the file again, with one more field.
void add_field(const Path& path, std::uint64_t tag) {
  const Bytes bytes = content_of(path);
  const ByteView content = ByteView(bytes).first(bytes.size() - 2 * sizeof(std::uint64_t));
  const auto body_end = ByteReader(ByteView(bytes).subspan(content.size())).get<std::uint64_t>();
  const auto kind = ByteReader(content.subspan(12)).get<FileKind>();
  Bytes description;
  ByteWriter(description).raw(content.subspan(body_end));
  ByteWriter(description).varint(tag);
  ByteWriter(description).array(std::string("of a later version"));
  const auto disk = make_system_disk();
  disk->remove(path);
  const auto file = disk->create(path);
  file->write(0, content.first(body_end));
  seal(*file, kind, body_end, description);
}

TEST_F(Formats, AnUnknownFieldIsSkippedOrRefusedAsItsTagSays) {
  for (unsigned run = 0; const char* kind : {".state", ".spikes", ".summary", ".ended"}) {
    SCOPED_TRACE(kind);
    folder_of = [&run](Machine) { return run; };
    ++run;
    policy.when = When::periodic;
    finish(1, 1, 20);
    policy.when = When::never;
    finish(1, 1, 30);
    for (const Path& file : files_in(folder(), kind)) add_field(file, 1000);
    const Outcome outcome = finish(1, 1, 30);
    EXPECT_EQ(outcome.result.first_step, 30U);
    EXPECT_EQ(outcome.notices, "");

    for (const Path& file : files_in(folder(), kind)) add_field(file, 1001);
    const std::vector<Path> files = files_in(folder(), kind);
    const Outcome refused = run_all(1, 1, 30)[0];
    EXPECT_EQ(refused.status, 2);
    EXPECT_THAT(refused.error, testing::HasSubstr("only a later spikemux reads"));
    EXPECT_EQ(files_in(folder(), kind), files);
  }
}

TEST_F(Formats, EveryFlippedBitAndEveryTruncationIsNoticed) {
  finish(2, 1, 10);
  const Path segment = files_in(version_one(), ".spikes").at(0);
  const SegmentId id = SegmentId::parse(segment.filename().string()).value();
  for (const Path& file :
       {files_in(version_one(), ".state").at(0), files_in(folder(), ".state").at(0), segment}) {
    const auto accepts = [&](ByteView bytes) {
      return (file == segment ? read_as_segment(bytes, id) : read_as_part(bytes)).has_value();
    };
    Bytes bytes = content_of(file);
    ASSERT_TRUE(accepts(bytes));
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      bytes[bit / 8] ^= std::byte(1 << bit % 8);
      ASSERT_FALSE(accepts(bytes)) << file << ", bit " << bit;
      bytes[bit / 8] ^= std::byte(1 << bit % 8);
    }
    for (std::size_t size = 0; size < bytes.size(); ++size)
      ASSERT_FALSE(accepts(ByteView(bytes).first(size)));
  }
}

TEST_F(Formats, MutatedFilesAreReadOrRefusedEvenWithRightChecksums) {
  const auto bare = [](const Bytes& block) {
    Bytes bytes(block.begin(), block.begin() + offsetof(RecordBlockHeader, payload_bytes));
    ByteWriter(bytes).raw(ByteView(block).subspan(sizeof(RecordBlockHeader)));
    return bytes;
  };
  const Expected expected = simulate_plainly(model, 40);
  const std::string name = Mark{7, 20, 15, true, 3}.name();
  const ByteView name_bytes = text_bytes(name);

  finish(2, 1, 10);
  std::mt19937_64 random(1);
  for (const Bytes& seed :
       {content_of(files_in(folder(), ".state").at(0)), bare(pack(expected.record)),
        bare(pack(simulate_plainly({.sources = 13}, 7).samples)), Bytes(name_bytes.begin(), name_bytes.end()),
        content_of(files_in(version_one(), ".state").at(0))}) {
    ASSERT_GT(read_anything(seed), 0);
    int accepted = 0;
    constexpr int rounds = 10'000;
    for (int round = 0; round < rounds; ++round) accepted += read_anything(mutated(seed, random)) > 0 ? 1 : 0;
    EXPECT_GT(accepted, 0) << "the mutations never reached the end of a parser";
    EXPECT_LT(accepted, rounds / 2);
  }
}

}  // namespace
}  // namespace spikemux::test
