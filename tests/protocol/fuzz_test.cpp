#include <gtest/gtest.h>

#include "protocol/fuzz_readers.hpp"
#include "protocol/live_run.hpp"

namespace spikemux::test {
namespace {

Bytes mutate(Bytes bytes, std::mt19937_64& random) {
  for (std::uint64_t edits = 1 + random() % 3; edits > 0 && !bytes.empty(); --edits) {
    const std::size_t at = random() % bytes.size();
    switch (random() % 5) {
      case 0:
        bytes.resize(at);
        break;
      case 1:
        bytes.insert(bytes.begin() + at, random() % 12, static_cast<std::byte>(random()));
        break;
      case 2:
        bytes[at] = random() % 2 == 0 ? std::byte{0} : std::byte{0xff};
        break;
      default:
        bytes[at] ^= std::byte{1} << random() % 8;
    }
  }
  return bytes;
}

std::vector<Bytes> valid_inputs() {
  const FuzzedRun run;
  std::vector<Bytes> inputs;
  for (const std::uint32_t spikes : {0, 3, 40, 500}) {
    Bytes& frame = inputs.emplace_back();
    ByteWriter writer(frame);
    routing::FrameHead(run.interval, {}).write(writer);
    routing::ArcWriter blocks(frame, 0, 3);
    for (int origin = 0; origin < 3; ++origin) {
      std::vector<routing::Key> keys;
      for (std::uint32_t i = 0; i < spikes; ++i) keys.push_back(i * i / 20 + origin);
      Bytes block;
      routing::write_block(keys, run.sources * run.interval.steps(), block);
      blocks.add(origin, block);
    }
    blocks.finish();
  }
  for (const std::uint32_t word : {0x5U, 0x0U, ~0U}) {
    routing::SourceSet::Words bitmap(32, word);
    bitmap[3] = 0x111;
    bitmap[31] &= 0xff;
    ByteWriter writer(inputs.emplace_back());
    routing::SourceSet(bitmap, run.sources).write(writer);
  }
  inputs.push_back(
      encode(group::Status{9, 8, Duration(5), 150, 120, Channel::main, true, true, {0, 401, 7, 90}}));
  inputs.push_back(encode(group::Verdict{group::Verdict::Cause::timed_out, 2, 0, {1, 3}, "no answer"}));
  return inputs;
}

TEST(Fuzz, ReadersRefuseOrStayWithinBounds) {
  std::mt19937_64 random(1);
  for (const Bytes& input : valid_inputs()) {
    ASSERT_GT(fuzz_readers(input), 0);
    for (int i = 0; i < 3000; ++i) fuzz_readers(mutate(input, random));
  }
}

TEST(Fuzz, MutatedCopiesOfRealMessagesDoNotDisturbARun) {
  LiveRun run({6, 3});
  run.network.set_mangle([](const Bytes& message, std::mt19937_64& random) {
    return std::vector<Bytes>{mutate(message, random), mutate(message, random), message,
                              mutate(message, random)};
  });
  ASSERT_TRUE(run.advances());
  const Epoch epoch = run[0].epoch;
  EXPECT_TRUE(eventually([&] { return run[0].received_step > 2000; }));
  EXPECT_EQ(run[0].epoch, epoch);
  run.finish();
}

}  // namespace
}  // namespace spikemux::test
