// Other machines or shares move only the shards that must move, and leave the load even.
#include "launch/rank/kept_shards.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::launch {
namespace {

std::vector<Digest> holders_up_to(Rank count) {
  std::vector<Digest> holders(count);
  std::iota(holders.begin(), holders.end(), 0);
  return holders;
}

class Shards : public testing::TestWithParam<std::string> {
 protected:
  Shards() {
    engine.threads = 2;
    engine.always_blocks = GetParam() == "blocks";
    if (GetParam() == "uniform") engine.sharing = Sharing::by_target;
  }

  static sim::Model model_of_kind() {
    const std::string mask = GetParam() == "patches" ? "mask.circular.radius = 0.01\n" : "";
    return sim::parse_model(R"toml(
      [simulation]
      seed = 1
      step_ms = 0.1
      duration_ms = 10
      [[population]]
      name = "E"
      size = 100003
      model = "iaf_psc_exp"
      positions = { x = "uniform()", y = "uniform()", edge_wrap = true }
      [[projection]]
      source = "E"
      target = "E"
      rule = "fixed_indegree"
      indegree = 10
      weight = 1
      )toml" + mask,
                            "test.toml");
  }

  /// Deals anew, and returns the part of all neurons that have changed their holder.
  double deal(std::vector<Digest> holders) {
    const std::vector<Digest> before = holder_of_each_neuron();
    dealt = DealtShards::from_bytes(dealt.dealt_to(std::move(holders), model, engine).to_bytes());
    const std::vector<Digest> after = holder_of_each_neuron();
    double moved = 0;
    for (std::size_t neuron = 0; neuron < before.size(); ++neuron) moved += before[neuron] != after[neuron];
    return moved / static_cast<double>(model.neurons());
  }

  Placement placement() const {
    return sim::placement_of(dealt.table, model, static_cast<Rank>(dealt.holders.size()));
  }

  /// No rank has more than one shard beyond its share, or than the shards' sizes differ by.
  void expect_even() const {
    const Placement placed = placement();
    const double sum = std::reduce(dealt.shares.begin(), dealt.shares.end());
    const auto neurons = static_cast<double>(model.neurons());
    const double shard = neurons / static_cast<double>(dealt.table.owners.size());
    for (Rank rank = 0; rank < placed.processes(); ++rank)
      EXPECT_LE(placed.count_on(rank), 1.03 * neurons * dealt.shares[rank] / sum + shard) << rank;
  }

  sim::Model model = model_of_kind();
  sim::EngineOptions engine;
  DealtShards dealt;

 private:
  std::vector<Digest> holder_of_each_neuron() const {
    if (dealt.number == 0) return {};
    const Placement placed = placement();
    std::vector<Digest> holders(model.neurons());
    for (SourceId neuron = 0; neuron < holders.size(); ++neuron)
      holders[neuron] = dealt.holders[placed.rank_of(neuron)];
    return holders;
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, Shards, testing::Values("uniform", "blocks", "patches"),
                         [](const auto& info) { return info.param; });

TEST_P(Shards, BeginWhereThePlainPlacementPutsThem) {
  for (const Shares& shares : {Shares(), Shares{1, 3, 0.5, 1, 1, 1, 1, 1}}) {
    engine.shares = shares;
    dealt = {};
    deal(holders_up_to(8));
    EXPECT_EQ(dealt.table.block_size > 1, GetParam() == "blocks");
    EXPECT_EQ(!dealt.table.patches.empty(), GetParam() == "patches");
    const Placement plain = engine.placement(model, 8);
    const Placement placed = placement();
    for (SourceId neuron = 0; neuron < model.neurons(); ++neuron)
      ASSERT_EQ(placed.rank_of(neuron), plain.rank_of(neuron));
    EXPECT_EQ(deal(holders_up_to(8)), 0);
    EXPECT_EQ(dealt.number, 1);
  }
}

TEST_P(Shards, MoveOnlyFromEachEvictedMachine) {
  for (const Rank count : {8, 64}) {
    dealt = {};
    std::vector<Digest> holders = holders_up_to(count);
    deal(holders);
    for (const Rank lost : {0, 5, 2}) {
      const double its_part = 1.0 * placement().count_on(lost) / static_cast<double>(model.neurons());
      holders.erase(holders.begin() + lost);
      EXPECT_DOUBLE_EQ(deal(holders), its_part) << count;
      expect_even();
    }
  }
}

TEST_P(Shards, MoveOnlyToAMachineThatJoins) {
  std::vector<Digest> holders = holders_up_to(8);
  deal(holders);
  holders.erase(holders.begin() + 3);
  deal(holders);
  const double moved = deal(holders_up_to(8));
  EXPECT_DOUBLE_EQ(moved, 1.0 * placement().count_on(3) / static_cast<double>(model.neurons()));
  EXPECT_NEAR(moved, 1.0 / 8, 0.002);
  expect_even();
}

TEST_P(Shards, GoWholeToAReplacementWithAnotherName) {
  std::vector<Digest> holders = holders_up_to(8);
  deal(holders);
  const sim::ShardTable first = dealt.table;
  holders[2] = 22;
  holders[3] = 33;
  deal(holders);
  EXPECT_EQ(dealt.table, first);
}

TEST_P(Shards, LeaveOnlyTheMachineThatSlowsDown) {
  deal(holders_up_to(8));
  engine.shares = equal_shares(8);
  engine.shares[6] = 0.5;
  EXPECT_NEAR(deal(holders_up_to(8)), 1 / 8.0 - 0.5 / 7.5, 0.01);
  expect_even();
  EXPECT_THAT(dealt.shares_of(std::vector<Digest>{0, 1, 6}), testing::Optional(Shares{1.2, 1.2, 0.6}));
  EXPECT_EQ(dealt.shares_of(std::vector<Digest>{0, 1, 66}), std::nullopt);
}

TEST_P(Shards, AreCutAnewForAVeryDifferentLayout) {
  deal(holders_up_to(8));
  for (const Rank count : {32, 8}) {
    deal(holders_up_to(count));
    EXPECT_EQ(dealt.table, sim::first_shards(model, count, engine));
  }
  engine.threads = 3;
  deal(holders_up_to(7));
  EXPECT_EQ(dealt.table, sim::first_shards(model, 7, engine));
}

TEST_P(Shards, CountAsNoneInADamagedFile) {
  deal(holders_up_to(2));
  const Bytes bytes = dealt.to_bytes();
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    Bytes damaged = bytes;
    damaged[at] ^= std::byte{0x81};
    EXPECT_EQ(DealtShards::from_bytes(damaged).number, 0) << at;
    EXPECT_EQ(DealtShards::from_bytes(ByteView(bytes).first(at)).number, 0) << at;
  }
}

}  // namespace
}  // namespace spikemux::launch
