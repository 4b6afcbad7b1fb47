// The check that a shared folder's locks reach the other machines.
#include "launch/folder/guards/lock_probe.hpp"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "launch/folder.hpp"

namespace spikemux::launch {
namespace {

TEST(LockProbe, MembersThatFindAnOldFileTogetherSeeEachOther) {
  const TestFolder folder;
  folder.write("lock-probe", "a crash");
  std::latch ready(2);
  const auto hold = [&] {
    ready.arrive_and_wait();
    try {
      return std::make_unique<LockProbe>(folder.path());
    } catch (const InputError&) {
      return std::unique_ptr<LockProbe>();
    }
  };
  auto other = std::async(std::launch::async, hold);
  const auto own = hold();
  EXPECT_FALSE(other.get() != nullptr && own != nullptr);
}

TEST(LockProbe, AnOldFileKeepsNobodyOut) {
  const TestFolder folder;
  folder.write("lock-probe", "a crash");
  EXPECT_NO_THROW(LockProbe{folder.path()});
}

}  // namespace
}  // namespace spikemux::launch
