#include "simulator/numerics/distribution.hpp"

#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

using Kind = Distribution::Kind;
constexpr RandomKey key = {.seed = 7};

std::vector<double> sample(const Distribution& distribution, std::size_t size, const RandomKey& with = key) {
  std::vector<SourceId> neurons(size);
  std::iota(neurons.begin(), neurons.end(), 0);
  std::vector<double> values(size);
  draw(distribution, with, neurons, values);
  return values;
}

const std::vector<Distribution> assorted = {
    Distribution::constant(-3),
    {.kind = Kind::uniform, .min = -2, .max = 5, .scale = -2},
    {.kind = Kind::uniform, .min = 1.5, .max = 1.5},
    {.kind = Kind::normal, .mean = 1, .std = 0},
    {.kind = Kind::normal, .mean = 1, .std = 2},
    {.kind = Kind::normal, .mean = 1, .std = 2, .min = 4, .max = 5},
    {.kind = Kind::lognormal, .mean = 1, .std = 2, .max = 9, .scale = -1}};

TEST(Distribution, Uniform) {
  expect_distributed_as(sample({.kind = Kind::uniform, .min = -2, .max = 6}, 300'000),
                        [](double x) { return (x + 2) / 8; });
}

TEST(Distribution, Normal) {
  expect_distributed_as(sample({.kind = Kind::normal, .mean = 3, .std = 2}, 300'000),
                        [](double x) { return normal_cdf((x - 3) / 2); });
}

TEST(Distribution, DrawsAgainOutsideMinAndMax) {
  expect_distributed_as(
      sample({.kind = Kind::normal, .std = 1, .min = 0.5, .max = 2}, 300'000),
      [](double x) { return (normal_cdf(x) - normal_cdf(0.5)) / (normal_cdf(2) - normal_cdf(0.5)); });
}

TEST(Distribution, ClipsTheSameDrawsToMinAndMax) {
  std::vector<double> expected = sample({.kind = Kind::normal, .mean = 1, .std = 2}, 1000);
  for (double& value : expected) value = -3 * std::clamp(value, 0.25, 2.0);
  const Distribution clipped = {
      .kind = Kind::normal, .mean = 1, .std = 2, .min = 0.25, .max = 2, .scale = -3, .clips = true};
  for_every_vector_target([&] { EXPECT_EQ(sample(clipped, 1000), expected); });
  EXPECT_EQ(small_magnitude_of(clipped), 0.75);
}

TEST(Distribution, ScalesALognormalAfterCuttingIt) {
  const Distribution cut = {
      .kind = Kind::lognormal, .mean = 1, .std = 0.5, .max = std::exp(1.5), .scale = -1};
  expect_distributed_as(sample(cut, 300'000),
                        [](double x) { return 1 - normal_cdf((std::log(-x) - 1) / 0.5) / normal_cdf(1); });
}

TEST(Distribution, NormalQuantilesAreRightIntoTheFarthestTail) {
  const Distribution standard = {.kind = Kind::normal, .std = 1};
  Sites sites = {};
  sites.size = column_capacity;
  Column<std::uint32_t> words = {};
  for (std::size_t i = 0; i < sites.size; ++i) {
    const double rank = std::exp2(31.0 * static_cast<double>(i) / (column_capacity - 1)) - 1;
    words[i] = static_cast<std::uint32_t>(rank) | static_cast<std::uint32_t>(i % 2) << 31;
  }
  for_every_vector_target([&] {
    Column<double> z = {};
    draw(standard, key, sites, words, z);
    for (std::size_t i = 0; i < sites.size; ++i) {
      const double outwards = i % 2 == 0 ? z[i] : -z[i];
      const double tail = ((words[i] & 0x7fffffff) + 0.5) * 0x1p-32;
      ASSERT_GT(normal_cdf(-outwards + 3e-6), tail) << words[i];
      ASSERT_LT(normal_cdf(-outwards - 3e-6), tail) << words[i];
      ASSERT_LE(outwards, range_of(standard).high);
    }
  });
}

TEST(Distribution, NeighboursAreIndependent) {
  const Distribution standard = {.kind = Kind::normal, .std = 1};
  const std::vector<double> values = sample(standard, 300'000);
  expect_uncorrelated(values, sample(standard, values.size(), {.seed = key.seed + 1}));
  expect_uncorrelated(values, sample(standard, values.size(), {.seed = key.seed, .index = 1}));
  expect_uncorrelated({values.begin() + 1, values.end()}, {values.begin(), values.end() - 1});
}

TEST(Distribution, GivesTheSameBitsSinglyAndAtEveryWidth) {
  for (const Distribution& distribution : assorted) {
    std::vector<double> singly;
    for (SourceId neuron = 0; neuron < 2501; ++neuron) singly.push_back(draw(distribution, key, neuron));
    for_every_vector_target([&] { EXPECT_EQ(sample(distribution, singly.size()), singly); });
  }
}

TEST(Distribution, StaysInItsRange) {
  for (const Distribution& distribution : assorted) {
    const std::vector<double> values = sample(distribution, 20'000);
    EXPECT_GE(*std::min_element(values.begin(), values.end()), range_of(distribution).low);
    EXPECT_LE(*std::max_element(values.begin(), values.end()), range_of(distribution).high);
  }
}

TEST(Distribution, AboutOneDrawInAThousandIsBelowTheSmallMagnitude) {
  for (const Distribution& distribution : assorted) {
    const double small = small_magnitude_of(distribution);
    if (range_of(distribution).low == range_of(distribution).high) {
      EXPECT_EQ(small, std::abs(range_of(distribution).low));
      continue;
    }
    const std::vector<double> values = sample(distribution, 2'000'000);
    const auto below =
        std::count_if(values.begin(), values.end(), [&](double x) { return std::abs(x) < small; });
    EXPECT_LT(below, 2000);
    EXPECT_GT(below, 500);
  }
}

TEST(Distribution, GivesUpOnBoundsThatNoDrawMeets) {
  EXPECT_THROW(draw({.kind = Kind::normal, .std = 1, .min = 10}, key, 0), InputError);
}

}  // namespace
}  // namespace spikemux::sim
