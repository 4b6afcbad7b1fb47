#include "simulator/reference/reference.hpp"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "dynamics/models.hpp"
#include "simulator/dynamics/input/input_grid.hpp"

namespace spikemux::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Spike> record_of(const Model& model) {
  std::vector<Spike> record;
  run_reference(model, false, [&](Step, std::span<const Spike> spikes, std::span<const Sample>) {
    record.insert(record.end(), spikes.begin(), spikes.end());
  });
  return record;
}

/// Neuron 0 fires at step 11.
std::string relay() { return population("relay", 1, "parrot_neuron") + generator("relay", "1"); }

TEST(Reference, CountsDeliveriesThatArriveAfterTheEnd) {
  const Model model = model_of(
      relay() + population("a", 2, "iaf_psc_exp") + all_to_all("relay", "a", "0.25", "delay = 5"), 1.1);
  Step steps = 0;
  const ReferenceResult result = run_reference(
      model, true,
      [&](Step step, std::span<const Spike>, std::span<const Sample>) { EXPECT_EQ(step, ++steps); });
  EXPECT_EQ(steps, 11U);
  EXPECT_EQ(result.synapses, 2U);
  EXPECT_EQ(result.synaptic_events, 2U);
  EXPECT_EQ(result.delivery_digest, delivery_digest(0, 1, 0, 61, 0.25) + delivery_digest(0, 2, 0, 61, 0.25));
}

TEST(Reference, RecordsOnlyWhatIsAskedFor) {
  const Model model =
      model_of(population("a", 3, "parrot_neuron") + "record = 1\n" + population("b", 1, "parrot_neuron") +
               "record = false\n" + generator("a", "1") + generator("b", "1"));
  EXPECT_THAT(record_of(model), ElementsAre(Spike{11, 0}));
}

TEST(Reference, ASmallWeightSurvivesHugeOnesThatCancel) {
  const Model model = model_of(relay() + population("a", 2, "iaf_psc_delta", "V_th = [-69.9991, -69.9989]") +
                               all_to_all("relay", "a", "1e9") + all_to_all("relay", "a", "1e-3") +
                               all_to_all("relay", "a", "-1e9"));
  EXPECT_THAT(record_of(model), ElementsAre(Spike{11, 0}, Spike{21, 1}));
}

TEST(Reference, StopsAParrotThatWouldFireTooOften) {
  const Model model =
      model_of(relay() + population("a", 1, "parrot_neuron") + "record = false\n" +
               generator("relay", fmt::format("{}", fmt::join(std::vector<int>(5000, 1), ","))) +
               "[[projection]]\nsource = 'relay'\ntarget = 'a'\nrule = 'fixed_indegree'\nindegree = 3400\n");
  EXPECT_THAT([&] { record_of(model); },
              ThrowsMessage<InputError>(
                  AllOf(HasSubstr("(step 21), neuron 2"), HasSubstr("more than 16777216 times"))));
}

TEST(Reference, StopsAWeightThatExplodes) {
  for (const std::string_view beside : {"1", "1e-9"}) {  // on a narrow grid and on a wide one
    const Model model =
        model_of(synapse_type("wild", "stdp_pl_synapse_hom", "mu = 40") + relay() + generator("relay", "50") +
                 population("a", 1, "iaf_psc_exp", "I_e = 1000") + all_to_all("relay", "a", beside) +
                 all_to_all("relay", "a", "100", "synapse_type = 'wild'"));
    EXPECT_THAT([&] { record_of(model); }, ThrowsMessage<InputError>(AllOf(HasSubstr("(step 511), neuron 2"),
                                                                           HasSubstr("summed exactly"))));
  }
}

}  // namespace
}  // namespace spikemux::sim
