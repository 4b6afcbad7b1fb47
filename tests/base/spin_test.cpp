#include "base/spin.hpp"

#include <gtest/gtest.h>

namespace spikemux {
namespace {

using namespace std::chrono_literals;

TEST(SpinBudget, IsCutOnlyWhileVainSpinsTakeHalfOfTheTime) {
  SpinBudget budget;
  TimePoint now(1h);
  const auto fail_every = [&](Duration period, int times) {
    for (; times > 0; --times, now += period) budget.on_vain_spin(budget.allow(2ms, now), now);
    return budget.allow(2ms, now);
  };
  EXPECT_EQ(fail_every(5ms, 1000), 2ms);
  EXPECT_EQ(fail_every(3ms, 30), SpinBudget::brief);
  EXPECT_EQ(budget.allow(10us, now), 10us);
  EXPECT_EQ(fail_every(300us, 1000), SpinBudget::brief);
  EXPECT_EQ(fail_every(5ms, 50), 2ms);
}

}  // namespace
}  // namespace spikemux
