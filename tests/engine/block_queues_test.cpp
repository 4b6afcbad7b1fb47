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
    for (const Cell end = next + 200'000 + round; next < end; ++next) {
      const auto block = static_cast<std::uint32_t>(mix(next) % blocks);
      ASSERT_TRUE(queues.has_room(1));
      queues.append(block, {next, 1});
      expected[block].push_back(next);
    }
    std::vector<Cell> found;
    queues.for_each(round % blocks, [&](Delivery delivery) { found.push_back(delivery.cell); });
    queues.clear(round % blocks);
    std::sort(found.begin(), found.end());
    EXPECT_TRUE(found == std::exchange(expected[round % blocks], {})) << "round " << round;
  }
  EXPECT_GT(queues.bytes(), 4U << 20);
}

}  // namespace
}  // namespace spikemux::sim
