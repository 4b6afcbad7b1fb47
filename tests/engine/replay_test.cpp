// Weights that are replayed from the spikes have the bits that the simulation gave them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "checkpoint/scratch.hpp"
#include "engine/harness.hpp"
#include "engine/moving_engine.hpp"
#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/normalizer.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/engine/state/weights.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "simulator/reference/reference.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim::test {
namespace {

/// Busy neurons often see a spike at the very step of their own, and parrots fire several times in a step.
/// Rare ones stay silent beyond the horizon of 84 ms, and for several turns of a replay. No neuron is
/// recorded.
std::string learning_model(std::string_view weight) {
  std::string text = R"(
    [[synapse_type]]
    name = "quick"
    model = "stdp_pl_synapse_hom"
    params = { lambda = 0.01, alpha = 0.9, tau_plus = 3.0, Kplus = 0.5 }
    [[synapse_type]]
    name = "depressing"
    model = "tsodyks2_synapse"
    [[synapse_type]]
    name = "additive"
    model = "stdp_pl_synapse_hom"
    params = { lambda = 0.002, alpha = 3.0, mu = 0.0 }
    [[synapse_type]]
    name = "bounded"
    model = "stdp_synapse"
    params = { mu_plus = 0.5, alpha = 0.1, Wmax = 1.2, tau_plus = 2.0 }
    [[population]]
    name = "parrots"
    size = 2
    model = "parrot_neuron"
    record = false
    [[stimulus]]
    model = "poisson_generator"
    target = "parrots"
    rate = 1500.0
  )";
  for (const auto& [name, size, rate] : {std::tuple("busy", 9, 500.0), std::tuple("rare", 23, 6.0)}) {
    text += fmt::format(R"(
      [[population]]
      name = "{0}"
      size = {1}
      model = "iaf_psc_exp"
      record = false
      params = {{ t_ref = 0.3, tau_syn_ex = 0.3, tau_minus = {{ distribution = "uniform", min = 5.0, max = 30.0 }} }}
      [[stimulus]]
      model = "poisson_generator"
      target = "{0}"
      rate = {2:.1f}
      weight = 20000.0
    )",
                        name, size, rate);
  }
  for (const char* source : {"parrots", "busy", "rare"}) {
    for (const char* target : {"busy", "rare"}) {
      for (const char* type : {"quick", "depressing", "additive", "bounded"}) {
        text += fmt::format(R"(
          [[projection]]
          source = "{}"
          target = "{}"
          rule = "fixed_indegree"
          indegree = 3
          synapse_type = "{}"
          weight = {}
          delay = {{ distribution = "uniform", min = 1.0, max = 7.0 }}
        )",
                            source, target, type, weight);
      }
    }
  }
  return text;
}

/// The same with other rules under the three names. Some weights begin beyond their bound.
Model with_declared_rules(std::string_view weight, const std::array<std::string_view, 3>& rules) {
  std::string text = learning_model(weight);
  std::size_t at = 0;
  for (const std::string_view rule : rules) {
    at = text.find("model = \"stdp", at);
    text.replace(at, text.find('}', at) + 1 - at, rule);
    at += rule.size();
  }
  for (at = 0; (at = text.find("t_ref", at + 80)) != std::string::npos;)
    text.insert(at, "tau_minus_triplet = { distribution = 'uniform', min = 20.0, max = 200.0 }, ");
  if (text.find("volume_transmitter") != std::string::npos) {
    text +=
        "[[population]]\nname = 'reward'\nsize = 1\nmodel = 'volume_transmitter'\nrecord = false\n"
        "[[stimulus]]\nmodel = 'poisson_generator'\ntarget = 'reward'\nrate = 50.0\n";
  }
  return model_from(text, 1500);
}

constexpr std::array<std::array<std::string_view, 3>, 8> mixed_rules = {
    {{"model = 'stdp_triplet_synapse'\nparams = { tau_plus = 3.0, Kplus_triplet = 0.5, Aplus_triplet = 1e-4, "
      "Aminus = 1e-3, Wmax = 2.5 }",
      "model = 'stdp_pl_synapse_hom'\nparams = { lambda = 0.002, tau_plus = 2.0 }",
      "model = 'vogels_sprekeler_synapse'\nparams = { tau = 2.0, alpha = 4.0, Wmax = 2.5 }"},
     {"model = 'stdp_nn_symm_synapse'\nparams = { tau_plus = 3.0, mu_plus = 0.5, Wmax = 2.5 }",
      "model = 'stdp_triplet_synapse'\nparams = { Kplus = 1.0, Aplus_triplet = 1e-4, Aminus = 2e-3 }",
      "model = 'stdp_nn_restr_synapse'\nparams = { tau_plus = 2.0, Wmax = 2.5 }"},
     {"model = 'stdp_nn_pre_centered_synapse'\nparams = { tau_plus = 3.0, Kplus = 0.5, Wmax = 2.5 }",
      "model = 'stdp_synapse'\nparams = { Wmax = 4.0 }",
      "model = 'stdp_nn_pre_centered_synapse'\nparams = { alpha = 2.0, Wmax = 4.0 }"},
     // With rounds of normalization and phases, some of which end in the step of a checkpoint.
     {"model = 'stdp_pl_synapse_hom'\nparams = { lambda = 0.01, tau_plus = 3.0 }\n"
      "normalization = { interval = 10.0, sum = 12.0 }",
      "model = 'stdp_triplet_synapse'\nparams = { Aplus_triplet = 1e-4, Aminus = 2e-3, Wmax = 2.5 }\n"
      "normalization = { interval = 3.7, mean = 1.0, method = 'shift', start = 70.0 }",
      "model = 'stdp_synapse'\nparams = { Wmax = 4.0 }\nnormalization = { interval = 160.0, mean = 2.0, stop "
      "= 700.0 }"},
     {"model = 'stdp_pl_synapse_hom'\nparams = { lambda = 0.01, tau_plus = 3.0 }\n"
      "schedule = [{ start = 33.3, params.lambda = 0.0 }, { start = 200.0, params = { lambda = 0.02, mu = "
      "0.1 } }]",
      "model = 'vogels_sprekeler_synapse'\nparams = { tau = 2.0, Wmax = 2.5 }\n"
      "schedule = [{ start = 120.1, params.alpha = 4.0 }, { start = 555.5, params.Wmax = 1.0 }]\n"
      "normalization = { interval = 25.0, mean = 1.1 }",
      "model = 'stdp_synapse'\nparams = { Wmax = 4.0 }\nschedule = [{ start = 410.0, params.Wmax = 1.0 }]"},
     // All horizons are so short that the rare neurons are mostly silent sources, so links have partial
     // histories.
     {"model = 'stdp_triplet_synapse'\nparams = { tau_plus = 1.0, Kplus = 1.0, Aplus_triplet = 1e-4, Aminus "
      "= 2e-3 }",
      "model = 'stdp_synapse'\nparams = { tau_plus = 0.5, Wmax = 2.5 }\nschedule = [{ start = 410.0, "
      "params.Wmax = 1.0 }]",
      "model = 'stdp_nn_pre_centered_synapse'\nparams = { tau_plus = 0.7, Wmax = 4.0 }\n"
      "normalization = { interval = 37.0, mean = 2.0 }"},
     {"model = 'stdp_dopamine_synapse'\nvolume_transmitter = 'reward'\n"
      "params = { A_plus = 0.02, A_minus = 0.002, tau_plus = 1.0, tau_n = 10.0, b = 0.05, Wmax = 2.5 }",
      "model = 'stdp_pl_synapse_hom'\nparams = { lambda = 0.002, tau_plus = 0.5 }",
      "model = 'stdp_nn_restr_synapse'\nparams = { tau_plus = 0.8, Wmax = 2.5 }"},
     {"model = 'stdp_dopamine_synapse'\nvolume_transmitter = 'reward'\n"
      "params = { A_plus = 0.02, A_minus = 0.002, tau_plus = 3.0, tau_c = 40.0, tau_n = 10.0, b = 0.05, Wmax "
      "= 2.5 }",
      "model = 'stdp_dopamine_synapse'\nvolume_transmitter = 'reward'\n"
      "visits = { slice = 0.7, deliver_interval = 1 }\n"
      "params = { A_plus = 1e-3, A_minus = 1e-3, Kplus = 1.0, c = 0.01, Wmin = 0.5, Wmax = 4.0 }\n"
      "schedule = [{ start = 120.1, params.b = 0.06 }]\nnormalization = { interval = 75.0, mean = 1.1 }",
      "model = 'stdp_synapse'\nparams = { Wmax = 4.0 }"}}};

Digest reference_digest(Model model, Step last_step) {
  model.last_step = last_step;
  return run_reference(model, false, [](Step, auto, auto) {}).weights_digest.value();
}

class Replaying : public testing::Test {
 protected:
  /// Resumes the run in the folder, with a rollback at its first interval, so that weights are also replayed
  /// over learned ones. Returns the steps that were replayed.
  Step run_to(Step last_step, const Layout& layout, Step base_period = max_step) {
    struct RollsBack final : RunObserver {
      void on_interval(Interval /*interval*/) override {
        if (communicator != nullptr && ++intervals == 5) communicator->end_epoch();
      }
      Communicator* communicator = nullptr;
      int intervals = 0;
    };
    std::atomic<Digest> digest = 0;
    std::atomic<Step> replayed = 0;
    const Machines machines =
        spikemux::test::make_machines(layout.processes, fresh_at_once > 0 ? layout.processes : 1);
    spikemux::test::run_ranks(machines, [&](Transport& transport) {
      const auto scheduler = make_system_scheduler();
      const auto workers = make_thread_pool(layout.workers);
      Communicator communicator(transport, *scheduler, {});
      const EngineOptions options{.threads = layout.threads,
                                  .compression = layout.compression,
                                  .sharing = layout.sharing,
                                  .delivery = layout.delivery};
      Engine engine(model, communicator, *workers, options);
      RollsBack observer;
      if (communicator.rank() == 0) observer.communicator = &communicator;
      const CheckpointPolicy policy{CheckpointPolicy::When::periodic, period,
                                    CheckpointPolicy::Replayable::replayed, base_period, slices_at_once};
      RunOptions run_options{scratch.path(), options.placement(model, layout.processes), model.interval_steps,
                             last_step, policy};
      if (fresh_at_once > 0) {  // which takes several disks
        run_options.checkpoints.fresh_at_once = fresh_at_once;
        if (layout.workers > 1) run_options.checkpoints.longest_wait_for_slices = {};
        run_options.folder /= std::to_string(communicator.rank());
        run_options.witness.candidates = {scratch.path()};
      }
      replayed = run(engine, communicator, *disk, run_options, observer).replayed_steps;
      digest += engine.weights_digest(last_step).value();
      communicator.leave();
    });
    EXPECT_EQ(digest, reference_digest(model, last_step)) << layout << " to step " << last_step;
    return replayed;
  }

  /// Each layout is left after a lost disk, once for one with as many processes, and once for fewer.
  void take_shortcuts() {
    period = 200;
    slices_at_once = 5;
    fresh_at_once = 17;
    const std::vector<Layout> layouts = {
        {.processes = 4},
        {.processes = 4, .threads = 3, .workers = 3, .sharing = Sharing::by_source},
        {.processes = 3, .threads = 2, .workers = 2, .delivery = {.block_neurons = 5, .own_row_ns = 0}},
        {.processes = 2, .threads = 2, .workers = 2, .delivery = {.block_neurons = 5, .own_row_ns = 1e30}}};
    for (Step step = 0; const Layout& layout : layouts) {
      std::filesystem::remove_all(scratch.path() / std::to_string(std::min<Rank>(layout.processes, 3)));
      run_to(step += 1001, layout, 0);
    }
  }

  Digest exported_digest() const {
    Digest sum = 0;
    for (const SynapseType type : {1, 3, 4}) {
      read_weights(model, *make_system_disk(), scratch.path(), type,
                   [&](SourceId source, SourceId target, Receptor /*receptor*/, double weight,
                       Step /*delay*/) { sum += weight_digest(source, target, weight); });
    }
    return sum;
  }

  Model model = model_from(learning_model("1.3"), 500);
  Step period = 1000;
  int slices_at_once = 0;
  int fresh_at_once = 0;
  spikemux::test::Scratch scratch;
  std::unique_ptr<Disk> disk = make_system_disk();
};

TEST_F(Replaying, StartsFromTheFirstWeightsAtEveryVectorWidth) {
  run_to(3003, {});
  const Digest expected = reference_digest(model, 3003);
  for (const std::string& target : available_vector_targets()) {
    use_vector_target(target);
    EXPECT_EQ(run_to(3003, {.threads = 2, .workers = 2}), 3003U) << target;
    EXPECT_EQ(exported_digest(), expected) << target;
  }
  use_vector_target("");
  EXPECT_EQ(run_to(3100, {.processes = 2}), 3003U);
}

TEST_F(Replaying, GivesTheSameWeightsWhenListedSynapsesAreReadInParts) {
  std::string text = learning_model("1.1");
  for (std::size_t at = 0; (at = text.find("indegree", at)) != std::string::npos;) text.replace(at, 2, "out");
  model = model_from(text, 500);
  run_to(1503, {});
  Digest sum = 0;
  for (const SynapseType type : {1, 3, 4}) {
    int passes = 0;
    WeightReader(model, *disk, scratch.path(), {type}, {.after_opening = [&] { ++passes; }, .most_kept = 100})
        .visit([&](SourceId source, SourceId target, Receptor /*receptor*/, double weight, Step /*delay*/) {
          sum += weight_digest(source, target, weight);
        });
    EXPECT_GE(passes, 5);
  }
  EXPECT_EQ(sum, reference_digest(model, 1503));
}

// A recovery replays only to mend a checkpoint if the run has already ended without one.
TEST_F(Replaying, LeavesNoDigestOfTheWeightsUntilAStateIsLoaded) {
  spikemux::test::run_ranks(spikemux::test::make_machines(1), [&](Transport& transport) {
    const auto scheduler = make_system_scheduler();
    const auto workers = make_thread_pool(1);
    Communicator communicator(transport, *scheduler, {});
    const EngineOptions options;
    Engine engine(model, communicator, *workers, options);
    RunObserver observer;
    run(engine, communicator, *disk,
        {scratch.path(),
         options.placement(model, 1),
         model.interval_steps,
         300,
         {CheckpointPolicy::When::never}},
        observer);
    EXPECT_EQ(engine.weights_digest(300), reference_digest(model, 300));
    engine.replayer()->replay({.next_spikes = []() -> const SpikeTrains* { return nullptr; }});
    EXPECT_EQ(engine.weights_digest(300), std::nullopt);
    engine.reset();
    EXPECT_EQ(engine.weights_digest(0), reference_digest(model, 0));
    communicator.leave();
  });
}

TEST_F(Replaying, TakesDecaysFromATableIfAllTargetsHaveOneTauMinus) {
  std::string text = learning_model("1.3");
  for (std::size_t at = 0; (at = text.find("tau_minus = {")) != std::string::npos;)
    text.replace(at, text.find('}', at) + 1 - at, "tau_minus = 20.0");
  model = model_from(text, 500);
  run_to(3003, {});
  for (const std::string& target : available_vector_targets()) {
    use_vector_target(target);
    EXPECT_EQ(run_to(3003, {.threads = 2, .workers = 2}), 3003U) << target;
  }
  use_vector_target("");
}

TEST_F(Replaying, StartsFromDrawnWeightsOrFromAPeriodsSlicesOnAnyLayout) {
  model = model_from(learning_model(R"({ distribution = "uniform", min = 0.0, max = 3.0 })"), 500);
  run_to(1003, {.processes = 2});
  EXPECT_EQ(exported_digest(), reference_digest(model, 1003));
  EXPECT_EQ(run_to(3003, {.processes = 3}, 2000), 1003U);
  EXPECT_EQ(run_to(3500, {.processes = 2, .threads = 3, .workers = 2}), 1003U);
  EXPECT_EQ(run_to(4001, {.processes = 3, .threads = 2, .compression = Compression::off}), 1500U);
  EXPECT_EQ(exported_digest(), reference_digest(model, 4001));
}

TEST_F(Replaying, TakesUpEachSliceWhereItWasStoredOnAnyLayout) {
  model = model_from(learning_model(R"({ distribution = "uniform", min = 0.0, max = 3.0 })"), 1500);
  period = 500;
  slices_at_once = 13;
  const std::vector<std::pair<Layout, Step>> runs = {
      {{.processes = 2}, 0},
      {{.processes = 2, .threads = 3, .workers = 3, .sharing = Sharing::by_source}, 1201},
      {{.processes = 3, .threads = 2, .workers = 2, .compression = Compression::off}, 2402 - 1000},
      {{.threads = 2, .workers = 2, .delivery = {.block_neurons = 5}}, 3603 - 2402},
      {{.threads = 2, .workers = 2}, 4804 - 3500}};
  for (Step step = 0; const auto& [layout, replayed] : runs) {
    EXPECT_EQ(run_to(step += 1201, layout, 0), replayed);
    EXPECT_EQ(exported_digest(), reference_digest(model, step));
  }
}

TEST_F(Replaying, TakesThousandsOfSourcesInRunsAndWindows) {
  std::string text = learning_model("1.3");
  model = model_from(text.replace(text.find("size = 23"), 9, "size = 9001"), 500);
  period = 50;
  slices_at_once = 9;
  const Layout in_blocks{.threads = 2, .workers = 2, .delivery = {.block_neurons = 300}};
  run_to(300, in_blocks, 0);
  run_to(400, {.threads = 2, .workers = 2, .delivery = {.block_neurons = 1}}, 0);
  run_to(500, in_blocks, 0);
  EXPECT_EQ(exported_digest(), reference_digest(model, 500));
}

TEST_F(Replaying, TakesUpSlicesOfPooledRows) {
  model = model_from(learning_model(R"({ distribution = "uniform", min = 0.0, max = 3.0 })"), 1500);
  period = 500;
  slices_at_once = 13;
  for (Step step = 0; const double own_row_ns : {1e30, 0.0, 1e30}) {
    run_to(step += 1201,
           {.threads = 3, .workers = 3, .delivery = {.block_neurons = 5, .own_row_ns = own_row_ns}}, 0);
    EXPECT_EQ(exported_digest(), reference_digest(model, step));
  }
}

class ReplayingRules : public Replaying,
                       public testing::WithParamInterface<std::array<std::string_view, 3>> {};

INSTANTIATE_TEST_SUITE_P(, ReplayingRules, testing::ValuesIn(mixed_rules),
                         [](const auto& rules) { return std::to_string(rules.index); });

TEST_P(ReplayingRules, StartsFromTheFirstWeightsAtEveryVectorWidth) {
  model = with_declared_rules("1.3", GetParam());
  run_to(3003, {});
  const Digest expected = reference_digest(model, 3003);
  for (const std::string& target : available_vector_targets()) {
    use_vector_target(target);
    EXPECT_EQ(run_to(3003, {.threads = 2, .workers = 2}), 3003U) << target;
    EXPECT_EQ(exported_digest(), expected) << target;
  }
  use_vector_target("");
}

TEST_P(ReplayingRules, TakesUpSlicesOnAnyLayout) {
  model = with_declared_rules(R"({ distribution = "uniform", min = 0.0, max = 3.0 })", GetParam());
  period = 500;
  slices_at_once = 13;
  const std::vector<std::pair<Layout, Step>> runs = {
      {{.processes = 2}, 0},
      {{.processes = 2, .threads = 3, .workers = 3, .sharing = Sharing::by_source}, 0},
      {{.processes = 3, .threads = 2, .workers = 2, .compression = Compression::off}, 0},
      {{.threads = 2, .workers = 2, .delivery = {.block_neurons = 5, .own_row_ns = 0}}, 0},
      {{.threads = 3, .workers = 3, .delivery = {.block_neurons = 5, .own_row_ns = 1e30}}, 0},
      {{.threads = 2, .workers = 2}, 1000},
      {{.processes = 2}, 1000}};
  Step replayed = 0;
  for (Step step = 0; const auto& [layout, base_period] : runs) {
    if (base_period > 0) slices_at_once = 0;
    replayed += run_to(step += 1201, layout, base_period);
    EXPECT_EQ(exported_digest(), reference_digest(model, step));
  }
  EXPECT_GT(replayed, 4000U);
}

// Links are stored while each move is under way, so its replay begins before the last one.
TEST_P(ReplayingRules, ReplaysOnlyWhatALiveMoveHasBrought) {
  model = with_declared_rules(R"({ distribution = "uniform", min = 0.0, max = 3.0 })", GetParam());
  const std::vector<std::vector<Rank>> owners = {
      {0, 1, 2, 0, 1, 2}, {1, 1, 2, 2, 1, 2}, {1, 1, 2, 2, 1, 2}, {1, 0, 0, 2, 1, 2}};
  struct Case {
    DeliveryLimits limits;
    bool is_from_start;
  };
  for (const Case& each : {Case{{.block_neurons = 1}, false},
                           {{.block_neurons = 1}, true},
                           {{.block_neurons = 3, .own_row_ns = 0}, false},
                           {{.block_neurons = 3, .own_row_ns = 1e30}, false},
                           {{.block_neurons = 3, .own_row_ns = 1e30}, true}}) {
    const DeliveryLimits& limits = each.limits;
    const spikemux::test::Scratch folder;
    std::atomic<Digest> digest = 0;
    std::atomic<Step> end = 0;
    spikemux::test::run_ranks(spikemux::test::make_machines(3), [&](Transport& transport) {
      const auto scheduler = make_system_scheduler();
      const auto workers = make_thread_pool(2);
      Communicator communicator(transport, *scheduler, {});
      const auto placement = [&](std::size_t nth) {
        return Placement::of_shards(model.neurons(), 3, limits.block_neurons, owners[nth]);
      };
      MovingEngine host(model, communicator, *workers,
                        {.threads = 2, .delivery = limits, .moved = placement(0)});
      RunOptions options{folder.path(),
                         placement(0),
                         model.interval_steps,
                         model.last_step,
                         {.when = CheckpointPolicy::When::periodic,
                          .period = 200,
                          .replayable = CheckpointPolicy::Replayable::replayed,
                          .slices_at_once = 13}};
      Step step = 0;
      Step to_replay = 0;
      for (std::size_t next = 1; next < owners.size(); ++next) {
        const Step begin = step + 300;
        const bool is_from_start = each.is_from_start && next != 2 && !has_normalization(model);
        host.plan_move(placement(next), begin, 500, is_from_start);
        const RunResult result = run(host, communicator, *disk, options, host);
        EXPECT_EQ(result.replayed_steps, to_replay);
        host.go_on(step = result.last_step, communicator.rank() != next % 3);
        to_replay = is_from_start ? step : step - begin;
      }
      end = options.last_step = step + 100;
      EXPECT_EQ(run(host, communicator, *disk, options, host).replayed_steps, to_replay);
      digest += host.engine().weights_digest(options.last_step).value();
      communicator.leave();
    });
    EXPECT_EQ(digest, reference_digest(model, end)) << limits.block_neurons << " " << limits.own_row_ns;
  }
}

TEST_F(Replaying, PassesTheRegularCatchUpWithAModulator) {
  model = with_declared_rules("1.3", mixed_rules.back());
  std::erase_if(model.projections,
                [](const Projection& each) { return each.type != 1 || each.sources.size < 9; });
  period = 30000;
  slices_at_once = 13;
  for (const Step step : {Modulation::period + 900, Modulation::period + 1000}) {
    run_to(step, {}, 0);
    EXPECT_EQ(exported_digest(), reference_digest(model, step));
  }
}

// A history is sifted every 12,000 steps here, in the run and in its replays.
TEST_F(Replaying, KeepsTheSpikesThatSilentSourcesWaitFor) {
  period = 4000;
  slices_at_once = 13;
  for (const std::size_t rules : {5, 6}) {
    model = with_declared_rules("1.3", mixed_rules[rules]);
    std::filesystem::remove_all(scratch.path());
    Step step = 0;
    for (const Layout& layout :
         {Layout{.processes = 2}, {.threads = 2, .workers = 2, .delivery = {.block_neurons = 5}}}) {
      run_to(step += 12501, layout, 0);
      EXPECT_EQ(exported_digest(), reference_digest(model, step));
    }
  }
}

TEST_P(ReplayingRules, TakesUpFreshSlicesBetweenSentOnes) {
  model = with_declared_rules(R"({ distribution = "uniform", min = 0.0, max = 3.0 })", GetParam());
  period = 200;
  slices_at_once = 5;
  const std::vector<Layout> layouts = {
      {.processes = 2},
      {.processes = 2, .threads = 3, .workers = 3, .sharing = Sharing::by_source},
      {.processes = 2, .threads = 2, .workers = 2, .delivery = {.block_neurons = 5, .own_row_ns = 0}},
      {.processes = 2}};
  fresh_at_once = 17;
  for (Step step = 0; const Layout& layout : layouts) {
    // Five periodic saves have all slices, even if no sent link has arrived. The stop came a little later.
    const Step longest_replay = 4 * period + step % period;
    EXPECT_LE(run_to(step += 1201, layout, 0), longest_replay);
  }
}

TEST_P(ReplayingRules, TakesShortcutsForTheNeuronsThatStayOnTheirDisks) {
  model = with_declared_rules(R"({ distribution = "uniform", min = 0.0, max = 3.0 })", GetParam());
  take_shortcuts();
}

TEST_F(Replaying, TakesShortcutsWithPairStdp) { take_shortcuts(); }

TEST_F(Replaying, GoesOnFromSlicesToWholeCheckpointsAndBack) {
  for (Step step = 0; const Step base_period : {0, 1000, 0, 1000}) {
    slices_at_once = base_period == 0 ? 22 : 0;
    run_to(step += 1201, {.processes = 2}, base_period);
    EXPECT_EQ(exported_digest(), reference_digest(model, step));
  }
}

}  // namespace
}  // namespace spikemux::sim::test
