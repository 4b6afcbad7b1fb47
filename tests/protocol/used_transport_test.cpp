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

TEST(UsedTransport, MeetsANewOneInARunWithAnIdOfItsOwn) {
  const auto scheduler = make_system_scheduler();
  LocalNetwork network(make_machines(2));
  const auto trial = [&](Transport& transport, std::uint64_t run) {
    Communicator communicator(transport, *scheduler, {.run = run, .timeout = std::chrono::seconds(20)});
    communicator.join();
    EXPECT_EQ(all_reduce(communicator, Channel::main, {run}, Reduction::sum)[0], 2 * run);
    communicator.leave();
  };
  run_threads(2, [&](Rank rank) {
    auto transport = network.attach(rank);
    trial(*transport, 1);
    if (rank == 1) {  // as if it were restarted
      transport.reset();
      transport = network.attach(rank);
    }
    trial(*transport, 2);
  });
}

}  // namespace
}  // namespace spikemux::test
