#include "simulator/output/source_order.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "spikemux/digest.hpp"

namespace spikemux::sim {
namespace {

TEST(SourceOrder, IsStableInMemoryAndThroughAFile) {
  using Row = std::tuple<SourceId, SourceId, double>;
  SourceOrder order(100);
  for (const SourceId count : {1234, 0, 100, 101, 12'345, 7}) {
    std::vector<Row> expected, drained;
    for (SourceId target = 0; target < count; ++target) {
      const auto source = static_cast<SourceId>(mix(target + count) % 37);
      order.add({source, target, 0.5 * target});
      expected.emplace_back(source, target, 0.5 * target);
    }
    std::ranges::sort(expected);
    order.drain([&](std::span<const SourceOrder::Weight> rows) {
      for (const SourceOrder::Weight& row : rows) drained.emplace_back(row.source, row.target, row.weight);
    });
    EXPECT_EQ(drained, expected);
  }
}

}  // namespace
}  // namespace spikemux::sim
