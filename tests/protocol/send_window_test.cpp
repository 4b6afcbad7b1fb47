#include "exchange/group/send_window.hpp"

#include <gtest/gtest.h>

namespace spikemux::group {
namespace {

constexpr std::size_t most = 4 << 20;

/// The window after `flights` round trips. Each takes `delay` periods, and one more for each `queued` bytes.
std::size_t settled(int delay, std::size_t queued, int flights) {
  SendWindow window;
  for (Sequence first = 0; first < static_cast<Sequence>(flights); ++first) {
    const std::size_t bytes = window.bytes();
    for (std::size_t period = 0; period <= delay + bytes / queued; ++period)
      window.on_period(first, first + 1);
    window.widen(bytes, most);
  }
  return window.bytes();
}

// Bug 2702.
TEST(SendWindow, GrowsOnAPathWhoseDelayIsNotItsOwn) {
  for (const int delay : {0, 1, 2, 4, 7}) EXPECT_EQ(settled(delay, 2 * most, 30), most) << delay;
}

TEST(SendWindow, StaysSmallWhileItsOwnQueueDelaysIt) {
  for (int flights = 1; flights < 50; ++flights) EXPECT_LE(settled(0, 32 << 10, flights), 64U << 10);
}

}  // namespace
}  // namespace spikemux::group
