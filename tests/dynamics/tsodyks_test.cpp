#include <gmock/gmock.h>

#include "dynamics/models.hpp"
#include "simulator/dynamics/learning/synapses.hpp"

namespace spikemux::sim {
namespace {

double third_release(std::string_view params) {
  const Model model =
      model_of(population("a", 1, "parrot_neuron") + synapse_type("t", "tsodyks_synapse", params));
  SourceTrace trace = initial_trace(model.synapse_types[1]);
  for (const Step step : {10, 40}) advance_trace(model.synapse_types[1], model.step_ms, step, trace);
  return advance_trace(model.synapse_types[1], model.step_ms, 55, trace);
}

TEST(TsodyksSynapse, TakesTheLimitsOfEqualAndInfiniteTimeConstants) {
  EXPECT_NEAR(third_release("tau_rec = 3"), third_release("tau_rec = 3.000001"), 1e-7);
  for (const char* params : {"tau_rec = inf", "tau_psc = inf", "tau_rec = inf, tau_psc = inf"})
    EXPECT_NEAR(third_release(params), 0.125, 1e-7) << params;
}

TEST(TsodyksSynapse, HasNoMoreThanAllOfItsResources) {
  EXPECT_THAT([] { third_release("y = 0.1"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("at most 1")));
}

}  // namespace
}  // namespace spikemux::sim
