// The lanes between workers, on their own.
#include <gtest/gtest.h>

#include <array>

#include "spikemux/detail/handover.hpp"

namespace spikemux::test {
namespace {

/// Checks that each sender's items come whole, once and in order.
template <std::size_t Words>
struct Counter {
  using Item = std::array<std::uint32_t, Words>;

  static Item item(Worker sender, std::uint32_t number) {
    Item item;
    item.fill(number);
    item[0] = sender;
    return item;
  }
  void apply(const Item& got) { wrong += got != item(got[0], received.at(got[0])++); }

  std::vector<std::uint32_t> received;  // by sender
  std::size_t wrong = 0;
};

std::exception_ptr never_fails(Duration /*slept*/) { return nullptr; }

using Traffic = std::function<std::uint32_t(Worker sender, Worker owner)>;

template <std::size_t Words>
void expect_interval(detail::Handover& handover, Workers& workers, const Traffic& traffic) {
  workers.run([&](Worker self) {
    Counter<Words> counter{std::vector<std::uint32_t>(workers.size())};
    detail::LaneOut out(handover, self, counter);
    for (Worker owner = 0; owner < workers.size(); ++owner) {
      for (std::uint32_t n = 0; n < traffic(self, owner); ++n) out.send(owner, counter.item(self, n));
    }
    handover.finish(self, nullptr);
    EXPECT_EQ(counter.wrong, 0U);
    for (Worker sender = 0; sender < workers.size(); ++sender)
      EXPECT_EQ(counter.received[sender], traffic(sender, self));
  });
}

TEST(Handover, CarriesAnyTrafficOfAnyItemsThroughShortLanes) {
  const std::vector<Traffic> traffics{
      [](Worker, Worker) { return 0; },
      [](Worker sender, Worker owner) { return sender == 3 && owner == 1 ? 300 : 0; },
      [](Worker, Worker owner) { return owner == 0 ? 200 : 0; },
      [](Worker sender, Worker owner) { return sender * 31 + owner * 7; }};
  const std::unique_ptr<Workers> workers = make_thread_pool(5);
  for (const Traffic& traffic : traffics) {
    detail::Handover handover(workers->size(), 0, never_fails);
    expect_interval<2>(handover, *workers, traffic);
    expect_interval<3>(handover, *workers, traffic);
    expect_interval<100>(handover, *workers, traffic);
    expect_interval<2>(handover, *workers, traffic);
  }
}

TEST(Handover, PausesOnlyWhereAllHaveReadTheSameParts) {
  const std::unique_ptr<Workers> workers = make_thread_pool(48);
  detail::Handover handover(workers->size(), 0, never_fails);
  workers->run([&](Worker self) {
    Counter<2> counter{std::vector<std::uint32_t>(workers->size())};
    detail::LaneOut out(handover, self, counter);
    out.send((self + 1) % workers->size(), counter.item(self, 0));
    EXPECT_FALSE(handover.pause(self, self == 7 ? 1 : 2));
    EXPECT_EQ(counter.received[(self + workers->size() - 1) % workers->size()], 1U);
    EXPECT_TRUE(handover.pause(self, 2));
    handover.finish(self, nullptr);
  });
}

TEST(Handover, ABurstTakesNoMoreMemory) {
  const std::unique_ptr<Workers> workers = make_thread_pool(2);
  detail::Handover handover(workers->size(), 1'000'000, never_fails);
  for (int burst = 0; burst < 3; ++burst) {
    expect_interval<2>(handover, *workers, [](Worker, Worker) { return 250'000; });
  }
  const auto bytes = static_cast<double>(handover.bytes());
  EXPECT_LT(bytes, 0.2e6);
  EXPECT_NEAR(detail::Handover::bytes_for(2, 1e6) / bytes, 1, 0.05);
}

}  // namespace
}  // namespace spikemux::test
