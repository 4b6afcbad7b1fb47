#include <gtest/gtest.h>

#include "protocol/group.hpp"

namespace spikemux::test {
namespace {

class Collectives : public testing::TestWithParam<Size> {};

INSTANTIATE_TEST_SUITE_P(Sizes, Collectives,
                         testing::Values(Size{1, 1}, Size{2, 1}, Size{2, 2}, Size{7, 1}, Size{13, 13},
                                         Size{23, 5}, Size{41, 2}),
                         testing::PrintToStringParamName());

TEST_P(Collectives, ReduceSeesEveryValueOnce) {
  run_group(GetParam(), [](Communicator& group) {
    const std::uint64_t size = group.size();
    const std::vector<std::uint64_t> own{1, group.rank() + 5};
    using Numbers = std::vector<std::uint64_t>;
    EXPECT_EQ(all_reduce(group, Channel::main, own, Reduction::sum), (Numbers{size, size * (size + 9) / 2}));
    EXPECT_EQ(all_reduce(group, Channel::main, own, Reduction::min), (Numbers{1, 5}));
    EXPECT_EQ(all_reduce(group, Channel::record, own, Reduction::max), (Numbers{1, size + 4}));
  });
}

TEST_P(Collectives, GatherOrdersByRank) {
  run_group(GetParam(), [](Communicator& group) {
    const auto values = group.all_gather(Channel::main, pattern(group.rank(), 100 * group.rank()));
    ASSERT_EQ(values.size(), group.size());
    for (Rank rank = 0; rank < group.size(); ++rank) EXPECT_EQ(values[rank], pattern(rank, 100 * rank));
  });
}

TEST_P(Collectives, AllToAllDeliversEachParcel) {
  run_group(GetParam(), [](Communicator& group) {
    const auto is_sent = [](Rank from, Rank to) { return (from + 2 * to) % 5 != 1; };
    const auto content = [](Rank from, Rank to) { return pattern(from * 100 + to, (from + to) % 40); };
    std::vector<Parcel> parcels;
    for (Rank to = group.size(); to-- > 0;) {
      if (is_sent(group.rank(), to)) parcels.push_back({to, content(group.rank(), to)});
    }
    const std::vector<Parcel> arrived = group.all_to_all(Channel::checkpoint, parcels);
    std::size_t next = 0;
    for (Rank from = 0; from < group.size(); ++from) {
      if (!is_sent(from, group.rank())) continue;
      ASSERT_LT(next, arrived.size());
      EXPECT_EQ(arrived[next].peer, from);
      EXPECT_EQ(arrived[next++].bytes, content(from, group.rank()));
    }
    EXPECT_EQ(next, arrived.size());
  });
}

TEST(Messages, OfAnySizeKeepTheirOrderOnThreeChannelsAtOnce) {
  run_group({3, 3}, [](Communicator& group) {
    const std::vector<std::size_t> sizes{0, 1, 65536, 65537, 9'000'000, 0, 262144, 17};
    run_threads(3, [&](Rank index) {
      const auto channel = static_cast<Channel>(index);
      const Rank next = (group.rank() + 1) % 3;
      const Rank previous = (group.rank() + 2) % 3;
      for (const std::size_t size : sizes) group.send(channel, next, pattern(index + 3 * next, size));
      group.barrier(channel);
      for (const std::size_t size : sizes) {
        EXPECT_TRUE(group.receive(channel, previous) == pattern(index + 3 * group.rank(), size));
      }
    });
  });
}

TEST(Messages, CanGoToTheSender) {
  run_group({2, 1}, [](Communicator& group) {
    group.send(Channel::record, group.rank(), pattern(1, 5'000'000));
    EXPECT_TRUE(group.receive(Channel::record, group.rank()) == pattern(1, 5'000'000));
  });
}

TEST(Misuse, GivesAUsageError) {
  const auto scheduler = make_system_scheduler();
  run_ranks(make_machines(1), [&](Transport& transport) {
    Communicator group(transport, *scheduler, {});
    EXPECT_THROW(group.barrier(Channel::main), UsageError);
    group.join();
    EXPECT_THROW(group.send(Channel::main, 1, {}), UsageError);
    EXPECT_THROW(group.all_to_all(Channel::main, {{0, {}}, {0, {}}}), UsageError);
  });
}

}  // namespace
}  // namespace spikemux::test
