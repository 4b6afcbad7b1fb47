#include "simulator/reference/stdp.hpp"

#include <cstring>
#include <numeric>
#include <random>

#include "dynamics/models.hpp"
#include "numerics/every_target.hpp"
#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/learning/needed_steps.hpp"
#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/learning/stdp_kernel.hpp"

namespace spikemux::sim {
namespace {

constexpr std::uint32_t targets = 60;
constexpr std::uint32_t first_target = 1;  // so that positions do not start at 0
constexpr Step max_delay = 80;
constexpr Step last_step = 12000;
/// The history is up to so far ahead of the spike that passes: two of the model's intervals.
constexpr Step interval_steps = 16;

/// A parrot's tau_minus is 20 ms.
Model target_model(const std::string& tau_minus = uniform(5, 40),
                   const std::string& rule = "stdp_pl_synapse_hom") {
  return model_of(population("a", 30, "iaf_psc_exp",
                             "tau_minus_triplet = " + uniform(30, 200) + ", tau_minus = " + tau_minus) +
                  population("b", 30, "parrot_neuron") + synapse_type("plastic", rule) +
                  all_to_all("b", "a", "1", "synapse_type = 'plastic'\ndelay = 1.0") +
                  all_to_all("a", "b", "1", "synapse_type = 'plastic'\ndelay = " + uniform(0.8, 8)));
}

/// How often a neuron fires in a step: from never to most of the time, and sometimes twice.
int spikes_of(std::uint32_t neuron, Step step) {
  constexpr std::array<std::uint64_t, 6> mean_gaps = {1000000, 3000, 600, 200, 40, 9};
  const Digest random = mix(std::uint64_t{neuron} << 32 | step);
  return random % mean_gaps[neuron % 6] != 0 ? 0 : random >> 61 == 0 ? 2 : 1;
}

struct Source {
  SourceTrace trace;
  std::vector<std::uint32_t> targets;
  std::vector<Step> delays;
  std::vector<double> weights;
  std::vector<double> owns = {};  ///< Empty unless the rule keeps a Learned::own.
};

/// Keeps its batches, so that each finds what the one before has left.
class Kernel {
 public:
  Kernel(const Model& model, const SpikeHistory& history)
      : traces_(model.step_ms),
        kernel_(model.step_ms, history, {targets_.data(), delays_.data(), sent_.data(), weights_.data()},
                std::ref(take_)) {}

  /// Passes a spike of each source. One that fires several times is there as often, side by side.
  void transmit(const SynapseTypeSpec& type, Step step, const std::vector<Source*>& sources) {
    LearningSynapses synapses{&type, nullptr, 2 + step % 3, 6, 7, 1, first_target, 0, true};
    synapses.doubles = learned_doubles(type);
    Bytes records;
    std::vector<RowSpike> rows;
    for (std::uint32_t id = 0; id < sources.size(); ++id) {
      Source& source = *sources[id];
      traces_.add(type, step, source.trace);
      const auto count = static_cast<std::uint32_t>(source.weights.size());
      for (std::size_t i = 0; i < count && (id == 0 || sources[id - 1] != &source); ++i) {
        const std::uint32_t address = (source.delays[i] - 1) << 6 | (source.targets[i] - first_target);
        ByteWriter out(records);
        out.raw(std::as_bytes(std::span(&address, 1)).first(synapses.address_bytes));
        out.put(source.weights[i]);
        if (!source.owns.empty()) out.put(source.owns[i]);
      }
      if (count > 0) rows.push_back({{records.size() / synapses.record_bytes() - count, count, id}, step});
    }
    synapses.records = records.data();
    take_ = [&](const StdpBatch& batch) {
      for (std::size_t at = 0; const RowSpike& part : batch.taken_rows()) {
        Source& source = *sources[part.id];
        const Slot first = std::ranges::find(rows, part.id, &RowSpike::id)->first;
        for (Slot slot = part.first; slot < part.first + part.count; ++slot, ++at) {
          double& weight = source.weights[slot - first];
          const std::byte* learned = &records[slot * synapses.record_bytes() + synapses.address_bytes];
          std::memcpy(&weight, learned, sizeof weight);
          if (!source.owns.empty())
            std::memcpy(&source.owns[slot - first], learned + sizeof weight, sizeof(double));
          ASSERT_TRUE(targets_[at] == source.targets[slot - first] &&
                      delays_[at] == source.delays[slot - first] && sent_[at] == step &&
                      (!(weight < 1e38) || weights_[at] == static_cast<float>(weight)));
        }
      }
    };
    kernel_.add(synapses, rows, traces_.advance_all().data());
    kernel_.finish();
  }

 private:
  TraceBatch traces_;
  StdpBatch::Array<std::uint32_t> targets_{}, delays_{}, sent_{};
  StdpBatch::Array<float> weights_{};
  StdpKernel::Take take_;
  StdpKernel kernel_;
};

std::vector<Source> make_sources(const SynapseTypeSpec& type, Step shared_delay) {
  std::mt19937 random(1);
  std::vector<Source> sources;
  for (const std::size_t size : {5, 300, 65, 64, 9, 1, 7, 130, 0, 17, 3, 2, 1, 9000}) {
    Source& source = sources.emplace_back(Source{initial_trace(type), {}, {}, {}});
    for (std::size_t i = 0; i < size; ++i) {
      source.targets.push_back(first_target + random() % (targets - first_target));
      source.delays.push_back(shared_delay != 0 ? shared_delay : 1 + random() % max_delay);
      source.weights.push_back(i % 50 == 49 ? 0 : 0.01 * static_cast<double>(1 + random() % 3000));
    }
    if (const std::optional<double> own = initial_own(type)) source.owns.assign(size, *own);
  }
  return sources;
}

std::vector<Source> learn_plainly(const Model& model, const SynapseTypeSpec& type, Step shared_delay) {
  std::vector<Source> sources = make_sources(type, shared_delay);
  reference::Stdp stdp(model, reference::Subset(model));
  for (Step step = 1; step <= last_step; ++step) {
    for (SourceId target = 0; target < targets; ++target) {
      for (int n = spikes_of(target, step); n > 0; --n) stdp.note({step, target});
    }
    for (std::uint32_t s = 0; s < sources.size(); ++s) {
      Source& source = sources[s];
      for (int n = step == last_step ? 1 : spikes_of(targets + s, step); n > 0; --n) {
        for (std::size_t i = 0; i < source.weights.size(); ++i) {
          const Learned before = {source.weights[i], source.owns.empty() ? 0 : source.owns[i]};
          const Learned after =
              stdp.learn(type, nullptr, source.trace, step, source.targets[i], source.delays[i], before);
          source.weights[i] = after.weight;
          if (!source.owns.empty()) source.owns[i] = after.own;
        }
        advance_trace(type, model.step_ms, step, source.trace);
      }
    }
  }
  return sources;
}

/// Forgets what no source needs, and takes the history through a checkpoint.
void tidy(Step step, Step horizon, const std::vector<Source>& sources, SpikeHistory& history) {
  NeededSteps needed(step + 1, max_delay);
  for (const Source& source : sources) needed.add({&source.trace, 1}, horizon);
  for (std::uint32_t target = 0; target < targets; ++target) {
    history.keep_only(target, needed.ranges());
    Bytes bytes;
    ByteWriter out(bytes);
    history.save(target, out);
    ByteReader in(bytes);
    history.load(target, in);
    EXPECT_TRUE(in.empty());
  }
}

std::vector<Source> learn_in_batches(const Model& model, const SynapseTypeSpec& type, Step shared_delay,
                                     bool tidy_up) {
  std::vector<Source> sources = make_sources(type, shared_delay);
  SpikeHistory history(model, all_neurons(model));
  Kernel kernel(model, history);
  for (Step step = 1; step <= last_step; ++step) {
    for (Step ahead = step; step % interval_steps == 1 && ahead < step + interval_steps; ++ahead) {
      for (SourceId target = 0; target < targets; ++target) {
        for (int n = spikes_of(target, ahead); n > 0; --n) history.add(target, ahead);
      }
    }
    std::vector<Source*> firing;
    for (std::uint32_t s = 0; s < sources.size(); ++s)
      firing.insert(firing.end(), step == last_step ? 1 : spikes_of(targets + s, step), &sources[s]);
    kernel.transmit(type, step, firing);
    if (tidy_up && step % (20 * interval_steps) == 0)
      tidy(step, stdp_horizon(tau_plus_of(type), model.step_ms), sources, history);
  }
  return sources;
}

/// With a delay for all synapses, or 0, and whether all targets have one tau_minus.
class StdpParameters : public testing::TestWithParam<std::tuple<SynapseModel, Step, bool>> {};

TEST_P(StdpParameters, GiveTheReferencesBits) {
  const SynapseTypeSpec type = {"plastic", std::get<SynapseModel>(GetParam())};
  const Model model =
      target_model(std::get<bool>(GetParam()) ? "20.0" : uniform(5, 40), std::string(name_of(type.model)));
  const Step shared_delay = std::get<Step>(GetParam());
  const std::vector<Source> expected = learn_plainly(model, type, shared_delay);
  ASSERT_NE(expected[1].weights, make_sources(type, shared_delay)[1].weights);
  for_every_vector_target([&] {
    for (const bool tidy_up : {false, true}) {
      const std::vector<Source> learned = learn_in_batches(model, type, shared_delay, tidy_up);
      for (std::size_t s = 0; s < learned.size(); ++s)
        EXPECT_TRUE(learned[s].weights == expected[s].weights && learned[s].owns == expected[s].owns)
            << s << ' ' << tidy_up;
    }
  });
}

INSTANTIATE_TEST_SUITE_P(
    Stdp, StdpParameters,
    testing::Combine(testing::Values(StdpSynapse{.lambda = 0.01, .alpha = 0.1},
                                     StdpSynapse{
                                         .lambda = 0.1, .alpha = 1, .mu = 0, .tau_plus = 2, .Kplus = 3},
                                     StdpSynapse{.lambda = 1e-3, .alpha = 0.5, .mu = 1, .tau_plus = 5}),
                     testing::Values(0, 23), testing::Values(false)));
INSTANTIATE_TEST_SUITE_P(OneTauMinus, StdpParameters,
                         testing::Values(std::tuple(StdpSynapse{.lambda = 0.01, .alpha = 0.1}, 0, true)));
// Weights begin at up to 30, so some are beyond these bounds.
INSTANTIATE_TEST_SUITE_P(
    Bounded, StdpParameters,
    testing::Combine(
        testing::Values(BoundedStdpSynapse{.Wmax = 25, .tau_plus = 1},
                        BoundedStdpSynapse{.lambda = 0.02,
                                           .alpha = 0.2,
                                           .mu_plus = 0,
                                           .mu_minus = 0,
                                           .Wmax = -20,
                                           .tau_plus = 5,
                                           .Kplus = 2},
                        BoundedStdpSynapseHom{
                            {.lambda = 1e-3, .mu_plus = 0.3, .mu_minus = 2, .Wmax = 20, .tau_plus = 2}}),
        testing::Values(0), testing::Values(true)));

INSTANTIATE_TEST_SUITE_P(
    Declared, StdpParameters,
    testing::Values(
        std::tuple(VogelsSprekelerSynapse{.eta = 0.01, .alpha = 2, .Wmax = 25, .tau = 3}, 0, true),
        std::tuple(StdpTripletSynapse{.Aplus_triplet = 1e-4, .Wmax = 25, .tau_plus = 4}, 0, false),
        std::tuple(StdpTripletSynapse{.Aplus_triplet = 1e-4, .Kplus = 2, .Kplus_triplet = 1}, 23, true),
        std::tuple(StdpNnSymmSynapse{{.lambda = 1e-3, .Wmax = 25, .tau_plus = 2}}, 0, true),
        std::tuple(StdpNnRestrSynapse{{.mu_plus = 0, .Wmax = 25, .tau_plus = 1}}, 0, false),
        std::tuple(StdpNnPreCenteredSynapse{{.lambda = 1e-3, .Wmax = 25, .tau_plus = 2}, 1.5}, 0, false)));

/// One synapse with a delay of 1 ms, onto a target with tau_minus = 20 ms.
double weight_after(const SynapseModel& parameters, double weight, SourceTrace trace,
                    const std::vector<Step>& target_spikes, Step step) {
  const Model model = target_model();
  SpikeHistory history(model, std::array<SourceId, 2>{targets - 2, targets - 1});
  for (const Step spike : target_spikes) history.add(first_target, spike);
  Source source{trace, {first_target}, {10}, {weight}};
  Kernel(model, history).transmit({"plastic", parameters}, step, {&source});
  return source.weights[0];
}

TEST(Stdp, FollowsTheWrittenRule) {
  for (const double start : {1e-6, 0.3, 1.0, 15.0, 7e5}) {
    double w = start;
    for (const double age_ms : {6.0, 6.0, 30.0, 40.0})
      w += 0.1 * std::pow(w, 0.4) * 1.5 * std::exp(-age_ms / 20);
    double target_trace = 0;
    for (const double age_ms : {40.0, 34.0, 34.0, 10.0}) target_trace += std::exp(-age_ms / 20);
    w -= 0.1 * w * target_trace;
    // The synapse sees the first at its previous spike, and the last two at and after its present one.
    EXPECT_NEAR(weight_after(StdpSynapse{}, start, {1.5, 0, 100}, {90, 150, 150, 390, 490, 491}, 500), w,
                w * 1e-11);
  }
}

TEST(Stdp, ABatchFindsRowsThatLieGigabytesApart) {
  const SynapseTypeSpec type = {"plastic", StdpSynapse{}};
  const LearningSynapses synapses{&type, reinterpret_cast<std::byte*>(page_bytes), 3};  // Nothing reads them.
  const std::vector<Slot> firsts = {7, Slot{1} << 25, 1 << 29, (Slot{1} << 32) + (1 << 29), (1 << 29) - 2, 0};
  std::vector<RowSpike> rows;
  rows.reserve(firsts.size());
  for (const Slot first : firsts) rows.push_back({{first, 1}});
  const Arrival arrival{};
  const auto batch = std::make_unique<StdpBatch>();
  std::vector<Slot> found;
  WaitingRows waiting;
  for (waiting.start(synapses, rows, &arrival); !waiting.empty();) {
    batch->fill(waiting);
    for (const std::int32_t offset : std::span(batch->lines).first(batch->line_count)) {
      if (const Slot byte = batch->base + offset - synapses.records; byte % 11 == 0)
        found.push_back(byte / 11);
    }
  }
  EXPECT_EQ(found, firsts);
}

TEST(Stdp, AnySpikeOfTheTargetBringsAWeightBackToItsBound) {
  const BoundedStdpSynapse rule{.alpha = 0, .Wmax = 10, .tau_plus = 1};
  EXPECT_EQ(weight_after(rule, 12, {1, 0, 100}, {90, 4991}, 5000), 12);
  EXPECT_EQ(weight_after(rule, 12, {1, 0, 100}, {4990}, 5000), 10);
  EXPECT_EQ(weight_after(rule, 12, {}, {20}, 50), 10);
}

TEST(Stdp, RefusesWeightsWithoutTheSignOfTheirBound) {
  const auto model_with = [](const std::string& weight) {
    return model_of(population("a", 3, "iaf_psc_exp") + synapse_type("bounded", "stdp_synapse") +
                    all_to_all("a", "a", weight, "synapse_type = 'bounded'"));
  };
  model_with("0");
  EXPECT_THROW(model_with("-1"), InputError);
  EXPECT_THROW(model_with(uniform(-2, 0)), InputError);
}

TEST(Stdp, PowersAreAsAccurateAsStated) {
  EXPECT_EQ(HWY_NAMESPACE::decayed(1.5, 0), 1.5);
  for (int i = -30000; i <= 30000; ++i) {
    const double x = i * 1.003e-3;
    ASSERT_NEAR(HWY_NAMESPACE::decayed(1, x) / std::exp2(x), 1, 3e-12) << x;
    const double weight = std::exp2(x);
    const hwy::HWY_NAMESPACE::CappedTag<double, 1> d;
    const double change =
        HWY_NAMESPACE::decayed(1e6, GetLane(HWY_NAMESPACE::log_power(d, Set(d, weight), Set(d, 0.4))) - 1);
    ASSERT_NEAR(change / (1e6 * std::pow(weight, 0.4) / 2), 1, 4e-12) << x;
  }
}

TEST(Stdp, EndsAtZeroButDoesNotHideAnExplosion) {
  for_every_vector_target([] {
    EXPECT_EQ(weight_after(StdpSynapse{.alpha = 100}, 5, {}, {80}, 100), 0);
    EXPECT_EQ(weight_after(StdpSynapse{}, 0, {1, 0, 50}, {80}, 100), 0);
    EXPECT_EQ(weight_after(StdpSynapse{}, -3, {}, {}, 100), 0);
    // An infinite input is what ends the run.
    const InputGrid grid(target_model());
    EXPECT_EQ(grid.effective(weight_after(StdpSynapse{.mu = 30}, 1e30, {1, 0, 50}, {70, 80}, 100)), infinity);
    EXPECT_EQ(grid.effective(weight_after(StdpSynapse{}, infinity, {1, 0, 50}, {70, 80}, 100)), infinity);
  });
}

TEST(SpikeHistory, KeepsOldSpikesInFourBytes) {
  SpikeHistory history(target_model(), std::array<SourceId, 1>{0});
  for (Step spike = 1; spike <= 4096; ++spike) {
    history.add(0, 100 * spike);
    ASSERT_LT(history.bytes(), 4 * (spike + spike / 8) + 300U) << spike;  // An eighth more is room to grow.
  }
}

TEST(SpikeHistory, RefusesGarbage) {
  const Model model = target_model();
  SpikeHistory history(model, all_neurons(model));
  const auto load = [&](std::uint64_t spikes, std::uint64_t first, double trace, std::uint64_t gap,
                        std::uint64_t traced = 1) {
    Bytes bytes;
    ByteWriter out(bytes);
    out.varint(spikes);
    out.varint(traced);
    out.put(trace);
    out.varint(first);
    out.varint(gap);
    ByteReader in(bytes);
    history.load(0, in);
  };
  load(2, 5, 1, 0);
  EXPECT_THROW(load(2, 5, 1, 1, 0), FormatError);
  EXPECT_THROW(load(2, 5, 1, 1, 3), FormatError);
  EXPECT_THROW(load(3, 5, 1, 1), FormatError);
  EXPECT_THROW(load(std::uint64_t{1} << 60, 5, 1, 1), FormatError);
  EXPECT_THROW(load(2, 0, 1, 1), FormatError);
  EXPECT_THROW(load(2, 5, std::nan(""), 1), FormatError);
  EXPECT_THROW(load(2, 5, 1, max_step), FormatError);
}

TEST(Tsodyks2, ATripleSpikeOnAFreshSynapseHalvesEachTime) {
  const SynapseTypeSpec type = {"depressing", Tsodyks2Synapse{}};
  SourceTrace trace = initial_trace(type);
  for (const double expected : {0.5, 0.25, 0.125}) EXPECT_EQ(advance_trace(type, 0.1, 700, trace), expected);
}

}  // namespace
}  // namespace spikemux::sim
