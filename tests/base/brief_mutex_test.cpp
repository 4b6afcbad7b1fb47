#include "spikemux/brief_mutex.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace spikemux {
namespace {

TEST(BriefMutex, ExcludesOthersAndWakesThoseThatFellAsleep) {
  BriefMutex mutex;
  int count = 0;
  make_thread_pool(4)->run([&](Worker /*worker*/) {
    for (int turn = 0; turn < 500; ++turn) {
      const std::lock_guard lock(mutex);
      const int before = count;
      if (turn == 0) std::this_thread::sleep_for(std::chrono::milliseconds(5));
      count = before + 1;
    }
  });
  EXPECT_EQ(count, 2000);
}

}  // namespace
}  // namespace spikemux
