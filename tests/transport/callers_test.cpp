// A caller that knows the secret, but may not be the process that the list of endpoints means.
#include <gtest/gtest.h>

#include "transport/pair.hpp"

namespace spikemux::test {
namespace {

void call_all_back(TcpOptions& options) { options.calls_back = TcpOptions::CallsBack::all; }

TEST(Callers, OneThatClaimsAnothersRankIsDisplaced) {
  Pair pair(2);
  for (const Rank rank : {0, 1}) pair.start(rank, call_all_back);
  const ReservedPort elsewhere;
  bool is_displaced = false;
  TcpOptions options = pair.loopback.options(1);
  call_all_back(options);
  options.listener = elsewhere.duplicate();
  options.on_displaced = [&] { is_displaced = true; };
  const auto usurper = make_tcp_transport(options);
  Mailbox its_box;
  send(*usurper, 0, pattern(10, 0));
  EXPECT_TRUE(pair.serve([&] {
    usurper->poll(its_box);
    return is_displaced || !pair.boxes[0].messages[1].empty();
  }));
  EXPECT_TRUE(pair.boxes[0].messages[1].empty());
  EXPECT_TRUE(pair.passes(1));
}

TEST(Callers, OneWithTheSameListNeedNotBeReachable) {
  Pair pair(2);
  const ReservedPort elsewhere;
  pair.start(0, call_all_back);
  pair.start(1, [&](TcpOptions& options) {
    call_all_back(options);
    options.listener = elsewhere.duplicate();
  });
  EXPECT_TRUE(pair.passes(1));
}

}  // namespace
}  // namespace spikemux::test
