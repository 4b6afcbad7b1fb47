#include "simulator/engine/block_queues.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "spikemux/digest.hpp"

namespace spikemux::sim {
namespace {

// Large enough that full chunks are first kept in place and later streamed out.
TEST(BlockQueues, GiveBackAllThatWasAppendedInAnyChunk) {
  constexpr std::uint32_t blocks = 5;
  BlockQueues queues(blocks, 16 << 20);
  std::vector<std::vector<Cell>> expected(blocks);
  Cell next = 0;
  for (std::uint32_t round = 0; round < 2 * blocks; ++round) {
    for (const Cell end = next + 270'000 + round; next < end; ++next) {
      const auto block = static_cast<std::uint32_t>(mix(next) % blocks);
      ASSERT_TRUE(queues.has_room(1));
      queues.append(block, {70'000 + next % 65'536, static_cast<float>(next)});
      expected[block].push_back(next);
    }
    std::vector<Cell> found;
    queues.for_each(round % blocks, 70'000, [&](Cell cell, float weight) {
      found.push_back(static_cast<Cell>(weight));
      EXPECT_EQ(cell, found.back() % 65'536);
    });
    queues.clear(round % blocks);
    std::sort(found.begin(), found.end());
    EXPECT_TRUE(found == std::exchange(expected[round % blocks], {})) << "round " << round;
  }
  EXPECT_GT(queues.bytes(), 4U << 20);
}

}  // namespace
}  // namespace spikemux::sim
