#include <gtest/gtest.h>

#include <algorithm>

#include "dynamics/models.hpp"
#include "engine/harness.hpp"

namespace spikemux::sim::test {
namespace {

TEST(RepeatedSpikes, OfAnAdaptiveNeuronStayInTheOrderOfTheNeurons) {
  const Model model = model_of(population("a", 20, "aeif_cond_exp", "I_e = " + uniform(1e5, 3e5)), 3);
  const Outcome expected = reference_outcome(model);
  ASSERT_NE(std::ranges::adjacent_find(expected.record), expected.record.end());
  EXPECT_EQ(simulate(model, {}), expected);
}

}  // namespace
}  // namespace spikemux::sim::test
