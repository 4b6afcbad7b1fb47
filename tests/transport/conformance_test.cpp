#include "transport/conformance.hpp"

#include "support/local_network.hpp"
#include "support/loopback.hpp"

namespace spikemux::test {
namespace {

class Conformance : public testing::TestWithParam<Scenario> {
 protected:
  static void run_on_loopback(const Machines& machines) {
    const Loopback loopback(machines);
    run_threads(machines.processes(),
                [&](Rank rank) { GetParam().run(*make_tcp_transport(loopback.options(rank))); });
  }
};

TEST_P(Conformance, InMemory) { run_ranks(make_machines(3), GetParam().run); }
TEST_P(Conformance, Tcp) { run_on_loopback(make_machines(3, 3)); }
TEST_P(Conformance, SharedMemory) { run_on_loopback(make_machines(3, 1)); }
TEST_P(Conformance, TcpAndSharedMemory) { run_on_loopback(make_machines(5, 2)); }

INSTANTIATE_TEST_SUITE_P(Every, Conformance, testing::ValuesIn(scenarios), testing::PrintToStringParamName());

TEST(SoloTransport, WaitsAndWakes) {
  const auto transport = make_solo_transport();
  EXPECT_EQ(transport->machines().processes(), 1);
  wake_ends_a_wait(*transport);
  an_idle_wait_lasts(*transport);
  EXPECT_THROW(send(*transport, 1, {}), UsageError);
}

}  // namespace
}  // namespace spikemux::test
