#include <gmock/gmock.h>

#include <set>

#include "launch/rehearsal/population_kinds.hpp"
#include "launch/rehearsal/spike_maker.hpp"
#include "simulator/model/document/model_file.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {
namespace {

using testing::ElementsAre;

sim::Model load(const char* name, std::vector<std::string> assignments = {}) {
  return sim::load_model(Path(SPIKEMUX_SOURCE_DIR) / name, {.assignments = std::move(assignments)});
}

std::size_t class_count(const sim::Model& model) {
  const std::vector<Digest> classes = firing_classes(model);
  return std::set(classes.begin(), classes.end()).size();
}

TEST(Rehearsal, PopulationsFireAlikeOnlyWithTheSameParametersAndInput) {
  const char* const cortex = "models/cortex_62k_stdp.toml";
  const std::vector<Digest> classes = firing_classes(load(cortex));
  EXPECT_THAT(classes, ElementsAre(classes[2], testing::Ne(classes[2]), classes[0]));
  for (const char* change : {"population.I.params.tau_m=9", "projection.0.indegree=8000",
                             "projection.0.weight=3", "stimulus.0.rate=3000"})
    EXPECT_EQ(class_count(load(cortex, {change})), 3) << change;
  EXPECT_EQ(class_count(load("models/microcircuit.toml")), 8);
  EXPECT_THAT(find_inhibitory(load(cortex)), ElementsAre(false, false, true));
}

TEST(Rehearsal, ACourseKeepsBurstsAndTheMeanButNotChance) {
  EXPECT_TRUE(course_of({}).empty());
  EXPECT_TRUE(course_of(std::vector<std::uint32_t>{0, 0}).empty());
  EXPECT_TRUE(course_of(std::vector<std::uint32_t>{91, 109, 100, 100}).empty());
  const std::vector<RateCourse> courses = {course_of(std::vector<std::uint32_t>{0, 0, 0, 400}), {}};
  const auto rates_in = [&](std::size_t interval) {
    return in_interval({{5, 1}, {7, 1}}, courses, interval);
  };
  EXPECT_NEAR(rates_in(7)[0].rate_hz, 20, 0.05);
  EXPECT_NEAR(3 * rates_in(0)[0].rate_hz + rates_in(3)[0].rate_hz, 4 * 5, 1e-4);
  EXPECT_EQ(rates_in(3)[1].rate_hz, 7);
}

TEST(Rehearsal, MadeUpSpikesHaveEachPopulationsRateAndSpread) {
  const sim::Model model = load("tests/cli/balanced.toml");
  const Activity wanted = {{.rate_hz = 5, .spread = 0.9}, {}, {.rate_hz = 40, .spread = 0.3}};
  SpikeMaker maker(model);
  std::vector<HalfCounts> counts(model.neurons());
  for (const Step half : {0, 1}) {
    for (const Spike spike : maker.make({half * 10'000 + 1, half * 10'000 + 10'000}, wanted))
      ++counts.at(spike.source).at((spike.step - 1) / 10'000);
  }
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    const sim::NeuronRange neurons = model.populations[i].neurons;
    const PopulationActivity found =
        activity_of(std::span(counts).subspan(neurons.first, neurons.size), 2000);
    EXPECT_NEAR(found.rate_hz, wanted[i].rate_hz, 0.03 * wanted[i].rate_hz);
    EXPECT_NEAR(found.spread, wanted[i].spread, 0.11);
  }
}

}  // namespace
}  // namespace spikemux::launch
