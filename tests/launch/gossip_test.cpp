#include "launch/start/gossip.hpp"

#include <gmock/gmock.h>

#include <bit>

#include "launch/folder.hpp"
#include "support/local_network.hpp"

namespace spikemux::launch {
namespace {

class CountingTransport final : public Transport {
 public:
  explicit CountingTransport(std::unique_ptr<Transport> inner) : inner_(std::move(inner)) {}
  Rank rank() const override { return inner_->rank(); }
  const Machines& machines() const override { return inner_->machines(); }
  std::size_t backlog(Rank to) const override { return inner_->backlog(to); }
  void poll(Receiver& receiver) override { inner_->poll(receiver); }
  void wait(Duration /*limit*/, bool /*spin*/) override {}
  void wake() override {}
  void send(Rank to, std::span<const ByteView> parts) override {
    ++messages;
    inner_->send(to, parts);
  }

  std::size_t messages = 0;

 private:
  std::unique_ptr<Transport> inner_;
};

/// Members that take turns on one thread.
class Crowd {
 public:
  explicit Crowd(Rank size, Duration pace = {})
      : pace_(pace),
        network_(Machines::in_blocks(std::vector<std::string>(size, "host"), size)),
        transports_(size),
        members_(size) {}

  void start(Rank member, std::optional<Manifest> held) {
    members_[member].reset();
    transports_[member] = std::make_unique<CountingTransport>(network_.attach(member));
    members_[member].emplace(*transports_[member], folder_.path(), std::move(held), pace_);
  }

  /// Returns the number of rounds until nobody had news twice: an answer to a new link is none yet.
  int talk() {
    int rounds = 0;
    for (int quiet = 0; quiet < 2; ++rounds) {
      bool news = false;
      for (auto& member : members_) news |= member && member->turn({});
      quiet = news ? 0 : quiet + 1;
    }
    return rounds;
  }

  std::size_t most_messages() const {
    std::size_t most = 0;
    for (const auto& transport : transports_) most = std::max(most, transport->messages);
    return most;
  }

  Gossip& operator[](Rank member) { return *members_[member]; }

 private:
  Duration pace_;
  TestFolder folder_;
  test::LocalNetwork network_;
  std::vector<std::unique_ptr<CountingTransport>> transports_;
  std::vector<std::optional<Gossip>> members_;
};

Manifest revision(std::uint64_t number) {
  return {.run = 5, .revision = number, .model = 9, .options = completed({})};
}

TEST(Gossip, NeighboursAreFewAndMutual) {
  for (const Rank members : {2, 3, 7, 8, 256, 1000}) {
    for (Rank member = 0; member < members; ++member) {
      const std::vector<Rank> neighbours = neighbours_of(member, members);
      EXPECT_LE(neighbours.size(), 10);
      for (const Rank other : neighbours) {
        EXPECT_NE(other, member);
        EXPECT_THAT(neighbours_of(other, members), testing::Contains(member));
      }
    }
  }
}

TEST(Gossip, AllLearnWhoIsMissingAndThenTheNewestManifest) {
  constexpr Rank size = 200;
  constexpr Rank late = 77;
  Crowd crowd(size);
  for (Rank member = 0; member < size; ++member) {
    if (member != late) crowd.start(member, member == 0 ? std::nullopt : std::optional(revision(1)));
  }
  crowd.talk();
  for (const Rank member : {0, 78, 199}) EXPECT_THAT(crowd[member].unheard(), testing::ElementsAre(late));

  crowd.start(late, revision(2));
  EXPECT_LT(crowd.talk(), 10);
  EXPECT_THAT(crowd[0].unheard(), testing::IsEmpty());
  EXPECT_EQ(crowd[0].newest(), revision(2));

  crowd[0].settle(revision(3));
  crowd.talk();
  for (Rank member = 0; member < size; ++member) {
    EXPECT_TRUE(crowd[member].settled());
    EXPECT_EQ(crowd[member].newest(), revision(3));
  }
}

TEST(Gossip, MembersThatComeOneByOneCostLogarithmicallyManyMessages) {
  constexpr Rank size = 256;
  Crowd crowd(size, std::chrono::hours(1));
  for (Rank member = size; member-- > 0;) {
    crowd.start(member, revision(1));
    crowd.talk();
  }
  EXPECT_LE(crowd.most_messages(), neighbours_of(0, size).size() * 2 * std::bit_width(size));
}

TEST(Gossip, ANewcomerCannotChangeARunningRun) {
  Crowd crowd(5);
  for (Rank member = 0; member < 5; ++member) {
    crowd.start(member, revision(1));
    crowd[member].settle(revision(1));
  }
  crowd.talk();
  crowd.start(0, revision(8));
  crowd[0].request_stop();
  crowd.talk();
  for (Rank member = 0; member < 5; ++member) {
    EXPECT_EQ(crowd[member].newest(), revision(1));
    EXPECT_EQ(crowd[member].stop_requested(), member == 0);
  }
}

}  // namespace
}  // namespace spikemux::launch
