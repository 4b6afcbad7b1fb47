#include "simulator/engine/input/sum_block.hpp"

#include <gtest/gtest.h>

#include <random>

#include "engine/harness.hpp"

namespace spikemux::sim::test {
namespace {

TEST(SumBlock, ABatchThatRoundsIsUndoneAndLosesNoDigit) {
  const InputGrid grid(model_from(R"(
    [[population]]
    name = "A"
    size = 64
    model = "iaf_psc_exp"
    [[projection]]
    source = "A"
    target = "A"
    rule = "fixed_indegree"
    indegree = 1000
    weight = { distribution = "lognormal", mean = 0.0, std = 4.0 }
  )",
                                  3));
  ASSERT_GT(grid.planes(), 1U);
  const InputGeometry geometry(
      {.neurons_per_worker = 64, .workers = 2, .interval_steps = 15, .longest_delay = 15}, Sharing::by_source,
      grid, {});
  const std::size_t bytes = SumBlock::bytes_for(geometry, grid);
  std::mt19937 random(1);
  for (const unsigned rarity_of_tiny : {2, 100, 10'000}) {
    LargeArray<std::byte> memory(2 * bytes);
    SumBlock singly(geometry, grid, &memory[0]), in_batches(geometry, grid, &memory[bytes]);
    int undone = 0;
    for (int nth = 0; nth < 300; ++nth) {
      std::vector<std::pair<Cell, Amount>> batch(random() % 1100);
      for (auto& [cell, amount] : batch) {
        cell = geometry.row_of(1, false) + random() % 64;
        // The first batches make the blocks expect wide weights.
        const bool is_tiny = nth < 3 || random() % rarity_of_tiny == 0;
        const double quantum = is_tiny ? grid.quanta().back() : grid.quanta().front();
        amount = std::bit_cast<Amount>(static_cast<float>(quantum * static_cast<double>(random() >> 8)));
      }
      int passes = 0;
      const auto for_each = [&](const auto* /*sums*/, auto add) {
        ++passes;
        for (const auto& [cell, amount] : batch) add(cell, amount);
      };
      in_batches.add_all(false, batch.size(), for_each);
      undone += passes > 1 ? 1 : 0;
      singly.add_all(false, 0, for_each);
    }
    EXPECT_GT(undone, 2) << rarity_of_tiny;
    ASSERT_EQ(in_batches.settle(1), singly.settle(1));
    for (std::size_t plane = 0; plane < grid.planes(); ++plane) {
      const double *got = in_batches.sums_of(1, false, plane), *expected = singly.sums_of(1, false, plane);
      EXPECT_EQ(std::vector(got, got + 64), std::vector(expected, expected + 64)) << rarity_of_tiny;
    }
  }
}

}  // namespace
}  // namespace spikemux::sim::test
