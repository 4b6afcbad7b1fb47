// The stored formats: files that an earlier version wrote, and files that nobody wrote.
#include <random>

#include "checkpoint/read_anything.hpp"
#include "checkpoint/toy_run.hpp"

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
