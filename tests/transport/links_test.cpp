// How links come up, and come back after faults.
#include <fstream>
#include <set>

#include "transport/pair.hpp"

namespace spikemux::test {
namespace {

int shared_mappings() {
  std::ifstream maps("/proc/self/maps");
  int count = 0;
  for (std::string line; std::getline(maps, line);) count += line.find("memfd:spikemux") != std::string::npos;
  return count;
}

std::set<std::filesystem::path> open_sockets() {
  std::set<std::filesystem::path> inodes;
  for (const int fd : open_descriptors()) {
    std::error_code closed;
    const auto target = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), closed);
    if (target.native().starts_with("socket:")) inodes.insert(target);
  }
  return inodes;
}

std::size_t tcp_connections(const Pair& pair) {
  return sockets_with(getpeername, pair.loopback.port(0)).size() +
         sockets_with(getpeername, pair.loopback.port(1)).size();
}

class Links : public testing::TestWithParam<Machine> {
 protected:
  Pair pair{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(OnMachines, Links, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(Links, OpenOnlyWhenUsedAndOnceWhenBothDial) {
  for (int i = 0; i < 20; ++i) {
    pair.ends = {};
    pair.start(0);
    pair.start(1);
    const std::size_t idle = open_descriptors().size();
    pair.serve_for(1ms);
    EXPECT_EQ(open_descriptors().size(), idle);
    send(*pair.ends[i % 2], 1 - i % 2, {});
    pair.serve_for(i * 50us);
    ASSERT_TRUE(pair.passes(1 - i % 2) && pair.passes(i % 2));
    EXPECT_TRUE(pair.serve([&] { return open_descriptors().size() == idle + 2; }));
    EXPECT_EQ(pair.links(0) + pair.links(1), 2);
    EXPECT_EQ(tcp_connections(pair), GetParam() - 1);
  }
}

TEST_P(Links, KeepABoundedAmountForAPeerThatStartsLate) {
  pair.start(0);
  for (int i = 0; i < 40; ++i) send(*pair.ends[0], 1, pattern(1 << 20, i));
  EXPECT_LE(pair.ends[0]->backlog(1), 8 << 20);
  pair.serve_for(300ms);
  pair.start(1);
  ASSERT_TRUE(pair.passes(0));
  ASSERT_GT(pair.boxes[1].messages[0].size(), 4);
  for (int i = 0; i < 4; ++i) EXPECT_TRUE(pair.boxes[1].messages[0][i] == pattern(1 << 20, i));
}

TEST_P(Links, AreNotOpenedByACallThatWasGivenUp) {
  pair.start(0);
  const std::size_t idle = open_descriptors().size();
  const Descriptor busy(pair.loopback.port(1).duplicate());
  ASSERT_EQ(listen(busy.get(), 16), 0);
  send(*pair.ends[0], 1, {});
  ASSERT_EQ(open_descriptors().size(), idle + 2);
  pair.ends[0]->hang_up(1);
  EXPECT_EQ(open_descriptors().size(), idle + 1);
  EXPECT_EQ(pair.ends[0]->backlog(1), 0);

  pair.start(1, [&](TcpOptions& options) { options.listener = pair.loopback.port(1).duplicate(); });
  pair.serve_for(700ms);  // past the next dial
  EXPECT_EQ(pair.links(0), 0);
  ASSERT_TRUE(pair.passes(0));
  EXPECT_EQ(pair.boxes[1].messages[0].size(), 1);
}

TEST_P(Links, AreClosedOnlyByTheEndThatOpenedThemUntilTheNextMessage) {
  for (const Rank rank : {0, 1}) pair.start(rank);
  const std::size_t idle = open_descriptors().size();
  for (const Rank caller : {0, 1}) {
    ASSERT_TRUE(pair.passes(caller));
    pair.ends[1 - caller]->hang_up(caller);
    ASSERT_TRUE(pair.passes(1 - caller));
    pair.ends[caller]->hang_up(1 - caller);
    pair.serve_for(100ms);
    EXPECT_EQ(open_descriptors().size(), idle);
    EXPECT_EQ(pair.links(0), caller + 1);
  }
}

TEST_P(Links, AreNotNeededForADatagramWhichOnlyItsOwnRunAccepts) {
  pair.start(1);
  const auto send_from_run = [&](Digest run, std::byte secret, const Bytes& message) {
    pair.start(0, [&](TcpOptions& options) {
      options.run = run;
      options.secret.back() = secret;
    });
    pair.ends[0]->send_datagram(1, message);
  };
  send_from_run(2, std::byte{7}, pattern(10, 0));
  send_from_run(1, std::byte{8}, pattern(10, 1));
  send_from_run(1, std::byte{7}, pattern(max_datagram_bytes, 2));
  const std::vector<Bytes>& received = pair.boxes[1].messages[0];
  ASSERT_TRUE(pair.serve([&] { return !received.empty(); }));
  EXPECT_TRUE(received.size() == 1 && received[0] == pattern(max_datagram_bytes, 2));
  EXPECT_EQ(pair.links(0) + pair.links(1), 0);
}

TEST_P(Links, ComeBackWhenTheCalledEndRestarts) {
  pair.connect();
  for (const Rank rank : {0, 1, 1, 0}) {
    const int before = pair.links(1 - rank);
    pair.ends[rank].reset();
    pair.serve_for(10ms);
    send(*pair.ends[1 - rank], rank, {});  // so this end is the one that keeps the link up
    pair.start(rank);
    EXPECT_TRUE(pair.serve([&] { return pair.links(rank) == 1 && pair.links(1 - rank) == before + 1; }));
    EXPECT_TRUE(pair.passes(0) && pair.passes(1));
  }
  EXPECT_EQ(tcp_connections(pair), GetParam() - 1);
}

TEST_P(Links, OutlastAPausedPeer) {
  pair.connect();
  pair.is_paused[1] = true;
  for (int i = 0; i < 24; ++i) send(*pair.ends[0], 1, Bytes(1 << 20));
  pair.serve_for(1500ms);
  EXPECT_GT(pair.ends[0]->backlog(1), 0);
  pair.is_paused[1] = false;
  EXPECT_TRUE(pair.passes(0));
  EXPECT_EQ(pair.boxes[1].messages[0].size(), 26);
  EXPECT_EQ(pair.links(0) + pair.links(1), 2);
}

TEST_P(Links, DeliverLastWordsAndLeaveNothingBehind) {
  const std::size_t descriptors = open_descriptors().size();
  pair.connect();
  send(*pair.ends[1], 0, pattern(10, 0));  // never read
  send(*pair.ends[0], 1, pattern(max_message_bytes, 1));
  {
    const std::jthread reader([&] { EXPECT_TRUE(pair.boxes[1].await(*pair.ends[1], 0, 2)); });
    pair.ends[0].reset();
  }
  pair.ends[1].reset();
  EXPECT_EQ(open_descriptors().size(), descriptors);
  EXPECT_EQ(shared_mappings(), 0);
}

TEST(Links, UseTcpWhereOneEndCannotShareMemory) {
  for (const Rank without : {0, 1}) {
    Pair pair(1);
    pair.start(without, [](TcpOptions& options) { options.shared_memory = false; });
    pair.connect();
    EXPECT_EQ(tcp_connections(pair), 1);
  }
}

TEST(Links, ShareMemoryAlsoIfThePortAnsweredBeforeThePeerStarted) {
  Pair pair(1);
  const int listener = pair.loopback.port(1).duplicate();
  ASSERT_EQ(listen(listener, 16), 0);
  pair.start(0);
  send(*pair.ends[0], 1, {});
  pair.serve_for(20ms);
  pair.start(1, [&](TcpOptions& options) { options.listener = listener; });
  pair.connect();
  EXPECT_EQ(tcp_connections(pair), 0);
  EXPECT_GT(shared_mappings(), 2);
}

TEST(Links, FindAPeerByName) {
  Pair pair(2);
  // In capitals, it goes to the system's resolver like any other name.
  pair.start(0, [](TcpOptions& options) { options.endpoints[1].host = "LOCALHOST"; });
  pair.connect();
}

/// The parameter is the rank that has something to send.
class SilentLink : public testing::TestWithParam<Rank> {
 protected:
  void SetUp() override {
    pair.start(1, [&](TcpOptions& options) { options.listener = pair.loopback.port(1).duplicate(); });
    pair.connect();  // so rank 0 dialled
    if (!drop_packets(sockets_with(getsockname, pair.loopback.port(1)))) GTEST_SKIP() << errno_text();
    ASSERT_TRUE(drop_packets(sockets_with(getsockname, pair.loopback.port(0))));
  }

  void expect_recovery() {
    send(*pair.ends[GetParam()], 1 - GetParam(), {});
    pair.serve_for(1500ms);
    EXPECT_EQ(pair.links(GetParam()), 1);
    for (const Rank rank : {0, 1}) heal_listener(pair.loopback.port(rank));
    EXPECT_TRUE(pair.serve([&] { return pair.links(GetParam()) == 2; }));
    EXPECT_TRUE(pair.passes(GetParam()) && pair.passes(1 - GetParam()));
  }

  Pair pair{2};
};

INSTANTIATE_TEST_SUITE_P(Sender, SilentLink, testing::Values(0, 1), testing::PrintToStringParamName());

TEST_P(SilentLink, IsReplacedAfterAOneWayCut) { expect_recovery(); }

TEST_P(SilentLink, IsReplacedAfterATwoWayCut) {
  ASSERT_TRUE(drop_packets(sockets_with(getpeername, pair.loopback.port(1))));
  expect_recovery();
}

TEST_P(SilentLink, IsReplacedInAShortReturnBetweenTwoCuts) {
  const Rank sender = GetParam();
  const auto cut_new_connections = [&] {
    for (const Rank rank : {0, 1}) {
      std::vector<int> sockets = sockets_with(getsockname, pair.loopback.port(rank));
      std::erase_if(sockets, std::not_fn(is_listening));
      ASSERT_TRUE(drop_packets(sockets));
    }
  };
  for (const Duration phase : {50ms, 200ms, 350ms}) {
    const int links = pair.links(sender);
    const std::size_t idle = open_descriptors().size();
    send(*pair.ends[sender], 1 - sender, {});
    ASSERT_TRUE(pair.serve([&] { return open_descriptors().size() > idle; })) << "the first dial";
    pair.serve_for(phase);
    for (const Rank rank : {0, 1}) heal_listener(pair.loopback.port(rank));
    pair.serve_for(100ms);
    pair.serve([polls = 0]() mutable { return ++polls > 10; });  // in case this thread got no core
    cut_new_connections();
    ASSERT_TRUE(pair.serve([&] { return pair.links(sender) > links; }));
    ASSERT_TRUE(pair.passes(sender) && pair.passes(1 - sender));
    for (const Rank rank : {0, 1}) heal_listener(pair.loopback.port(rank));
    pair.ends = {};
    SetUp();
  }
}

// Loopback cannot delay an answer, so this looks at how long a dial would wait for one.
TEST_P(SilentLink, IsDialledWithPatienceForASlowerNetwork) {
  const Rank sender = GetParam();
  auto known = open_sockets();
  std::filesystem::path dial;
  TimePoint before_dial = std::chrono::steady_clock::now();
  const auto has_dialled = [&] {
    for (const auto& each : open_sockets()) {
      if (known.insert(each).second) dial = each;
    }
    if (dial.empty()) before_dial = std::chrono::steady_clock::now();
    return !dial.empty();
  };
  send(*pair.ends[sender], 1 - sender, {});
  ASSERT_TRUE(pair.serve(has_dialled));
  dial.clear();  // The first one waits anyway, but TCP backs off.
  ASSERT_TRUE(pair.serve(has_dialled));
  ASSERT_TRUE(pair.serve([&] { return !open_sockets().contains(dial); }));
  EXPECT_GE(std::chrono::steady_clock::now() - before_dial, 400ms);
}

TEST_P(SilentLink, IsReplacedWhenThePeersMachineIs) {
  const std::unique_ptr<Transport> without_power = std::move(pair.ends[1]);
  pair.start(1, [&](TcpOptions& options) {
    options.listener = pair.loopback.port(1).duplicate();
    options.shared_memory = false;
  });
  for (const Rank rank : {0, 1}) heal_listener(pair.loopback.port(rank));
  send(*pair.ends[GetParam()], 1 - GetParam(), {});
  EXPECT_TRUE(pair.serve([&] { return pair.links(0) == 2 && pair.links(1) == 1; }));
  EXPECT_TRUE(pair.passes(0) && pair.passes(1));
}

TEST(Links, ShareOneBudgetOfDialsWhenManyAreSilent) {
  constexpr Rank peers = 12;
  const Loopback loopback(make_machines(peers + 1, peers + 1));
  std::vector<std::unique_ptr<Transport>> ends;
  for (Rank rank = 0; rank <= peers; ++rank) ends.push_back(make_tcp_transport(loopback.options(rank)));
  std::vector<Mailbox> boxes(peers + 1);
  for (Rank peer = 1; peer <= peers; ++peer) {
    send(*ends[0], peer, {});
    for (const TimePoint end = Clock::now() + patience;
         boxes[peer].messages[0].empty() && Clock::now() < end;) {
      for (const Rank rank : {Rank{0}, peer}) ends[rank]->poll(boxes[rank]);
    }
    if (!drop_packets(sockets_with(getsockname, loopback.port(peer)))) GTEST_SKIP() << errno_text();
  }
  std::set<std::filesystem::path> seen = open_sockets();
  const std::size_t before = seen.size();
  for (Rank peer = 1; peer <= peers; ++peer) send(*ends[0], peer, {});
  for (const TimePoint end = Clock::now() + 3s; Clock::now() < end; std::this_thread::sleep_for(5ms)) {
    ends[0]->poll(boxes[0]);
    seen.merge(open_sockets());
  }
  EXPECT_LE(seen.size() - before, 3 * 20 + peers);
}

// As behind a wrong MTU. The sockets that a listener accepts inherit its filter.
TEST(Links, CarryLongMessagesOnAPathThatLosesLargePackets) {
  Pair pair(2);
  pair.start(1);
  std::array program{sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                     sock_filter BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, 1280, 0, 1),
                     sock_filter BPF_STMT(BPF_RET | BPF_K, 0), sock_filter BPF_STMT(BPF_RET | BPF_K, ~0U)};
  const sock_fprog filter{program.size(), program.data()};
  for (const int fd : sockets_with(getsockname, pair.loopback.port(1))) {
    if (setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0)
      GTEST_SKIP() << errno_text();
  }
  pair.connect();
  const Bytes message = pattern(300 << 10, 1);
  const std::vector<Bytes>& received = pair.boxes[1].messages[0];
  ASSERT_TRUE(pair.serve([&, links = 0]() mutable {
    if (std::exchange(links, pair.links(0)) != pair.links(0)) send(*pair.ends[0], 1, message);
    return received.size() > 1;
  }));
  EXPECT_TRUE(received.back() == message);
}

}  // namespace
}  // namespace spikemux::test
