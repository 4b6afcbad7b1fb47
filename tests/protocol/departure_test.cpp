// A peer that has left while its last words were lost.
#include <gmock/gmock.h>

#include <thread>

#include "spikemux/communicator.hpp"
#include "support/local_network.hpp"
#include "support/loopback.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Rank 1 goes without a word. Its port closes too, unless it is to seem cut off.
void expect_wait(bool allows_departures, bool closes_port, const std::string& words) {
  const Loopback loopback(make_machines(2, 2));
  const auto scheduler = make_system_scheduler();
  const CommunicatorOptions options{.timeout = 3s};
  std::unique_ptr<Transport> other = make_tcp_transport(loopback.options(1));
  const std::unique_ptr<Transport> own = make_tcp_transport(loopback.options(0));
  Communicator group(*own, *scheduler, options);
  {
    Communicator peer(*other, *scheduler, options);
    const std::jthread joining([&] { peer.join(); });
    group.join();
  }
  if (closes_port) other.reset();
  if (allows_departures) group.allow_departures();
  EXPECT_THAT([&] { group.leave(); }, ThrowsMessage<PeerTimeout>(HasSubstr(words)));
}

TEST(Departure, EndsTheWaitEarlyOnlyIfItIsAllowedAndThePeerHasExited) {
  const std::jthread departed([] { expect_wait(true, true, "rank 1 on host1 for 2 s"); });
  const std::jthread crashed([] { expect_wait(false, true, "for 3 s"); });
  const std::jthread silent([] { expect_wait(true, false, "for 3 s"); });
}

}  // namespace
}  // namespace spikemux::test
