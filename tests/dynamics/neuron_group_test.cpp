#include "simulator/dynamics/groups/neuron_group.hpp"

#include <gmock/gmock.h>

#include "dynamics/models.hpp"
#include "numerics/every_target.hpp"
#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/reference/neurons.hpp"

namespace spikemux::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr double limit = 1e6;

/// A group with its input rows. The cells past its neurons hold a number that must be neither used nor
/// changed.
class Bench {
 public:
  Bench(const Model& model, std::vector<SourceId> ids)
      : neurons(std::move(ids)),
        store(model, neurons),
        group(model, neurons, &store),
        stride_(neurons.size() + 8),
        cells_(2 * rows * stride_) {
    for (std::size_t i = 0; i < cells_.size(); ++i) cells_[i] = i % stride_ < neurons.size() ? 0 : 2 * limit;
    empty_ = cells_;
  }

  void put(Step step, std::size_t index, reference::Input input) {
    cells_[(step - 1) % rows * stride_ + index] = input.excitatory;
    cells_[(rows + (step - 1) % rows) * stride_ + index] = input.inhibitory;
  }

  Spike update(Interval interval) {
    store.begin(interval);
    const InputRows input = {cells_.data(), &cells_[rows * stride_], stride_, rows, limit};
    const Spike overflow = group.update(interval, {&input, 1}, fired);
    while (store.has_more()) store.take(samples);
    EXPECT_TRUE(cells_ == empty_);
    std::sort(fired.begin(), fired.end());
    return overflow;
  }

  void run(Step first, Step last) {
    for (Step step = first; step <= last; step += rows) update({step, std::min(last, step + rows - 1)});
  }

  Bytes saved(std::uint32_t index) const {
    Bytes bytes;
    ByteWriter out(bytes);
    group.save(index, out);
    return bytes;
  }

  static constexpr Step rows = 43;
  std::vector<SourceId> neurons;
  SampleStore store;
  NeuronGroup group;
  std::vector<Spike> fired;
  std::vector<Sample> samples;

 private:
  std::size_t stride_;
  std::vector<double> cells_;
  std::vector<double> empty_;
};

/// Every model and every kind of parameter and stimulus, in populations that fill, split and share subgroups.
Model varied_model() {
  const std::string drawn = fmt::format("tau_m = {}, t_ref = {}, V_th = {}, C_m = {}", uniform(5, 15),
                                        uniform(0, 3), uniform(-60, -55), uniform(200, 300));
  std::string text = population("a", 601, "iaf_psc_alpha", "V_min = -71, I_e = " + uniform(200, 450)) +
                     population("b", 77, "iaf_psc_exp", "V_m = " + uniform(-70, -50)) +
                     population("c", 45, "iaf_psc_delta", "refractory_input = true, V_min = -72") +
                     population("d", 50, "parrot_neuron") +
                     population("e", 43, "iaf_psc_alpha", drawn + ", tau_syn_in = " + uniform(1, 10)) +
                     population("f", 41, "iaf_psc_exp", drawn) + population("g", 39, "iaf_psc_delta", drawn) +
                     population("h", 3, "iaf_psc_delta", "refractory_input = true, I_e = [0, 400, 800]") +
                     population("i", 300, "iaf_psc_alpha", "I_e = " + uniform(200, 400)) +
                     population("j", 70, "iaf_psc_exp") + population("k", 33, "parrot_neuron") +
                     population("l", 51, "iaf_cond_exp",
                                fmt::format("V_m = {}, g_in = {}", uniform(-70, -50), uniform(-50, 200))) +
                     population("m", 37, "iaf_cond_exp",
                                fmt::format("g_L = {}, E_in = {}", uniform(0, 30), uniform(-90, -70)));
  for (int i = 0; i < 9; ++i) {
    const std::string name = fmt::format("small{}", i);
    text += population(name, 1 + i, i < 7 ? "iaf_psc_exp" : "parrot_neuron",
                       i < 7 ? fmt::format("tau_m = {}", 2 + i) : "");
    text += poisson(name, 3000 * i, "weight = 90");
  }
  const std::string spread = fmt::format("weight = {}\ndelay = {}", uniform(-20, 50), uniform(0.1, 6));
  return model_of(
      text + poisson("a", 3100, "weight = 30") + poisson("a", 500, spread + "\nstart = 5\nstop = 20.1") +
      poisson("b", 23000, "weight = 12") + poisson("b", 1e6, "weight = -0.01\nstart = 11.1") +
      poisson("c", 9000, "weight = 0.5") + poisson("d", 300, spread) + poisson("e", 8000, spread) +
      poisson("f", 5e7, "weight = 0.005") + poisson("g", 20000, "weight = 0.2\nstop = 30") +
      poisson("i", 9000, "weight = 20") + poisson("k", 200) + poisson("l", 9000, "weight = 5") +
      poisson("m", 2000, "weight = " + uniform(-400, 400)) +
      poisson("j", 20000,
              fmt::format("weight = {}\ndelay = {}\nstart = 3\nstop = 33", uniform(5, 30), uniform(0.1, 6))) +
      generator("j", "7, 20.2", "weight = -300") +
      generator("a", "0.1, 3, 3, 3.1, 17, 40", spread + "\nstop = 17") +
      generator("d", "1, 2, 2, 9.9", "start = 1\ndelay = 2") + generator("h", "5, 5.2, 6", "weight = 20"));
}

reference::Input network_input(const Model& model, SourceId neuron, Step step) {
  const Digest random = mix(std::uint64_t{neuron} << 32 | step);
  if (random % 8 != 0) return {};
  if (population_of(model, neuron).model->counts_spikes) return {static_cast<double>(random / 8 % 3), 0};
  return {static_cast<double>(random / 8 % 100) / 32, static_cast<double>(random / 800 % 100) / -32};
}

/// For the default E_L.
Bytes as_saved(const NeuronModel* model, std::span<const double> state) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put<std::uint8_t>(model->number | (model->variables > 0 ? 0x80 : 0));
  for (std::size_t i = 0; i < model->variables; ++i)
    i == 0 ? out.put(static_cast<Step>(state[i])) : out.put(state[i]);
  if (model->variables > 0) out.put(CommonParameters::E_L.default_value);
  return bytes;
}

/// The group has every `pitch`-th neuron.
void expect_as_reference(Model model, SourceId pitch, Step interval_steps) {
  model.interval_steps = interval_steps;
  constexpr Step steps = 420;
  reference::Neurons reference(model, reference::Subset(model));
  std::vector<Spike> expected;
  std::vector<reference::Input> input(model.neurons());
  for (Step step = 1; step <= steps; ++step) {
    for (SourceId neuron = 0; neuron < input.size(); ++neuron)
      input[neuron] = network_input(model, neuron, step);
    ASSERT_EQ(reference.advance(step, input, limit, expected), Spike{});
  }
  std::vector<SourceId> neurons = all_neurons(model);
  std::erase_if(neurons, [&](SourceId neuron) { return neuron % pitch != 0; });
  std::erase_if(expected, [&](Spike spike) { return spike.source % pitch != 0; });
  ASSERT_GT(expected.size(), 100U);

  for_every_vector_target([&] {
    Bench bench(model, neurons);
    for (Step first = 1; first <= steps; first += interval_steps) {
      const Interval interval = {first, first + interval_steps - 1};
      for (Step step = first; step <= interval.last; ++step) {
        for (std::size_t i = 0; i < neurons.size(); ++i)
          bench.put(step, i, network_input(model, neurons[i], step));
      }
      for (Step tries = 0; tries < first % 7 * 9 && bench.group.draw_ahead(interval);) ++tries;
      ASSERT_EQ(bench.update(interval), Spike{});
    }
    EXPECT_TRUE(bench.fired == expected);
    for (std::uint32_t i = 0; i < neurons.size(); ++i) {
      ASSERT_EQ(bench.saved(i), as_saved(population_of(model, neurons[i]).model, reference.state(neurons[i])))
          << i;
    }
  });
}

TEST(NeuronGroup, HasTheReferencesBits) { expect_as_reference(varied_model(), 1, 15); }
TEST(NeuronGroup, HasThemStepByStep) { expect_as_reference(varied_model(), 3, 1); }
TEST(NeuronGroup, HasThemWithFewNeuronsOfEachPopulation) { expect_as_reference(varied_model(), 11, 7); }

TEST(NeuronGroup, HasThemWhereGeneratorsReachScatteredNeurons) {
  const std::string spread = fmt::format("weight = {}\ndelay = {}", uniform(-20, 50), uniform(0.1, 6));
  std::string text = population("a", 601, "iaf_psc_exp", "I_e = 380");
  for (int gap = 2; gap < 600; gap += 1 + gap / 2) {
    std::string keys = "neurons = [";
    for (int id = gap / 3 + 1; id <= 601; id += gap) keys += fmt::format("{},", id);
    keys += gap % 2 == 0 ? "]\nweight = 7.3" : "]\nstart = 3\nstop = 30.1\n" + spread;
    text += poisson("a", 2000, keys);
    keys += fmt::format("\nindividual_spike_trains = {}", gap % 3 != 0);
    text +=
        stimulus("sinusoidal_poisson_generator", "a", "rate = 900\namplitude = 700\nfrequency = 50\n" + keys);
  }
  expect_as_reference(model_of(text), 1, 15);
}

TEST(NeuronGroup, HasThemWithSubsteps) {
  const std::string drive = poisson("a", 2000, "weight = 20") + poisson("a", 300, "weight = -10");
  expect_as_reference(model_of(population("a", 21, "iaf_cond_exp") + drive, 420, 1), 1, 3);
}

TEST(NeuronGroup, HasThemWhereEachLaneChoosesItsSpans) {
  const std::string adaptive =
      fmt::format(", Delta_T = {}, t_ref = {}", "{ distribution = 'normal', mean = 1, std = 1, min = 0.01 }",
                  uniform(0, 0.001));
  for (const double step_ms : {0.1, 1.0}) {
    std::string text;
    for (const std::string name :
         {"iaf_cond_alpha", "iaf_cond_exp_sfa_rr", "aeif_cond_exp", "aeif_cond_alpha"}) {
      const std::string own = name == "aeif_cond_alpha" ? adaptive : "";
      text += population(name, 21, name,
                         "E_L = -70, I_e = { distribution = 'lognormal', mean = 7, std = 2 }" + own) +
              poisson(name, 500, "weight = " + uniform(-300, 300));
    }
    expect_as_reference(model_of(text, 420, step_ms), 1, 3);
  }
}

TEST(NeuronGroup, HasThemInLongIntervals) { expect_as_reference(varied_model(), 2, 42); }

TEST(NeuronGroup, SamplesAbsolutePotentialsAfterStartUpToStop) {
  Model model = model_of(population("a", 3, "iaf_psc_exp", "E_L = [-65, -60, -58], V_m = [-65, -60, -58]") +
                         "[[recorder]]\nname = 'v'\nmodel = 'multimeter'\ntarget = 'a'\nneurons = [3, 1]\n"
                         "record_from = ['V_m']\ninterval = 0.7\nstart = 0.7\nstop = 2.1");
  model.interval_steps = Bench::rows;
  Bench bench(model, {0, 1, 2});
  bench.run(1, 50);
  const std::uint32_t id = model.recorders[0].id;
  EXPECT_THAT(bench.samples, ElementsAre(Sample{14, id, 0, 0, -65}, Sample{14, id, 2, 0, -58},
                                         Sample{21, id, 0, 0, -65}, Sample{21, id, 2, 0, -58}));
}

TEST(NeuronGroup, InfiniteThresholdsAndResetsSilenceNeurons) {
  const Model model = model_of(
      population("a", 3, "iaf_psc_exp", "I_e = 5000, V_th = [inf, -55, -55], V_reset = [-70, -inf, -70]"));
  Bench bench(model, {0, 1, 2});
  bench.run(1, 50);
  EXPECT_THAT(bench.fired, ElementsAre(Spike{8, 1}, Spike{8, 2}, Spike{36, 2}));
}

TEST(NeuronGroup, MayBeEmpty) {
  const Model model = varied_model();
  Bench bench(model, {});
  EXPECT_FALSE(bench.group.draw_ahead({1, 5}));
  EXPECT_EQ(bench.update({1, 5}), Spike{});
}

TEST(NeuronGroup, PoissonWindowIsOneStepLaterThanTheGenerators) {
  const Model model = model_of(population("p", 1, "parrot_neuron") + population("g", 1, "parrot_neuron") +
                               poisson("p", 3e5, "start = 1\nstop = 2\ndelay = 0.3") +
                               generator("g", "1, 1.1, 1.1, 2, 2.1", "start = 1\nstop = 2\ndelay = 0.3"));
  Bench random(model, {0});
  random.run(1, 50);
  EXPECT_EQ(random.fired.front().step, 12U + 3);
  EXPECT_EQ(random.fired.back().step, 21U + 3);
  Bench listed(model, {1});
  listed.run(1, 50);
  EXPECT_THAT(listed.fired, ElementsAre(Spike{14, 1}, Spike{14, 1}, Spike{23, 1}));
}

TEST(NeuronGroup, GoesOnFromSavedStateAndFromTheStart) {
  const Model model = varied_model();
  Bench bench(model, all_neurons(model));
  bench.run(1, 101);
  std::vector<Bytes> saved;
  for (std::uint32_t i = 0; i < model.neurons(); ++i) saved.push_back(bench.saved(i));
  const std::vector<Spike> before = bench.fired;
  bench.run(102, 400);
  const std::vector<Spike> whole = bench.fired;

  double bytes = 0;
  for (const Bytes& each : saved) bytes += static_cast<double>(each.size());
  EXPECT_NEAR(bytes / static_cast<double>(saved.size()), NeuronGroup::saved_bytes(model), 1);

  Bench fresh(model, all_neurons(model));
  for (Bench* resumed : {&fresh, &bench}) {
    for (std::uint32_t i = 0; i < model.neurons(); ++i) {
      ByteReader in(saved[i]);
      resumed->group.load(i, in);
      EXPECT_TRUE(in.empty());
    }
    resumed->fired = before;
    resumed->run(102, 400);
    EXPECT_TRUE(resumed->fired == whole);
  }

  bench.group.reset();
  bench.fired.clear();
  bench.run(1, 400);
  EXPECT_TRUE(bench.fired == whole);
}

TEST(NeuronGroup, KeepsThePotentialWhenLoadedWithAnotherRestingPotential) {
  const Model before = model_of(population("a", 1, "iaf_psc_exp", "E_L = -70, V_m = -62"));
  const Model after = model_of(population("a", 1, "iaf_psc_exp", "E_L = -65, V_m = -62"));
  const Bytes saved = Bench(before, {0}).saved(0);
  Bench bench(after, {0});
  const Bytes expected = bench.saved(0);
  bench.run(1, 10);
  ByteReader in(saved);
  bench.group.load(0, in);
  EXPECT_EQ(bench.saved(0), expected);
}

TEST(NeuronGroup, RefusesStateThatIsCutShortOrOfAnotherModel) {
  const Model model = model_of(population("a", 1, "iaf_psc_exp") + population("b", 1, "iaf_psc_alpha"));
  Bench bench(model, {0, 1});
  const Bytes saved = bench.saved(1);
  for (std::size_t size = 0; size < saved.size(); ++size) {
    ByteReader in(ByteView(saved).first(size));
    EXPECT_THROW(bench.group.load(1, in), FormatError);
  }
  ByteReader in(saved);
  EXPECT_THROW(bench.group.load(0, in), FormatError);
}

TEST(NeuronGroup, ReportsTheFirstInputAtTheLimit) {
  const Model model = model_of(population("a", 600, "iaf_psc_exp") + population("p", 9, "parrot_neuron"));
  for_every_vector_target([&] {
    for (const reference::Input bad :
         {reference::Input{limit, 0}, {0, -limit}, {infinity, 0}, {std::nan(""), 0}}) {
      Bench bench(model, all_neurons(model));
      bench.put(1, 3, {limit - 1, 1 - limit});
      bench.put(4, 2, bad);
      bench.put(3, 599, bad);
      bench.put(3, 300, bad);
      bench.put(3, 301, bad);
      EXPECT_EQ(bench.update({1, 5}), (Spike{3, 300}));
    }
    Bench bench(model, all_neurons(model));
    bench.put(2, 608, {max_multiplicity + 1, 0});
    EXPECT_EQ(bench.update({1, 5}), (Spike{2, 608}));
    EXPECT_TRUE(bench.fired.empty());
  });
}

TEST(NeuronGroup, ReportsCountedInputOnlyWhereItReachesTheLimit) {
  const Model model = model_of(population("a", 21, "iaf_psc_exp") + poisson("a", 1000));
  constexpr std::size_t stride = 32;
  constexpr Step steps = 3;
  for_every_vector_target([&] {
    for (const double units_at_limit : {0x1p32 - 1, 0x1p32}) {
      std::vector<std::uint32_t> excitatory(steps * stride), inhibitory(steps * stride);
      inhibitory[stride + 13] = ~0U;
      const InputRows input = {.stride = stride,
                               .rows = steps,
                               .limit = units_at_limit / 4,
                               .excitatory_units = excitatory.data(),
                               .inhibitory_units = inhibitory.data(),
                               .unit = 0.25};
      std::vector<Spike> fired;
      const Spike overflow = NeuronGroup(model, all_neurons(model)).update({1, steps}, {&input, 1}, fired);
      EXPECT_EQ(overflow, (units_at_limit < 0x1p32 ? Spike{2, 13} : Spike{}));
    }
  });
}

TEST(NeuronGroup, SilentNeuronsNeitherTurnDenormalNorReachAThresholdAtRest) {
  const Model model = model_of(
      population("a", 1, "iaf_psc_alpha", "tau_m = 1, tau_syn_in = 1, V_th = -70, V_reset = -80, V_m = -75") +
      generator("a", "0.1", "weight = -100"));
  Bench bench(model, {0});
  for (Step first = 1; first < 12000; first += 100) {
    bench.run(first, first + 99);
    const Bytes saved = bench.saved(0);
    ByteReader in(ByteView(saved).subspan(1 + sizeof(Step)));
    while (!in.empty()) ASSERT_NE(std::fpclassify(in.get<double>()), FP_SUBNORMAL);
  }
  EXPECT_TRUE(bench.fired.empty());
}

TEST(NeuronGroup, CurrentsFarShorterThanAStepStillCarryTheirCharge) {
  // 1e8 pA for 1e-4 ms (times e for the alpha shape) onto 250 pF are 40 mV or more.
  for (const std::string_view neuron : {"iaf_psc_exp", "iaf_psc_alpha"}) {
    const Model model = model_of(population("a", 2, neuron, "tau_syn_ex = 1e-4, V_th = [-55, 100]") +
                                 generator("a", "0.1", "weight = 1e8"));
    Bench bench(model, {0, 1});
    bench.run(1, 50);
    EXPECT_THAT(bench.fired, ElementsAre(Spike{3, 0}));
  }
}

TEST(NeuronGroup, NamesABadDraw) {
  const auto expect_refused = [](std::string_view params, const std::string& cause) {
    const Model model =
        model_of(population("ok", 5, "iaf_psc_exp") + population("bad", 3000, "iaf_psc_exp", params));
    const auto refused =
        ThrowsMessage<InputError>(AllOf(HasSubstr("test.toml:10"), HasSubstr("'bad'"), HasSubstr(cause)));
    EXPECT_THAT([&] { check_neurons(model); }, refused);
    EXPECT_THAT([&] { NeuronGroup(model, all_neurons(model)); }, refused);
  };
  expect_refused("tau_m = " + uniform(-0.04, 10), "tau_m = -");
  expect_refused("tau_minus = " + uniform(-0.04, 10), "above 0");
  expect_refused("t_ref = " + uniform(-0.04, 10), "at least 0");
  expect_refused("V_reset = " + uniform(-70, -54), "below its V_th");
  check_neurons(varied_model());
  check_neurons(model_of(population("unlikely", 3000, "iaf_psc_exp",
                                    "tau_m = { distribution = 'normal', mean = 10, std = 1.7 }")));
}

TEST(NeuronGroup, RefusesAThresholdThatOnlyLostDigitsCouldDecide) {
  const auto check = [](const std::string& threshold, std::string_view weight, std::string_view type = "") {
    check_neurons(model_of(synapse_type("release", "tsodyks2_synapse") +
                           population("in", 1, "parrot_neuron") +
                           population("a", 3, "iaf_psc_delta", "E_L = 0, V_th = " + threshold) +
                           all_to_all("in", "a", weight, type)));
  };
  const auto refused = [](const char* cause) { return ThrowsMessage<InputError>(HasSubstr(cause)); };
  const std::string_view plastic = "synapse_type = 'release'";
  EXPECT_THAT([&] { check("[1, -9e-16, 1]", "1"); },
              refused("neuron 3 of population 'a' has a V_th only 9e-16"));
  EXPECT_THAT([&] { check(uniform(1e-27, 2e-27), "1"); }, refused("at least 1e-15 mV apart"));
  EXPECT_THAT([&] { check("0", "-1e-60"); }, refused("equal to its E_L"));
  EXPECT_THAT([&] { check("0", uniform(1e-30, 2e-30)); }, refused("equal to its E_L"));
  EXPECT_THAT([&] { check("0", "1", plastic); }, refused("equal to its E_L"));
  check("0", "1e-15");
  check("0", "0");
  check("0", uniform(0, 1));
  check("1e-15", "1e-27", plastic);
  check_neurons(model_of(population("a", 1, "iaf_psc_exp", "E_L = 0, V_th = 1e-27")));
}

TEST(NeuronGroup, PredictsItsMemoryAndSpendsNoneOnConstants) {
  const auto bytes_per_neuron = [](const std::string& params) {
    const Model model = model_of(population("a", 10000, "iaf_psc_alpha", params) + poisson("a", 1000));
    const auto bytes = static_cast<double>(NeuronGroup(model, all_neurons(model)).bytes());
    EXPECT_NEAR(NeuronGroup::predict_bytes(model, 1) / bytes, 1, 0.2) << params;
    return bytes / 10000;
  };
  const double constant = bytes_per_neuron("");
  EXPECT_LT(constant, 100);
  EXPECT_NEAR(bytes_per_neuron("I_e = " + uniform(0, 1)) - constant, sizeof(double), 0.5);
  bytes_per_neuron("tau_m = " + uniform(5, 10));
}

}  // namespace
}  // namespace spikemux::sim
