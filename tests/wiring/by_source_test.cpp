// Which synapses a seed gives if they are drawn by source. They must never change.
#include "simulator/model/by_source.hpp"

#include <map>
#include <set>

#include "numerics/every_target.hpp"
#include "simulator/wiring/by_source/tile_drawer.hpp"
#include "simulator/wiring/kernels.hpp"
#include "wiring/drawing.hpp"

namespace spikemux::sim {
namespace {

using Kind = Distribution::Kind;

/// Every rule, ban and kind of value, with tiles that are cut at both ends. Each has a type of its own.
Model mixed_model() {
  std::vector<Projection> all = {projection_of(Rule::fixed_indegree, {0, 3000}, {200, 1100}, 9),
                                 projection_of(Rule::fixed_indegree, {240, 40}, {250, 20}, 20),
                                 projection_of(Rule::fixed_total_number, {100, 700}, {0, 600}, 30000),
                                 projection_of(Rule::fixed_total_number, {0, 64}, {0, 257}, 4000),
                                 projection_of(Rule::pairwise_bernoulli, {0, 500}, {255, 300})};
  all[0].allow_autapses = all[1].allow_autapses = all[3].allow_autapses = all[4].allow_autapses = false;
  all[1].allow_multapses = all[3].allow_multapses = false;
  all[4].probability = 0.1;
  all[0].weight = {.kind = Kind::normal, .mean = 1, .std = 2, .min = 0};
  all[0].delay_ms = {.kind = Kind::uniform, .min = 1.5, .max = 4.5};
  all[2].weight = {.kind = Kind::lognormal, .mean = 1, .std = 0.7, .scale = -3};
  all[2].delay_ms = {.kind = Kind::normal, .mean = 1.5, .std = 0.75, .min = 0.1};
  all[3].weight = {.kind = Kind::uniform, .min = -1, .max = 2};
  all[3].delay_ms = {.kind = Kind::lognormal, .std = 1, .min = 0.5, .max = 3};
  all[4].weight = {.kind = Kind::normal, .std = 1, .max = 0, .clips = true};
  for (SynapseType type = 0; type < all.size(); ++type) all[type].type = type;
  Model model = model_of(3000, all);
  model.synapse_types.resize(all.size());
  wire_by_source(model);
  EXPECT_TRUE(std::ranges::all_of(model.projections, &Projection::by_source));
  return model;
}

/// The order of different sources is no part of the network.
Incoming sorted(Incoming incoming) {
  for (auto& list : incoming)
    std::ranges::stable_sort(list, {}, [](const Drawn& each) { return std::pair(each.type, each.source); });
  return incoming;
}

TEST(BySource, ARoundIsThatOfAes) {
  // The first round of appendix B in FIPS 197.
  EXPECT_EQ(aes_round({0xbee33d19, 0x2be2f4a0, 0x2a8dc69a, 0x0848f8e9},
                      {0x17fefaa0, 0xb12c5488, 0x3939a323, 0x05766c2a}),
            (RandomBlock{0xf27f9ca4, 0x2b359f68, 0x43ea5b6b, 0x49506a02}));
}

TEST(BySource, ASeedKeepsItsNetworkAtEveryVectorWidth) {
  const Model model = mixed_model();
  for_every_vector_target([&] {
    Digest digest = 0;
    for (const auto& list : sorted(draw_all(model))) {
      digest = mix(digest + list.size());
      for (const Drawn& each : list)
        digest = mix(mix(mix(digest + each.source) + each.delay) + std::bit_cast<std::uint32_t>(each.weight));
    }
    EXPECT_EQ(digest, 10920627358761065628U);
  });
}

/// One candidate at a time, as drawn_projection.hpp describes it. Empty if the attempt fails.
std::vector<std::multiset<SourceId>> plain_sources(const Model& model, const TargetTile& tile,
                                                   std::uint32_t attempt) {
  const Projection& projection = model.projections.front();
  const AesGenerator generator(wiring_key(model, projection, Purpose::connection), projection.targets.first);
  const std::uint32_t number = tile.targets.first / 256;
  std::vector<std::multimap<std::uint32_t, SourceId>> by_mark(std::bit_ceil(tile.targets.size));
  for (std::uint32_t nth = 0; nth < projection.sources.size; ++nth) {
    const SourceId source = projection.sources.first + nth;
    const std::uint32_t word = generator({nth, ~0U, number / 4, attempt})[number % 4];
    std::set<std::size_t> reached;
    for (std::uint32_t ordinal = 0; word < tile.counts->tail(ordinal); ++ordinal) {
      const RandomBlock block = generator({nth, ordinal, number, attempt});
      const std::size_t place = block[0] % by_mark.size();
      if (tile.targets.first + place != source &&
          (reached.insert(place).second || projection.allow_multapses))
        by_mark[place].emplace(block[1], source);
    }
  }
  std::vector<std::multiset<SourceId>> sources(tile.targets.size);
  for (std::size_t place = 0; place < sources.size(); ++place) {
    if (by_mark[place].size() < projection.count) return {};
    for (auto next = by_mark[place].begin(); sources[place].size() < projection.count; ++next)
      sources[place].insert(next->second);
  }
  return sources;
}

TEST(BySource, TheKernelsFollowTheDescriptionAlsoInASecondAttempt) {
  const auto drawer = std::make_unique<TileDrawer>();
  int later_attempts = 0;
  for (const std::uint64_t seed : {1, 6}) {
    Model model = model_of(30000, {projection_of(Rule::fixed_indegree, {7, 20000}, {100, 1000}, 100)});
    model.seed = seed;
    model.projections[0].allow_autapses = false;
    model.projections[0].allow_multapses = seed != 1;
    wire_by_source(model);
    const DrawnProjection drawn(model, model.projections[0]);
    const auto tiles = drawn.tiles_in({0, 30000}, *drawer);
    later_attempts += std::ranges::any_of(tiles, &TargetTile::attempt) ? 1 : 0;

    std::vector<Spike> spikes;
    for (SourceId source = 7; source < 20007; ++source) spikes.push_back({1, source});
    std::vector<std::multiset<SourceId>> sources(1100), expected(100);
    drawer->draw({&drawn, {100, 1000}, tiles}, spikes, 1, Detail::sources,
                 [&](const TargetTile& tile, const Candidates& batch) {
                   for (std::size_t i = 0; i < batch.size; ++i) {
                     if (batch.targets[i] != Candidates::no_target)
                       sources.at(tile.targets.first + batch.targets[i])
                           .insert(7 + batch.coding.source_of(batch.codes[i]));
                   }
                 });
    for (const TargetTile* tile : tiles) {
      std::vector<std::multiset<SourceId>> own;
      for (std::uint32_t attempt = 0; own.empty(); ++attempt) own = plain_sources(model, *tile, attempt);
      expected.insert(expected.end(), own.begin(), own.end());
    }
    EXPECT_TRUE(sources == expected) << "seed " << seed;
  }
  EXPECT_GT(later_attempts, 0);
}

TEST(BySource, ATargetsConnectionsDoNotDependOnWhoElseIsAskedFor) {
  const Model model = mixed_model();
  const Incoming all = draw_all(model);
  EXPECT_TRUE(draw_all(model, Detail::all, 3) == all);
  const Incoming bare = draw_all(model, Detail::sources);
  EXPECT_TRUE(std::ranges::equal(bare, all, {}, sources_of, sources_of));
}

TEST(BySource, TwinsDrawAlikeWhereverTheyStand) {
  Projection first = projection_of(Rule::fixed_total_number, {0, 300}, {0, 300}, 5000);
  first.weight = {.kind = Kind::normal, .std = 1};
  Projection twin = first;
  twin.sources = twin.targets = {333, 300};
  twin.draws = {.stream = 0, .first_neuron = 333};
  Model model = model_of(700, {first, twin});
  wire_by_source(model);
  ASSERT_TRUE(model.projections[1].by_source);
  Incoming incoming = draw_all(model);
  for (SourceId target = 0; target < 300; ++target) {
    for (Drawn& each : incoming[target]) each.source += 333;
    ASSERT_EQ(incoming[target], incoming[target + 333]);
  }
}

TEST(BySource, SpikesOfSourcesThatLieFarApartKeepTheirSourcesAndAges) {
  Model model = model_of(300000, {projection_of(Rule::fixed_indegree, {0, 300000}, {0, 1}, 200000)});
  model.projections[0].delay_ms = Distribution::constant(6000);
  wire_by_source(model);
  std::multiset<Spike> expected, found;
  const auto spike_of = [](SourceId source) { return Spike{70000 - source % 60000, source}; };
  const Incoming incoming = draw_all(model);
  for (const Drawn& each : incoming[0]) {
    if (each.source % 997 == 0) expected.insert(spike_of(each.source));
  }
  std::vector<Spike> spikes;
  for (SourceId source = 0; source < 300000; source += 997) spikes.push_back(spike_of(source));
  const auto drawer = std::make_unique<TileDrawer>();
  const DrawnProjection drawn(model, model.projections[0]);
  drawer->draw({&drawn, {0, 1}, drawn.tiles_in({0, 1}, *drawer)}, spikes, 70000, Detail::all,
               [&](const TargetTile&, const Candidates& batch) {
                 for (std::size_t i = 0; i < batch.size; ++i) {
                   if (batch.targets[i] == 0)
                     found.insert({70000 - (batch.codes[i] & batch.coding.age_mask()),
                                   batch.coding.source_of(batch.codes[i])});
                 }
               });
  EXPECT_GT(found.size(), 100U);
  EXPECT_TRUE(found == expected);
}

TEST(BySource, ALognormalKeepsItsValuesWhateverItsMeanAndScale) {
  for (const auto& [mean, scale] : {std::pair(-100.0, 1e45), std::pair(100.0, 1e-42)}) {
    Projection projection = projection_of(Rule::fixed_indegree, {0, 100}, {0, 100}, 40);
    projection.weight = projection.weight_before_gain = {
        .kind = Distribution::Kind::lognormal, .mean = mean, .std = 1, .scale = scale};
    Model model = model_of(100, {projection});
    wire_by_source(model);
    double sum = 0, squares = 0;
    for (const auto& incoming : draw_all(model)) {
      for (const Drawn& each : incoming) {
        const double deviate = std::log(each.weight / scale) - mean;
        sum += deviate;
        squares += deviate * deviate;
      }
    }
    EXPECT_NEAR(sum / 4000, 0, 0.1);
    EXPECT_NEAR(squares / 4000, 1, 0.1);
  }
}

TEST(BySource, SomeProjectionsStayAsTheyAre) {
  const auto is_drawn = [](const std::function<void(Projection&)>& change) {
    Model model = model_of(1000, {projection_of(Rule::fixed_indegree, {0, 32}, {0, 1000}, 16)});
    model.synapse_types.emplace_back().model = Tsodyks2Synapse();
    change(model.projections[0]);
    wire_by_source(model);
    return model.projections[0].by_source;
  };
  EXPECT_TRUE(is_drawn([](Projection& p) { p.count = 32; }));
  EXPECT_FALSE(is_drawn([](Projection& p) { p.count = 33; }));
  EXPECT_TRUE(is_drawn([](Projection& p) { p.allow_multapses = false; }));
  EXPECT_FALSE(is_drawn([](Projection& p) { p.allow_multapses = false, p.count = 17; }));
  EXPECT_FALSE(is_drawn([](Projection& p) { p.sources.size = 31; }));
  EXPECT_TRUE(is_drawn([](Projection& p) { p.rule = Rule::pairwise_bernoulli, p.probability = 1e-6; }));
  EXPECT_FALSE(is_drawn([](Projection& p) { p.rule = Rule::pairwise_bernoulli, p.probability = 9e-7; }));
  EXPECT_FALSE(is_drawn([](Projection& p) { p.rule = Rule::fixed_outdegree; }));
  EXPECT_FALSE(is_drawn([](Projection& p) { p.type = 1; }));
  for (const double min : {1.25, 1.3})
    EXPECT_EQ(is_drawn([&](Projection& p) { p.weight_before_gain = {Kind::normal, 0, 1, min}; }), min < 1.3);
  EXPECT_FALSE(is_drawn([](Projection& p) { p.weight_before_gain.draws.emplace(); }));
  EXPECT_FALSE(is_drawn([](Projection& p) { p.delay_ms = {.kind = Kind::normal, .mean = 5, .std = 1}; }));
  EXPECT_TRUE(is_drawn([](Projection& p) { p.delay_ms = {.kind = Kind::normal, .mean = 7, .std = 1}; }));
}

}  // namespace
}  // namespace spikemux::sim
