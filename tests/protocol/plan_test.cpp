#include "exchange/group/plan.hpp"

#include <gtest/gtest.h>

#include <map>

#include "spikemux/errors.hpp"
#include "spikemux/hubs.hpp"
#include "support/local_network.hpp"

namespace spikemux::group {
namespace {

/// Plays all ranks' plans, and checks that each gets every origin once and sends only what it has.
void check_plans(const Layout& layout, const std::vector<RoutePlan>& plans) {
  const Rank size = layout.size();
  std::vector<std::vector<int>> copies(size, std::vector<int>(size));
  std::vector<std::size_t> stage(size), sent(size);
  std::map<std::pair<Rank, Rank>, Arc> under_way;
  for (Rank rank = 0; rank < size; ++rank) copies[rank][layout.position_of(rank)] = 1;

  for (bool moved = true; std::exchange(moved, false);) {
    for (Rank rank = 0; rank < size; ++rank) {
      if (stage[rank] == plans[rank].size()) continue;
      const Stage& now = plans[rank][stage[rank]];
      if (sent[rank] == stage[rank]) {
        for (const Transfer& send : now.sends) {
          for (Rank i = 0; i < send.origins.count; ++i)
            ASSERT_EQ(copies[rank][layout.at(send.origins, i)], 1);
          ASSERT_TRUE(under_way.try_emplace({rank, send.peer}, send.origins).second);
        }
        ++sent[rank];
        moved = true;
      }
      const auto arrived = [&](const Transfer& receive) { return under_way.contains({receive.peer, rank}); };
      if (!std::all_of(now.receives.begin(), now.receives.end(), arrived)) continue;
      for (const Transfer& receive : now.receives) {
        ASSERT_EQ(under_way.extract({receive.peer, rank}).mapped(), receive.origins);
        for (Rank i = 0; i < receive.origins.count; ++i) ++copies[rank][layout.at(receive.origins, i)];
      }
      ++stage[rank];
      moved = true;
    }
  }
  EXPECT_TRUE(under_way.empty());
  for (Rank rank = 0; rank < size; ++rank) ASSERT_EQ(copies[rank], std::vector<int>(size, 1));
}

void check_routed(const Machines& machines, const RouteShape& shape = {}, std::uint32_t rows = 1) {
  SCOPED_TRACE(testing::Message() << machines.processes() << " on " << machines.count());
  const Layout layout(machines, rows);
  std::vector<RoutePlan> plans;
  for (Rank rank = 0; rank < layout.size(); ++rank) plans.push_back(layout.routed(rank, shape));
  check_plans(layout, plans);
}

std::size_t most_messages_between_machines(const Machines& machines) {
  const Layout layout(machines);
  std::vector<std::size_t> messages(machines.count());
  for (Rank rank = 0; rank < layout.size(); ++rank) {
    for (const Stage& stage : layout.routed(rank)) {
      for (const Transfer& send : stage.sends) {
        messages[machines.of(rank)] += machines.of(send.peer) != machines.of(rank);
      }
    }
  }
  return *std::max_element(messages.begin(), messages.end());
}

TEST(RoutePlan, ReachesEveryoneOnceForAnyCount) {
  for (Rank count = 1; count <= 70; ++count) {
    check_routed(test::make_machines(count));
    check_routed(test::make_machines(count), {.most_unpooled = 0});
    check_routed(test::make_machines(count, count));
    check_routed(test::make_machines(3 * count + 1, count));
  }
  check_routed(test::make_machines(1024));
  check_routed(test::make_machines(600, 3));
  check_routed(test::make_machines(997, 997));
}

TEST(RoutePlan, ReachesEveryoneOnceAndLeavesItsRowOnlyAtFirst) {
  for (Machine count = 1; count <= 70; ++count) {
    for (const std::uint32_t rows : {2, 3, 7})
      check_routed(test::make_machines(count + count / 4, count), {}, rows);
  }
  const Layout layout(test::make_machines(1003, 1003), 10);
  const auto row_of = [](Rank rank) { return rank < 303 ? rank / 101 : (rank - 3) / 100; };
  for (Rank rank = 0; rank < layout.size(); ++rank) {
    for (const Stage& stage : layout.routed(rank)) {
      for (const Transfer& send : stage.sends)
        EXPECT_TRUE(row_of(send.peer) == row_of(rank) || send.origins.count < 10);
    }
  }
}

TEST(RoutePlan, ServesRanksThatAreDealtOutToMachines) {
  std::vector<Machine> machine_of_rank(47);
  for (Rank rank = 0; rank < 47; ++rank) machine_of_rank[rank] = rank % 5;
  check_routed(Machines({"a", "b", "c", "d", "e"}, machine_of_rank));
}

TEST(RoutePlan, ReachesEveryoneOnceByWayOfHubs) {
  for (Machine count = 1; count <= 70; ++count) {
    std::vector<double> costs(count);
    for (Machine machine = 0; machine < count; ++machine) costs[machine] = machine * 7 % 11;
    const std::vector<Machine> hubs = choose_hubs(costs);
    check_hubs(hubs, count);
    check_routed(test::make_machines(count, count), {.hubs = hubs});
    check_routed(test::make_machines(3 * count + 1, count), {.hubs = hubs});
  }
}

TEST(RoutePlan, HubsAreTheCheapestOfTheirPools) {
  EXPECT_EQ(choose_hubs(std::vector<double>{2, 1, 3, 1, 5, 6, 9, 8, 8, 7}), (std::vector<Machine>{1, 3, 9}));
  EXPECT_THROW(check_hubs(std::vector<Machine>{0, 1}, 10), UsageError);
  EXPECT_THROW(check_hubs(std::vector<Machine>{0, 10}, 10), UsageError);
}

TEST(RoutePlan, DirectReachesEveryoneOnce) {
  const Layout layout(test::make_machines(13, 4));
  std::vector<RoutePlan> plans;
  for (Rank rank = 0; rank < layout.size(); ++rank) plans.push_back(layout.direct(rank));
  check_plans(layout, plans);
}

TEST(RoutePlan, UpTo32MachinesTakeTwoStages) {
  const auto sends_by_stage = [](Machine count, Rank rank) {
    std::vector<std::size_t> sends;
    for (const Stage& stage : Layout(test::make_machines(count, count)).routed(rank))
      sends.push_back(stage.sends.size());
    return sends;
  };
  for (Machine count = 2; count <= 32; ++count) {
    for (Rank rank = 0; rank < count; ++rank) EXPECT_LE(sends_by_stage(count, rank).size(), 2) << count;
  }
  EXPECT_EQ(sends_by_stage(32, 0), (std::vector<std::size_t>{3, 7}));
  EXPECT_EQ(sends_by_stage(64, 0), (std::vector<std::size_t>{3, 3, 3}));
}

TEST(RoutePlan, MessagesGrowWithTheLogarithm) {
  EXPECT_EQ(most_messages_between_machines(test::make_machines(256, 256)), 12);
  EXPECT_EQ(most_messages_between_machines(test::make_machines(1024, 256)), 12);
  EXPECT_LE(most_messages_between_machines(test::make_machines(4000, 1000)), 21);
  for (Machine count = 2; count <= 256; ++count) {
    EXPECT_LE(most_messages_between_machines(test::make_machines(count, count)), 21) << count;
  }
}

}  // namespace
}  // namespace spikemux::group
