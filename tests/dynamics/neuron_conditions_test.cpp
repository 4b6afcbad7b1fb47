#include <gmock/gmock.h>

#include "dynamics/models.hpp"
#include "simulator/dynamics/groups/neuron_group.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"

namespace spikemux::sim {
namespace {

Digest digest_with(std::string_view name, std::string_view params) {
  const Model model = model_of(population("a", 20, name, params));
  check_neurons(model);
  return model.digest;
}

void expect_refused(std::string_view name, const std::string& params, const std::string& cause) {
  EXPECT_THAT([&] { digest_with(name, params); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)))
      << params;
}

TEST(ShortLists, HaveOneLengthWithinTheirRoom) {
  const auto with = [](std::string_view list) {
    return fmt::format("asc_amps = {0}, asc_decay = {0}, asc_r = {0}", list);
  };
  EXPECT_NE(digest_with("glif_psc", with("[]")), digest_with("glif_psc", ""));
  EXPECT_NE(digest_with("glif_psc", with("[1, 1, 1, 1]")), digest_with("glif_psc", with("[1, 1, 1]")));
  expect_refused("glif_psc", with("[1, 1, 1, 1, 1]"), "at most 4 entries");
  expect_refused("glif_psc", with("1"), "an array");
  expect_refused("glif_psc", "asc_amps = [1]", "asc_amps has 1 entries and asc_decay has 2");
  expect_refused("glif_psc", "asc_r = [1, 1, 1]", "asc_amps has 2 entries and asc_r has 3");
}

TEST(NeuronConditions, HoldForGivenAndDrawnValues) {
  expect_refused("glif_psc", "asc_r = [1, 1.5]", "from 0 to 1");
  expect_refused("glif_psc", "voltage_reset_fraction = " + uniform(0, 3), "from 0 to 1");
  expect_refused("glif_psc", "t_ref = 0", "above 0");
  expect_refused("glif_psc", "adapting_threshold = true, spike_dependent_threshold = true",
                 "needs after_spike_currents");
  EXPECT_NO_THROW(digest_with("aeif_cond_exp", "V_peak = -50.4, V_reset = -50.5"));
  expect_refused("aeif_cond_exp", "V_peak = -51", "must be at most V_peak");
  expect_refused("aeif_cond_alpha", "V_peak = " + uniform(-55, -49), "at most its V_peak");
  expect_refused("aeif_cond_alpha", "V_reset = 0", "must be below V_peak");
}

}  // namespace
}  // namespace spikemux::sim
