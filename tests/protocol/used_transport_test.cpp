#include <gtest/gtest.h>

#include "protocol/group.hpp"

namespace spikemux::test {
namespace {

TEST(UsedTransport, ServesANewCommunicatorWhileAPeerStillHasItsLast) {
  const auto scheduler = make_system_scheduler();
  run_ranks(make_machines(3, 2), [&](Transport& transport) {
    for (Rank slow = 0; slow < 3; ++slow) {
      Communicator communicator(transport, *scheduler, {.timeout = std::chrono::seconds(20)});
      communicator.join();
      EXPECT_EQ(all_reduce(communicator, Channel::main, {slow}, Reduction::sum)[0], 3 * slow);
      communicator.leave();
      if (communicator.rank() == slow) scheduler->sleep(std::chrono::milliseconds(400));
    }
  });
}

}  // namespace
}  // namespace spikemux::test
