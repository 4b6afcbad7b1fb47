// The build's counts and cursors in all their forms, and its memory.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "exchange/harness.hpp"
#include "exchange/tables/setup/cursors.hpp"
#include "spikemux/digest.hpp"
#include "support/peak_memory.hpp"
#include "support/sanitizer.hpp"

namespace spikemux::tables {
namespace {

using Counts = std::map<SourceId, std::uint32_t>;

/// `connections` fall at random on `used` sources, which lie `stride` apart.
struct Draw {
  std::uint64_t sources;
  SourceId lowest;
  SourceId used;
  SourceId stride;
  std::size_t connections;
};

constexpr std::array draws{
    Draw{1, 0, 1, 1, 50'000},                        // one long row
    Draw{30'000, 0, 30'000, 1, 200'000},             // an array
    Draw{300'000, 777, 200'000, 1, 60'000},          // bits
    Draw{4'000'000, 5000, 3000, 1, 500'000},         // full, but too few of all for an array
    Draw{4'000'000, 3, 3'000'000, 1, 20'000},        // buckets
    Draw{max_sources, 2047, 1 << 20, 2048, 30'000},  // two passes of the sort
    Draw{max_sources, 0, 2, max_sources - 1, 40},
};

std::unique_ptr<Tally> tally_of(const Draw& draw, Worker writers, std::mt19937_64& random, Counts& counts) {
  auto tally = std::make_unique<Tally>(draw.sources, writers);
  for (std::size_t left = draw.connections; left > 0;) {
    std::vector<SourceId> batch(std::min<std::size_t>(left, 1 + random() % 5000));
    for (SourceId& source : batch) ++counts[source = draw.lowest + random() % draw.used * draw.stride];
    tally->add(random() % writers, batch);
    left -= batch.size();
  }
  tally->settle();
  return tally;
}

void expect_counts(const Tally& tally, const Counts& expected) {
  std::vector<Counts::value_type> found;
  tally.for_each([&](SourceId source, std::uint32_t count) { found.emplace_back(source, count); });
  EXPECT_TRUE(std::ranges::equal(found, expected));
  EXPECT_EQ(tally.size(), expected.size());
  EXPECT_EQ(tally.range(), expected.rbegin()->first - expected.begin()->first + std::uint64_t{1});
}

TEST(Build, TalliesAndTheirSumsCountEverySource) {
  std::mt19937_64 random(1);
  for (const Draw& draw : draws) {
    SCOPED_TRACE(draw.used);
    Counts counts;
    Draw short_draw = draw;
    short_draw.connections = 10;
    const std::unique_ptr<Tally> first = tally_of(short_draw, 1, random, counts);
    expect_counts(*first, counts);
    const std::unique_ptr<Tally> second = tally_of(draw, 1, random, counts);
    const std::unique_ptr<Tally> third = tally_of(draw, 5, random, counts);
    const Tally sum(std::array{first.get(), second.get(), third.get()});
    expect_counts(sum, counts);
    EXPECT_EQ(sum.connections(), 2 * draw.connections + 10);
  }
}

TEST(Build, OnlyCountedSourcesHaveACursor) {
  std::mt19937_64 random(2);
  for (const Draw& draw : draws) {
    SCOPED_TRACE(draw.used);
    Counts counts;
    Cursors cursors(*tally_of(draw, 2, random, counts));
    std::map<SourceId, std::uint64_t> expected{{0, 0}, {draw.sources - 1, 0}};
    std::size_t nth = 0;
    for (const auto& [source, count] : counts) {
      expected[source] = cursors.cell(nth, source) = nth + 1;
      ++nth;
      if (source > 0) expected.emplace(source - 1, 0);
      if (source + 1 < draw.sources) expected.emplace(source + 1, 0);
    }
    std::vector<SourceId> sources;
    sources.reserve(expected.size());
    for (const auto& [source, value] : expected) sources.push_back(source);
    std::ranges::shuffle(sources, random);
    std::vector<std::uint64_t> values(sources.size());
    cursors.take(sources, values, false);
    for (std::size_t i = 0; i < sources.size(); ++i) ASSERT_EQ(values[i], expected[sources[i]]) << sources[i];
  }
}

/// Every type comes from all sources. Stores no synapses.
void build(Exchange& exchange, std::uint32_t connections_per_type_and_thread) {
  const ExchangeOptions& options = exchange.options();
  const auto for_each_batch = [&](const auto& take) {
    exchange.workers().run([&](Worker thread) {
      std::array<SourceId, 1000> sources{};
      std::uint64_t number = std::uint64_t{thread} << 40;
      for (SynapseType type = 0; type < options.synapse_types; ++type) {
        for (std::uint32_t done = 0; done < connections_per_type_and_thread; done += sources.size()) {
          for (SourceId& source : sources) source = mix(number++) % options.placement.sources();
          take(thread, type, sources);
        }
      }
    });
  };
  for_each_batch(
      [&](Thread thread, SynapseType type, const auto& sources) { exchange.count(thread, type, sources); });
  exchange.assign_slots();
  for_each_batch([&](Thread thread, SynapseType type, const auto& sources) {
    std::array<Slot, 1000> slots{};
    exchange.place(thread, type, sources, slots);
  });
  exchange.finish();
}

TEST(Build, TheForecastCoversThePeakOfManyTypes) {
  if (test::is_sanitized) GTEST_SKIP() << "a sanitizer's memory counts too";
  constexpr SourceId sources = 400'000;
  constexpr Worker workers = 4;
  constexpr std::uint32_t connections = 40'000;
  for (const Sharing sharing : {Sharing::automatic, Sharing::by_source, Sharing::by_target}) {
    test::with_communicators(1, [&](Communicator& communicator) {
      const ExchangeOptions options{Placement::round_robin(sources, 1), workers, 100, Compression::automatic,
                                    sharing};
      const std::vector<FanOut> fan_outs(options.synapse_types, {sources, workers * connections});
      const ExchangeForecast forecast = Exchange::predict(options, workers, fan_outs, 0);
      const std::unique_ptr<Workers> pool = make_thread_pool(workers);
      const test::PeakMemory peak;
      Exchange exchange(communicator, *pool, options);
      build(exchange, connections);
      EXPECT_NEAR(peak.added_bytes() / (forecast.table_bytes + forecast.setup_bytes), 1, 0.15)
          << static_cast<int>(sharing);
    });
  }
}

}  // namespace
}  // namespace spikemux::tables
