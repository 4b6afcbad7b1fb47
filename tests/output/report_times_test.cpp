#include "simulator/output/report_times.hpp"

#include <gtest/gtest.h>

namespace spikemux::sim {
namespace {

TEST(ReportTimes, GiveBothReadersTheRightNumberOfFrames) {
  for (const double interval : {0.001, 0.025, 0.1, 0.2, 0.3, 0.7, 1.0, 12.5}) {
    for (const std::uint64_t frames : {1, 3, 640, 550'000, 1'100'000}) {
      for (const double first : {interval, 100'000 + interval}) {
        SCOPED_TRACE(testing::Message() << frames << " of " << interval << " from " << first);
        const auto [start, stop, step] = report_times(first, interval, frames);
        EXPECT_EQ(start, first);
        EXPECT_NEAR(step, interval, frames < 1000 ? 0 : stop * 0x1p-52);
        EXPECT_EQ(static_cast<std::uint64_t>((stop - start) / step), frames);  // as BMTK counts
        std::uint64_t added = 0;                                               // and libsonata
        for (double time = start; time < stop - 1e-6; ++added) time += step;
        EXPECT_EQ(added, frames);
      }
    }
  }
}

}  // namespace
}  // namespace spikemux::sim
