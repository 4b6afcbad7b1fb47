#include "launch/rank/shares.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "checkpoint/scratch.hpp"
#include "launch/folder/files/room.hpp"
#include "launch/judged_run.hpp"
#include "launch/rehearsal/disk_need.hpp"
#include "launch/start/session/fit.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::launch {
namespace {

using testing::Each;

TEST(Shares, AllComputeEquallyLong) {
  const std::vector<Capacity> ranks{{1, 9}, {2, 9}, {1.5, 9}, {1, 9}};
  const Shares shares = balance(machines_of(4, 4), ranks);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), 4, 1e-6);
  for (Rank rank = 0; rank < 4; ++rank)
    EXPECT_NEAR(ranks[rank].cost * work_of(shares[rank]), work_of(shares[0]), 1e-6);
}

TEST(Shares, MemoryLimitsAFastMachine) {
  const Shares shares = balance(machines_of(3, 3), std::vector<Capacity>{{1, 1.25}, {3, 9}, {6, 9}});
  EXPECT_EQ(shares[0], 1.25);
  EXPECT_NEAR(shares[1] + shares[2], 1.75, 1e-6);
  EXPECT_THAT(balance(machines_of(2, 2), std::vector<Capacity>{{1, 1}, {3, 1}}), Each(1));
}

TEST(Shares, NoiseAndUnevenRanksOfOneMachineChangeNothing) {
  EXPECT_THAT(balance(machines_of(3, 3), std::vector<Capacity>{{0.95, 2}, {1.05, 2}, {1, 2}}), Each(1));
  EXPECT_THAT(balance(machines_of(2, 4), std::vector<Capacity>{{1, 2}, {3, 2}, {3, 2}, {1, 2}}), Each(1));
}

TEST(Shares, AboutEqualMachinesGetEqualOnesBesideASlowOne) {
  const Shares shares =
      balance(machines_of(4, 4), std::vector<Capacity>{{0.9501, 2}, {1.0499, 2}, {2, 2}, {1, 2}});
  EXPECT_THAT(shares, testing::ElementsAre(shares[3], shares[3], testing::Lt(0.5), testing::Gt(1)));
}

TEST(Shares, HubsAndVerySlowMachinesGetFew) {
  std::vector<Capacity> ranks(16, {1, 2});
  ranks[5].cost = 5;
  const Shares shares = balance(machines_of(16, 16), ranks, std::vector<Machine>{0, 8});
  for (Rank rank = 0; rank < 16; ++rank)
    EXPECT_EQ(shares[rank] < 0.1, rank == 0 || rank == 5 || rank == 8) << rank;
}

TEST(Shares, HubsAmongEqualMachinesKeepTheirNeurons) {
  std::vector<Capacity> ranks(256, {1, 1.5});
  for (Rank rank = 0; rank < 256; ++rank) ranks[rank].cost += 0.01 * (rank % 7);
  EXPECT_THAT(balance(machines_of(256, 256), ranks, std::vector<Machine>{0, 128}), Each(1));
}

TEST(Shares, HubsAreForManyOneCoreMachinesOnASlowNetwork) {
  using namespace std::chrono_literals;
  EXPECT_TRUE(hubs_pay(256, 1, 12ms, 10ms));
  EXPECT_FALSE(hubs_pay(256, 1, 100us, 200us));
  EXPECT_FALSE(hubs_pay(256, 1, 12ms, 500ms));
  EXPECT_FALSE(hubs_pay(256, 48, 2ms, 300us));
  EXPECT_FALSE(hubs_pay(8, 1, 12ms, 1ms));
}

/// A static model or one that learns, with 9 GB of weights for each of 64 machines.
sim::Model model_with(std::string_view synapse, int neurons = 8'000'000) {
  return sim::parse_model(fmt::format(R"(
    simulation = {{ duration_ms = 1000 }}
    synapse_type = [{{ name = "it", model = "{}" }}]
    population = [{{ name = "E", size = {}, model = "iaf_psc_exp" }}]
    [[projection]]
    source = "E"
    target = "E"
    rule = "fixed_indegree"
    indegree = 9000
    synapse_type = "it"
  )",
                                      synapse, neurons),
                          "m.toml");
}

ShareLimit limit_on(Machine machines, std::string_view synapse, const Options& options = {}) {
  Settings settings = settings_from(options);
  settings.processes = 64;
  return {model_with(synapse), settings, machines, false};
}

TEST(LargestShare, GrowsWithTheRoomAndLessWithWholeCheckpoints) {
  const ShareLimit sliced = limit_on(64, "stdp_synapse");
  EXPECT_THAT(sliced.percent_in(40e9), testing::AllOf(testing::Gt(110), testing::Lt(130)));
  EXPECT_EQ(sliced.percent_in(90e9), 190);
  EXPECT_EQ(limit_on(64, "stdp_synapse", {{"weights-every", "checkpoint"}}).percent_in(90e9), 103);
}

TEST(LargestShare, FitsTheDiskWhetherOrNotOtherMembersOfTheMachineUseIt) {
  const sim::Model model = model_with("stdp_synapse", 10'000);
  Settings settings = settings_from({});
  settings.processes = 64;
  settings.balances = true;
  const test::Scratch scratch;
  const auto percent_beside = [&](Rank launchers) {
    const Group group{.members = 64, .resume_command = {}, .ranks_here = [=](Rank) { return launchers; }};
    return std::lround(100 * largest_share(model, settings, group, scratch.path()).of_any);
  };
  const ShareLimit limit(model, settings, 64, false);
  double room = 1e6;
  while (limit.percent_in(room) < 130) room *= 1.05;
  ASSERT_LT(limit.percent_in(1.3 * room), 190);
  const double rooms = static_cast<double>(free_bytes(scratch.path())) / room;
  if (rooms < 20) GTEST_SKIP() << "the disk is nearly full";
  EXPECT_EQ(percent_beside(1), 190);
  // Other programs may fill or free the disk meanwhile.
  EXPECT_THAT(
      percent_beside(static_cast<Rank>(std::min(rooms, 4e9))),
      testing::AllOf(testing::Ge(limit.percent_in(room / 1.3)), testing::Le(limit.percent_in(1.3 * room))));
}

TEST(LargestShare, UsesTheLittleRoomThatManyMachinesNeedForASlowOnesNeurons) {
  const double largest = limit_on(64, "stdp_synapse").percent_in(24e9) / 100.0;
  EXPECT_LT(largest, 1.05);
  std::vector<Capacity> ranks(64, {1, largest});
  ranks[27].cost = ranks[32].cost = 3.4;
  EXPECT_LT(balance(machines_of(64, 64), ranks)[27], 0.4);
}

TEST(LargestShare, IsLimitedWithoutLearningButNotWhereEachDiskHoldsAll) {
  EXPECT_EQ(limit_on(64, "static_synapse").percent_in(1e6), 103);
  EXPECT_EQ(limit_on(2, "stdp_synapse").percent_in(1e6), 190);
}

}  // namespace
}  // namespace spikemux::launch
