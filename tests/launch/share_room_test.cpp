#include "launch/rank/share_room.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>

#include "launch/rank/kept_shards.hpp"
#include "launch/rehearsal/disk_need.hpp"
#include "simulator/engine/plan/fullest.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::launch {
namespace {

/// In each area, only the first neurons have learning synapses.
sim::Model areas(unsigned count, unsigned learning, unsigned others) {
  std::string text = R"(
    simulation = { duration_ms = 1000 }
    synapse_type = [{ name = "it", model = "stdp_synapse" }]
  )";
  for (unsigned area = 0; area < count; ++area) {
    text += fmt::format(R"(
      [[population]]
      name = "E{0}"
      size = {1}
      model = "iaf_psc_alpha"
      [[population]]
      name = "I{0}"
      size = {2}
      model = "iaf_psc_alpha"
      [[projection]]
      source = "E{0}"
      target = "E{0}"
      rule = "fixed_indegree"
      indegree = 8700
      synapse_type = "it"
    )",
                        area, learning, others);
  }
  return sim::parse_model(text, "m.toml");
}

/// A run that has begun with equal shares.
struct Begun {
  Begun(sim::Model begun, Rank processes) : model(std::move(begun)), holders(processes) {
    std::iota(holders.begin(), holders.end(), 1);
    options.threads = 8;
    first = DealtShards().dealt_to(holders, model, options);
  }

  Placement placement_for(const Shares& shares) const {
    sim::EngineOptions next = options;
    next.shares = shares;
    return sim::placement_of(first.dealt_to(holders, model, next).table, model, holders.size());
  }
  Shares fitted(const Shares& wanted, double growth) const {
    return within_room(model, placement_for({}), growth, equal_shares(holders.size()), wanted,
                       [this](const Shares& shares) { return placement_for(shares); });
  }
  double growth_with(const Shares& shares) const {
    return std::ranges::max(sim::learned_doubles_by_rank(model, placement_for(shares))) /
           std::ranges::max(sim::learned_doubles_by_rank(model, placement_for({})));
  }

  sim::Model model;
  std::vector<Digest> holders;
  sim::EngineOptions options;
  DealtShards first;
};

Shares with_slow_ones(Rank processes, Rank slow, double share) {
  Shares shares(processes, (processes - slow * share) / (processes - slow));
  for (Rank nth = 0; nth < slow; ++nth) shares[nth * (processes / slow) + 1] = share;
  return shares;
}

TEST(ShareRoom, ManyAreasAreBalancedOnATightDisk) {
  for (const Rank processes : {16, 64}) {
    const Begun run(areas(processes * 3 / 4, 99'000, 26'000), processes);
    Settings settings = settings_from({});
    settings.processes = processes;
    settings.engine = run.options;
    const int percent = ShareLimit(run.model, settings, processes, false).percent_in(25.5e9);
    ASSERT_GE(percent, 110);
    const Shares shares = run.fitted(with_slow_ones(processes, processes / 8, 0.35), percent / 100.0);
    EXPECT_LT(shares[1], 0.42);
    EXPECT_LE(run.growth_with(shares), percent / 100.0);
  }
}

TEST(ShareRoom, WhatATakerHasNoRoomForStaysWithTheGivers) {
  const Begun run(areas(12, 30'000, 95'000), 16);
  const Shares wanted = with_slow_ones(16, 2, 0.35);
  ASSERT_GT(run.growth_with(wanted), 1.1);
  const Shares shares = run.fitted(wanted, 1.1);
  EXPECT_LE(run.growth_with(shares), 1.1);
  EXPECT_THAT(shares[1], testing::AllOf(testing::Gt(0.35), testing::Lt(0.7)));
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), 16, 1e-9);
}

}  // namespace
}  // namespace spikemux::launch
