#include "simulator/dynamics/input_grid.hpp"

#include <gmock/gmock.h>

#include <random>

#include "dynamics/models.hpp"
#include "numerics/every_target.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

InputGrid grid_for(const std::vector<std::string>& weights, std::string_view target_model = "iaf_psc_exp") {
  std::string text = population("a", 1000, target_model);
  for (const std::string& weight : weights) text += all_to_all("a", "a", weight);
  return InputGrid(model_of(text));
}

TEST(InputGrid, IsNarrowForTheExampleModels) {
  for (const auto& entry : std::filesystem::directory_iterator(SPIKEMUX_SOURCE_DIR "/models")) {
    if (!entry.path().filename().string().starts_with("cortex") && entry.path().stem() != "microcircuit")
      continue;
    const InputGrid grid(load_model(entry.path()));
    EXPECT_FALSE(grid.wide()) << entry.path();
    EXPECT_GT(grid.limit(), 1e7) << entry.path();
  }
}

TEST(InputGrid, IsNarrowForOrdinaryWeights) {
  EXPECT_FALSE(grid_for({}).wide());
  EXPECT_FALSE(grid_for({"0"}).wide());
  EXPECT_FALSE(grid_for({"1", "100", "-1e6"}).wide());
  EXPECT_FALSE(grid_for({"{ distribution = 'normal', mean = 0, std = 7 }"}).wide());
  EXPECT_FALSE(grid_for({"{ distribution = 'lognormal', mean = 1, std = 1 }",
                         "{ distribution = 'lognormal', mean = 1, std = 1, scale = -5 }"})
                   .wide());
  EXPECT_FALSE(grid_for({"1e30", "1e-30"}, "parrot_neuron").wide());
}

TEST(InputGrid, KeepsEveryDigitAndLeavesRoom) {
  for (const float small : {1e-30F, 1e-3F, 0.1F, 3.F, 1e15F}) {
    for (const float ratio : {1.F, 3e3F, 1e5F, 1e12F}) {
      const InputGrid grid = grid_for({fmt::format("{}", small), fmt::format("{}", -small * ratio)});
      EXPECT_EQ(grid.effective(small), small);
      EXPECT_EQ(grid.effective(-small * ratio), -small * ratio);
      EXPECT_GE(grid.limit(), 0x1p16 * small * ratio);
    }
  }
}

TEST(InputGrid, ResolvesWeightsThatLearnFromZero) {
  const InputGrid grid(model_of(synapse_type("additive", "stdp_pl_synapse_hom", "mu = 0, lambda = 0.01") +
                                population("a", 10, "iaf_psc_delta") + all_to_all("a", "a", "0") +
                                "\nsynapse_type = 'additive'"));
  EXPECT_EQ(grid.effective(0.007), 0.007F);
}

TEST(InputGrid, RefusesWhatNoGridHolds) {
  EXPECT_THAT(
      [] {
        grid_for({"1e20", "1.1e-20"});
      },
      ThrowsMessage<InputError>(HasSubstr("cannot be summed exactly")));
  EXPECT_THAT([] { grid_for({"1e37"}); }, ThrowsMessage<InputError>(HasSubstr("too large")));
}

TEST(InputGrid, WideSumsDoNotDependOnTheOrder) {
  const InputGrid grid = grid_for({"1e9", "1e-3"});
  ASSERT_TRUE(grid.wide());
  std::mt19937 random(1);
  std::vector<float> weights(20000);
  for (float& weight : weights)
    weight = grid.effective(std::pow(10, std::uniform_real_distribution<>(-6, 9)(random)));
  const auto total = [&] {
    double coarse = 0, fine = 0;
    for (const float weight : weights) {
      coarse += grid.coarse_part(weight);
      fine += weight - grid.coarse_part(weight);
    }
    return grid.total(coarse, fine);
  };
  __int128 quanta = 0;
  for (const float weight : weights) quanta += static_cast<__int128>(weight / grid.quantum());
  for (int order = 0; order < 10; ++order) {
    std::shuffle(weights.begin(), weights.end(), random);
    EXPECT_EQ(total(), static_cast<double>(quanta) * grid.quantum());
  }
  EXPECT_TRUE(std::isnan(grid.total(-1, -grid.quantum() * 0x1p53)));
}

TEST(InputGrid, RoundsToTheNearestQuantumButNeverToZero) {
  const InputGrid grid = grid_for({"0.1"});
  const double q = grid.quantum();
  EXPECT_EQ(grid.effective(0), 0);
  EXPECT_EQ(grid.effective(q * 1e-9), q);
  EXPECT_EQ(grid.effective(q * -0.5), -q);
  EXPECT_EQ(grid.effective(q * 2.5), 2 * q);
  EXPECT_EQ(grid.effective(q * -2.6), -3 * q);
  EXPECT_EQ(grid.effective(q * (0x1p23 - 0.5)), q * 0x1p23);
  EXPECT_EQ(grid.effective(q * (0x1p23 + 1)), q * (0x1p23 + 1));
  for (const double wild : {1e39, -1e300, infinity, std::nan("")}) EXPECT_EQ(grid.effective(wild), infinity);
}

TEST(InputGrid, RoundsArraysAsSingleWeights) {
  const InputGrid grid = grid_for({"0.1"});
  std::vector<double> doubles = {0, -0.0, infinity, -infinity, std::nan(""), 1e39, 1e-42, 1e-300};
  for (int i = 0; i < 1001; ++i) doubles.push_back(std::pow(-1.07, i - 600));
  std::vector<float> floats(doubles.begin() + 8, doubles.end());
  for_every_vector_target([&] {
    std::vector<float> rounded(doubles.size());
    grid.round(doubles, rounded.data());
    for (std::size_t i = 0; i < doubles.size(); ++i) ASSERT_EQ(rounded[i], grid.effective(doubles[i])) << i;
    grid.round(floats, 0.37, rounded.data());
    for (std::size_t i = 0; i < floats.size(); ++i)
      ASSERT_EQ(rounded[i], grid.effective(floats[i] * 0.37)) << i;
  });
}

}  // namespace
}  // namespace spikemux::sim
