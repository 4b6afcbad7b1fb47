// Whoever does not belong to the run is turned away, and does not disturb it.
#include <gmock/gmock.h>

#include "transport/handshake.hpp"
#include "transport/pair.hpp"

namespace spikemux::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Descriptor call(const ReservedPort& port, ByteView words) {
  Descriptor stranger(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address = loopback_address(port.number());
  require(connect(stranger.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
  ::send(stranger.get(), words.data(), words.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  return stranger;
}

bool was_hung_up_on(const Descriptor& stranger) {
  std::array<char, 256> answer{};
  const ssize_t size = recv(stranger.get(), answer.data(), answer.size(), MSG_DONTWAIT);
  return size == 0 || (size < 0 && errno != EAGAIN);
}

void expect_refusal(Machine machines, const std::function<void(TcpOptions&)>& change,
                    const std::string& cause) {
  Pair pair(machines);
  pair.start(0, change);
  pair.start(1);
  send(*pair.ends[0], 1, {});
  ASSERT_TRUE(pair.serve([&] { return !pair.refusals[0].empty() && !pair.refusals[1].empty(); }));
  pair.serve_for(100ms);
  for (const Rank rank : {0, 1}) {
    EXPECT_THAT(pair.refusals[rank], ElementsAre(HasSubstr(cause)));
    EXPECT_TRUE(pair.boxes[rank].links.empty() && pair.boxes[rank].messages.empty());
  }
}

TEST(Access, BothEndsLearnWhyOnce) {
  for (const Machine machines : {1, 2}) {
    expect_refusal(
        machines, [](TcpOptions& options) { options.secret.pop_back(); }, "another secret");
    expect_refusal(
        machines, [](TcpOptions& options) { ++options.run; }, "another run");
  }
}

TEST(Access, AnotherGenerationOfTheRunIsTurnedAwayWithoutAComplaint) {
  for (const Machine machines : {1, 2}) {
    Pair pair(machines);
    const auto move_on = [](TcpOptions& options) { options.generation = 1; };
    pair.start(0, move_on);
    pair.start(1);
    send(*pair.ends[0], 1, {});
    pair.ends[0]->send_datagram(1, pattern(10, 0));
    pair.serve_for(100ms);
    EXPECT_TRUE(pair.boxes[1].links.empty() && pair.boxes[1].messages.empty());
    pair.start(1, move_on);
    pair.connect();
    EXPECT_THAT(pair.refusals, testing::Each(testing::IsEmpty()));
  }
}

TEST(Access, StrangersAreBoundedAndLeaveTheLinkAlone) {
  Pair pair(2);
  pair.connect();
  const std::size_t descriptors = open_descriptors().size();
  const LinkHello as_rank_0 = Credentials(pair.loopback.options(0)).greet(1);
  Bytes with_false_proof;
  ByteWriter(with_false_proof).put(as_rank_0);
  ByteWriter(with_false_proof).raw(pattern(5000, 2));

  for (const Bytes& words : {pattern(100'000, 1), with_false_proof}) {
    const Descriptor stranger = call(pair.loopback.port(1), words);
    EXPECT_TRUE(pair.serve([&] { return was_hung_up_on(stranger); }));
  }
  EXPECT_THAT(pair.refusals[1], ElementsAre(HasSubstr("protocol"), HasSubstr("secret")));

  std::vector<Descriptor> half_open;
  for (std::size_t i = 0; i < 200; ++i) {
    half_open.push_back(call(pair.loopback.port(1), ByteView(with_false_proof).first(i % 96)));
    ASSERT_TRUE(pair.passes(i % 2));
  }
  EXPECT_LE(open_descriptors().size(), descriptors + half_open.size() + 70);
  EXPECT_EQ(pair.links(0) + pair.links(1), 2);
  EXPECT_EQ(pair.boxes[1].messages[0].size(), 101);
  pair.start(0);
  EXPECT_TRUE(pair.passes(0));
}

TEST(Access, ARunOnOneMachineListensOnLoopbackOnly) {
  const Loopback loopback(make_machines(2));
  TcpOptions options = loopback.options(0);
  options.endpoints[0].host = "host0";
  const auto transport = make_tcp_transport(options);
  std::vector<int> listeners = sockets_with(getsockname, loopback.port(0));
  std::erase_if(listeners, std::not_fn(is_listening));
  ASSERT_EQ(listeners.size(), 1);
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(listeners[0], reinterpret_cast<sockaddr*>(&address), &size);
  EXPECT_EQ(ntohl(address.sin_addr.s_addr), INADDR_LOOPBACK);
}

TEST(Access, BadOptionsAreRefused) {
  Pair pair(2);
  EXPECT_THROW(pair.start(0, [](TcpOptions& options) { options.secret.clear(); }), UsageError);
  EXPECT_THROW(pair.start(0, [](TcpOptions& options) { options.endpoints.pop_back(); }), UsageError);
  EXPECT_THROW(pair.start(0, [](TcpOptions& options) { options.rank = 3; }), UsageError);
  pair.start(0);
  EXPECT_THAT([&] { make_tcp_transport(pair.loopback.options(0)); },
              testing::ThrowsMessage<Fault>(HasSubstr("in use")));
}

}  // namespace
}  // namespace spikemux::test
