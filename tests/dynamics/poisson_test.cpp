#include "simulator/dynamics/drive/poisson.hpp"

#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"

namespace spikemux::sim {
namespace {

constexpr RandomKey key = {3, Purpose::stimulus_spikes, 5};

double probability(double mean, std::size_t count) {
  const auto n = static_cast<double>(count);
  return std::exp(n * std::log(mean) - mean - std::lgamma(n + 1));
}

class Poisson : public testing::TestWithParam<double> {};

TEST_P(Poisson, CountsFitTheDistribution) {
  const double mean = GetParam();
  const PoissonCounts poisson(key, mean);
  std::vector<double> seen(static_cast<std::size_t>(mean + 10 * std::sqrt(mean) + 10));
  std::vector<double> here, next_step, next_neuron;
  for (std::uint32_t i = 0; i < 100000; ++i) {
    const auto counts = poisson.draw(i % 300, i / 300);
    for (const std::uint32_t count : counts) ++seen.at(count);
    here.push_back(counts[0]);
    next_step.push_back(counts[1]);
    next_neuron.push_back(poisson.draw(i % 300 + 1, i / 300)[0]);
  }
  std::vector<double> probabilities(seen.size());
  for (std::size_t count = 0; count < seen.size(); ++count) probabilities[count] = probability(mean, count);
  expect_counts_fit(seen, probabilities);
  expect_uncorrelated(here, next_step);
  expect_uncorrelated(here, next_neuron);
}

TEST_P(Poisson, TailsAreRightFarOut) {
  const double mean = GetParam();
  const PoissonCounts poisson(key, mean);
  const std::size_t size = poisson.tails().size();
  double tail = 0;
  for (std::size_t i = 2 * size + 20; i-- > 0;) {
    tail += probability(mean, poisson.least() + i + 1);
    const double stored = i < size ? static_cast<double>(poisson.tails()[i]) * 0x1p-64 : 0;
    ASSERT_NEAR(stored, tail, tail * 1e-8 + (i < poisson.common_tails() ? 0x1p-33 : 0x1p-64)) << i;
  }
  EXPECT_GT(tail + probability(mean, poisson.least()), 1 - 1e-8);
}

TEST_P(Poisson, VectorsGiveTheSameCounts) {
  const PoissonCounts poisson(key, GetParam());
  constexpr std::size_t size = 20003;
  constexpr std::size_t stride = size + 16;
  std::vector<SourceId> neurons(stride);
  for (SourceId i = 0; i < stride; ++i) neurons[i] = 100003 * i;
  for_every_vector_target([&] {
    std::vector<std::uint32_t> counts(block_steps * stride);
    poisson.draw({neurons.data(), size}, 77, counts.data(), stride);
    for (std::size_t i = 0; i < size; ++i) {
      const std::array drawn = {counts[i], counts[stride + i], counts[2 * stride + i],
                                counts[3 * stride + i]};
      ASSERT_EQ(drawn, poisson.draw(neurons[i], 77));
    }
    if (!poisson.fits_bytes()) return;
    std::vector<std::uint8_t> bytes(counts.size());
    poisson.draw({neurons.data(), size}, 77, bytes.data(), stride);
    EXPECT_TRUE(std::ranges::equal(bytes, counts));
  });
}

INSTANTIATE_TEST_SUITE_P(Means, Poisson,
                         testing::Values(2e-4, 0.01, 0.31, 1, 2.3, 6, 27.5, 130, 800, 5000, 1e6));

TEST(PoissonCounts, AreZeroForAMeanOfZero) {
  const PoissonCounts poisson(key, 0);
  for (SourceId neuron = 0; neuron < 1000; ++neuron)
    ASSERT_EQ(poisson.draw(neuron, 1), (std::array<std::uint32_t, 4>{}));
}

TEST(PoissonCounts, ResolveChancesFinerThanOneRandomWord) {
  // Find a small word, and put P(count > 0) just below and just above the 64-bit number that it begins.
  SourceId neuron = 0;
  while (random_block(key, neuron, 0)[0] >= 1 << 16) ++neuron;
  const double number =
      random_block(key, neuron, 0)[0] * 0x1p-32 + random_block(key.with_attempt(1), neuron, 0)[0] * 0x1p-64;
  EXPECT_EQ(PoissonCounts(key, -std::log1p(-number + 0x1p-50)).draw(neuron, 0)[0], 0U);
  EXPECT_EQ(PoissonCounts(key, -std::log1p(-number - 0x1p-50)).draw(neuron, 0)[0], 1U);
}

}  // namespace
}  // namespace spikemux::sim
