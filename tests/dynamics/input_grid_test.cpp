#include "simulator/dynamics/input/input_grid.hpp"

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
    const Model model = load_model(entry.path());
    const InputGrid grid(model);
    EXPECT_EQ(grid.quanta().front(), grid.quantum()) << entry.path();
    EXPECT_EQ(grid.planes(), std::ranges::any_of(model.synapse_types, has_trace) ? 4U : 1U) << entry.path();
    EXPECT_GT(grid.limit(), 1e7) << entry.path();
  }
}

TEST(InputGrid, IsNarrowForOrdinaryWeights) {
  EXPECT_EQ(grid_for({}).planes(), 1U);
  EXPECT_EQ(grid_for({"0"}).planes(), 1U);
  EXPECT_EQ(grid_for({"1", "100", "-1e6"}).planes(), 1U);
  EXPECT_EQ(grid_for({"{ distribution = 'normal', mean = 50, std = 7 }"}).planes(), 1U);
  EXPECT_EQ(grid_for({"{ distribution = 'lognormal', mean = 1, std = 0.5 }",
                      "{ distribution = 'lognormal', mean = 1, std = 0.5, scale = -5 }"})
                .planes(),
            1U);
  EXPECT_EQ(grid_for({"1e30", "1e-30"}, "parrot_neuron").planes(), 1U);
}

TEST(InputGrid, NeedsFurtherPlanesOnlyForTheRareWeightsOfAWideDistribution) {
  for (const char* law :
       {"{ distribution = 'normal', mean = 0, std = 7 }", "{ distribution = 'lognormal', mean = 1, std = 1 }",
        "{ distribution = 'lognormal', mean = 1, std = 1, scale = -5 }"}) {
    const InputGrid grid = grid_for({law, "{ distribution = 'lognormal', mean = 1, std = 1 }"});
    EXPECT_EQ(grid.plain().planes(), 1U) << law;
    EXPECT_EQ(grid.usual_planes(), 1U) << law;
    EXPECT_EQ(grid.limit(), grid.plain().limit()) << law;
    EXPECT_EQ(grid.effective(0.0051), 0.0051F) << law;
  }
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

TEST(InputGrid, RefusesWhatNoSumHolds) {
  EXPECT_THAT([] { grid_for({"1e37"}); }, ThrowsMessage<InputError>(HasSubstr("too large")));
}

/// What neuron 0 gets from some deliveries.
double total_of(const InputGrid& grid, std::span<const double> weights) {
  std::vector<double> sums(2 * grid.planes());
  for (const double weight : weights) grid.add(weight, &sums[weight < 0 ? 1 : 0], 2);
  grid.add_up(std::array<SourceId, 1>{0}, sums.data(), sums.data() + 1, 2, grid.planes());
  EXPECT_TRUE(std::all_of(sums.begin() + 2, sums.end(), [](double sum) { return sum == 0; }));
  return sums[0] + sums[1];
}

double exact_sum(std::span<const double> weights, double quantum) {
  __int128 quanta = 0;
  for (const double weight : weights) quanta += static_cast<__int128>(weight / quantum);
  return static_cast<double>(quanta) * quantum;
}

TEST(InputGrid, SumsOfSeveralPlanesAreExactInAnyOrder) {
  for (const auto& [smallest, planes] : {std::pair{"1e-3", 2U}, {"1.1e-15", 3U}}) {
    const InputGrid grid = grid_for({"1e9", smallest});
    ASSERT_EQ(grid.planes(), planes);
    std::mt19937 random(1);
    std::vector<double> weights(20000);
    for (double& weight : weights)
      weight = grid.effective(std::pow(10, std::uniform_real_distribution<>(-18, 9)(random)));
    for (int order = 0; order < 10; ++order) {
      std::shuffle(weights.begin(), weights.end(), random);
      EXPECT_EQ(total_of(grid, weights), exact_sum(weights, grid.quantum()));
    }
    std::vector<double> sums(2 * planes);
    sums.back() = -grid.quantum() * 0x1p53;
    grid.add_up(std::array<SourceId, 1>{0}, sums.data(), sums.data() + 1, 2, grid.planes());
    EXPECT_TRUE(std::isnan(sums[1]));
  }
}

TEST(InputGrid, KeepsTheTailOfAProfile) {
  const InputGrid grid = grid_for({"1e20", "1.1e-20", "1e-300"});
  EXPECT_EQ(total_of(grid, std::array<double, 1>{grid.effective(1.1e-20)}), 1.1e-20F);
  EXPECT_EQ(grid.effective(1e-300), 0);
}

TEST(InputGrid, JumpsAreSummedExactlyWhetherCountedOrSplit) {
  const InputGrid counting = grid_for({"0.1", "-0.7"}, "iaf_psc_delta");
  const InputGrid splitting = grid_for({"0.1", "-0.7", "0.3"}, "iaf_psc_delta");
  ASSERT_EQ(counting.planes(), 1U);
  ASSERT_FALSE(counting.has_doubles(0));
  ASSERT_TRUE(splitting.has_doubles(0));
  for_every_vector_target([&] {
    for (const auto& [ups, downs] : {std::pair{1, 0}, {0, 1}, {7, 1}, {10, 0}, {157, 3}, {60000, 8571}}) {
      std::vector<double> weights(ups, 0.1);
      weights.insert(weights.end(), downs, -0.7);
      const double expected = exact_sum(weights, 0x1p-60);
      EXPECT_EQ(total_of(splitting, weights), expected) << ups;
      for (double& weight : weights) weight = counting.effective(weight);
      EXPECT_EQ(total_of(counting, weights), expected) << ups;
    }
  });
}

TEST(InputGrid, TreatsArraysOfDoublesAsSingleOnes) {
  const InputGrid grid = grid_for({"1e5", "0.1", "1.1e-15"}, "iaf_psc_delta");
  std::vector<double> given;
  std::vector<std::uint32_t> cells;
  for (int i = 0; i < 701; ++i) {
    given.push_back(i % 9 == 0 ? 0 : std::pow(-1.17, i - 630));
    cells.push_back(i % 2);
  }
  const std::vector<float> effective(given.size(), 0);
  std::vector<double> expected(2 * grid.planes());
  for (std::size_t i = 0; i < given.size(); ++i)
    grid.add(grid.effective_double(given[i] * 0.3), &expected[cells[i]], 2);
  for_every_vector_target([&] {
    std::vector<double> weights(given.size()), sums(expected.size());
    grid.round_doubles(given, given.data(), 0.3, effective.data(), weights.data());
    EXPECT_TRUE(grid.add_to_usual_planes(weights, cells.data(), sums.data(), 2));
    for (std::size_t i = 0; i < given.size(); ++i) grid.add(weights[i], &sums[cells[i]], 2);
    EXPECT_EQ(sums, expected);
  });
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

void expect_arrays_rounded_as_single_weights(const InputGrid& grid) {
  std::vector<double> doubles = {0, -0.0, infinity, -infinity, std::nan(""), 1e39, 1e-42, 1e-300};
  for (int i = 0; i < 1001; ++i) doubles.push_back(std::pow(-1.07, i - 600));
  std::vector<float> floats(doubles.begin() + 8, doubles.end());
  for_every_vector_target([&] {
    std::vector<float> rounded(doubles.begin(), doubles.end());
    grid.round_plastic(rounded);
    for (std::size_t i = 0; i < doubles.size(); ++i)
      ASSERT_EQ(rounded[i], grid.effective_plastic(doubles[i])) << i;
    grid.round(floats, 0.37, rounded.data());
    for (std::size_t i = 0; i < floats.size(); ++i)
      ASSERT_EQ(rounded[i], grid.effective(floats[i] * 0.37)) << i;
    rounded = floats;
    grid.round_plastic(rounded.data(), std::array{RowSpike{{.count = 3}}, RowSpike{{.count = 998}}},
                       std::array{0.37, 0.01});
    for (std::size_t i = 0; i < floats.size(); ++i)
      ASSERT_EQ(rounded[i], grid.effective_plastic(floats[i] * (i < 3 ? 0.37 : 0.01))) << i;
  });
}

TEST(InputGrid, RoundsArraysAsSingleWeights) {
  const Model model =
      model_of(synapse_type("type", "tsodyks2_synapse") + population("a", 1000, "iaf_psc_exp") +
               all_to_all("a", "a", "0.1", "synapse_type = 'type'"));
  expect_arrays_rounded_as_single_weights(InputGrid(model));
  for (const double weight : {0.1, 1.1e-9, -1.1e-20})
    EXPECT_EQ(InputGrid(model).effective_plastic(weight), static_cast<float>(weight));
}

}  // namespace
}  // namespace spikemux::sim
