#include <gmock/gmock.h>

#include "dynamics/models.hpp"
#include "engine/harness.hpp"
#include "engine/verifying.hpp"

namespace spikemux::sim::test {
namespace {

using testing::ElementsAre;

/// A learning network in which neuron 0 fires once, and reaches neuron 1 through so many synapses.
Model with_planted_deliveries(int deliveries) {
  std::string text =
      synapse_type("learning", "stdp_pl_synapse_hom") + population("once", 1, "parrot_neuron") +
      generator("once", "50") + population("victim", 1, "iaf_psc_alpha", "I_e = 380") +
      population("rest", 40, "iaf_psc_alpha", "I_e = " + uniform(380, 450)) +
      all_to_all("rest", "victim", "10", "synapse_type = 'learning'") + all_to_all("victim", "rest", "50");
  for (int i = 0; i < deliveries; ++i) text += all_to_all("once", "victim", "50");
  return model_of(text, 300);
}

TEST(Verify, CatchesOneLostOrDoubledDelivery) {
  const Model model = with_planted_deliveries(1);
  const Layout layout{.processes = 2, .threads = 2, .workers = 2};
  const Outcome right = simulate(model, layout);
  const std::vector<SourceId> sample = {1, 7, 30};
  EXPECT_FALSE(verdict_on(right.record, model, sample, 2).difference);
  for (const int deliveries : {0, 2}) {
    const Outcome wrong = simulate(with_planted_deliveries(deliveries), layout);
    const auto [expected, recorded] = std::ranges::mismatch(right.record, wrong.record);
    const auto found = verdict_on(wrong.record, model, sample, 2).difference.value_or(Verdict::Difference());
    ASSERT_EQ(found.spike.source, 1U);
    EXPECT_EQ(found.spike, std::min(*expected, *recorded));
    EXPECT_EQ(found.is_recorded, *recorded < *expected);
  }
}

// More spikes than the workers take at once, so one step lies in several batches.
TEST(Verify, CountsEachSpikeOfABurstInTheLastStep) {
  const Model model = model_of(population("a", 40'000, "parrot_neuron") + generator("a", "1, 1"), 1.1);
  std::vector<Spike> record = reference_outcome(model).record;
  ASSERT_EQ(record.size(), 80'000U);
  const std::vector<SourceId> sample = {0, 16'384, 39'999};
  const Verdict verdict = verdict_on(record, model, sample, 2, 3);
  EXPECT_FALSE(verdict.difference);
  EXPECT_EQ(verdict.spikes, 6U);
  record.pop_back();
  EXPECT_TRUE(verdict_on(record, model, sample, 2, 3).difference);
  EXPECT_TRUE(verdict_on({}, model, sample).difference);
}

TEST(Verify, SamplesOnlyNeuronsThatAreRecordedWithAllTheirSources) {
  const Model model = model_of(population("partly", 3, "iaf_psc_exp") + "record = 2\n" +
                               population("blind", 2, "iaf_psc_exp") + population("last", 2, "iaf_psc_exp") +
                               all_to_all("partly", "blind", "1") + all_to_all("blind", "last", "1"));
  const NeuronSample sample = sample_to_verify(model, 100, 0);
  EXPECT_THAT(sample.neurons, ElementsAre(0, 1, 5, 6));
  EXPECT_EQ(sample.candidates, 4U);
}

TEST(Verify, SamplesEvenly) {
  const Model model = model_of(population("a", 20, "iaf_psc_exp"));
  std::vector<int> hits(20);
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    const NeuronSample sample = sample_to_verify(model, 5, seed);
    ASSERT_EQ(sample.neurons.size(), 5U);
    for (const SourceId neuron : sample.neurons) ++hits[neuron];
  }
  for (const int count : hits) EXPECT_NEAR(count, 500, 80);
}

}  // namespace
}  // namespace spikemux::sim::test
