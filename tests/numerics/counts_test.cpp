#include "simulator/numerics/counts.hpp"

#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"

namespace spikemux::sim {
namespace {

using Sampler = std::uint64_t (*)(const Urn&, const RandomKey&, std::uint32_t);
constexpr std::uint32_t samples = 100'000;

double real(std::uint64_t count) { return static_cast<double>(count); }

void expect_fit(Sampler sampler, const Urn& urn, const std::function<double(double)>& probability) {
  SCOPED_TRACE(testing::Message() << urn.draws << " of " << urn.total << " with " << urn.marked << " marked");
  std::vector<double> counts(urn.draws + 1), probabilities;
  for (std::uint32_t site = 0; site < samples; ++site)
    counts.at(sampler(urn, {.seed = urn.draws}, site)) += 1;
  for (std::uint64_t k = 0; k <= urn.draws; ++k) {
    probabilities.push_back(probability(real(k)));
    ASSERT_TRUE(probabilities[k] > 0 || counts[k] == 0);
  }
  expect_counts_fit(counts, probabilities);
}

TEST(Counts, Binomial) {
  for (const Urn urn : {Urn{1, 1, 3},
                        {2, 1, 2},
                        {5, 1, 50},
                        {7, 6, 7},
                        {40, 1, 40},
                        {129, 4, 8},
                        {300, 2, 5},
                        {64, 1, 2},
                        {128, 1, 2},
                        {250, 1, 2},
                        {5000, 1, 2},
                        {20'000, 1, 2},
                        {90'000, 1, 9001}}) {
    expect_fit(draw_binomial, urn, [&](double k) {
      return binomial_probability(real(urn.draws), real(urn.marked) / real(urn.total), k);
    });
  }
}

TEST(Counts, Hypergeometric) {
  for (const Urn urn :
       {Urn{1, 1, 2}, {2, 2, 4}, {3, 1, 40}, {9, 7, 11}, {30, 3, 100}, {50, 50, 100}, {4000, 9000, 10'000}}) {
    const double n = real(urn.draws), marked = real(urn.marked), others = real(urn.total - urn.marked);
    expect_fit(draw_hypergeometric, urn, [&](double k) {
      if (k > marked || n - k > others) return 0.0;
      return std::exp(log_choose(marked, k) + log_choose(others, n - k) - log_choose(marked + others, n));
    });
  }
}

TEST(Counts, StayAccurateForHugeUrns) {
  const Urn urn = {1ULL << 40, 1ULL << 60, 1ULL << 62};
  for (const Sampler sampler : {draw_binomial, draw_hypergeometric}) {
    std::vector<double> counts;
    for (std::uint32_t site = 0; site < samples; ++site) counts.push_back(real(sampler(urn, {}, site)));
    expect_distributed_as(counts,
                          [](double k) { return normal_cdf((k - 0x1p38) / std::sqrt(0x1p38 * 0.75)); });
  }
}

TEST(Counts, CoinFlipsDoNotDependOnTheVectorWidth) {
  const auto heads = [] {
    std::vector<std::uint64_t> counts;
    for (std::uint32_t flips = 0; flips < 2500; ++flips) counts.push_back(count_heads(flips, {}, flips));
    return counts;
  };
  const std::vector<std::uint64_t> widest = heads();
  for_every_vector_target([&] { EXPECT_EQ(heads(), widest); });
}

TEST(Counts, HalvingInVectorsEqualsOneSplitAtATime) {
  const RandomKey key{.seed = 5};
  for (std::uint64_t items = 0; items <= Halving::most_items; ++items) {
    const Halving halving{items, 1003, static_cast<int>(items % 9)};
    std::vector<std::uint32_t> sites;
    std::vector<std::uint64_t> expected;
    for (std::uint32_t offset = 0; offset < 1U << halving.levels; offset += 3) {
      sites.push_back(halving.first + offset);
      std::uint64_t left = items;
      for (std::uint32_t first = halving.first, half = 1U << halving.levels >> 1; half > 0; half /= 2) {
        const std::uint64_t lower = draw_binomial({left, 1, 2}, key, first + half);
        left = sites.back() < first + half ? lower : left - lower;
        if (sites.back() >= first + half) first += half;
      }
      expected.push_back(left);
    }
    for_every_vector_target([&] {
      std::vector<std::uint64_t> found(sites.size());
      halve(halving, key, sites, found);
      EXPECT_EQ(found, expected) << items;
    });
  }
}

TEST(Counts, AreCertainWhereTheyMustBe) {
  EXPECT_EQ(draw_binomial({9, 0, 4}, {}, 0), 0);
  EXPECT_EQ(draw_binomial({9, 4, 4}, {}, 0), 9);
  EXPECT_EQ(draw_hypergeometric({9, 4, 9}, {}, 0), 4);
  EXPECT_EQ(draw_hypergeometric({3, 9, 9}, {}, 0), 3);
}

}  // namespace
}  // namespace spikemux::sim
