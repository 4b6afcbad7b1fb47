#include "exchange/routing/block.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace spikemux::routing {
namespace {

/// Returns the block's size.
std::size_t check_round_trip(std::uint32_t sources, Interval interval, std::size_t count,
                             std::mt19937_64& random) {
  const KeyCoder coder(interval);
  std::vector<std::pair<std::uint32_t, Step>> spikes;
  std::vector<Key> keys;
  for (std::size_t i = 0; i < count; ++i) {
    spikes.emplace_back(random() % sources, interval.first + random() % interval.steps());
    if (i == 1) spikes.back() = {sources - 1, interval.last};
    keys.push_back(coder.key(spikes.back().first, spikes.back().second));
  }
  std::sort(spikes.begin(), spikes.end());
  std::vector<Key> scratch;
  sort_keys(keys, coder.limit(sources), scratch);
  Bytes block;
  write_block(keys, coder.limit(sources), block);

  std::vector<std::pair<std::uint32_t, Step>> read;
  BlockReader(block, coder.limit(sources)).for_each([&](Key key) {
    read.emplace_back(coder.index(key), coder.step(key, coder.index(key)));
  });
  EXPECT_TRUE(read == spikes) << sources << " sources, " << interval.steps() << " steps, " << count
                              << " spikes";
  return block.size();
}

TEST(Block, KeepsEverySpikeUpToTheLimits) {
  std::mt19937_64 random(1);
  for (const std::uint32_t sources : {1U, 2U, 1000U, 15'625U, 1U << 31}) {
    for (const Interval interval : {Interval{7, 7}, {1, 2}, {16, 30}, {1, 10'000}, {1, max_step}}) {
      for (const std::size_t count : {0, 1, 2, 47, 49, 117, 5000})
        check_round_trip(sources, interval, count, random);
    }
  }
}

TEST(Block, TakesUnder1Point6BytesAnEntryAtTheTargetSize) {
  std::mt19937_64 random(2);
  constexpr std::size_t length_bytes = 2;
  std::size_t bytes = 0;
  for (int i = 0; i < 256; ++i) bytes += length_bytes + check_round_trip(15'625, {1, 15}, 117, random);
  EXPECT_LT(bytes, 1.6 * 256 * 117);
}

}  // namespace
}  // namespace spikemux::routing
