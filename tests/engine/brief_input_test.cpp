// The random models go through brief items too: see Layout::saves_at.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim::test {
namespace {

constexpr SourceId neurons = 512;
constexpr Step saved_step = 1500;

/// Each neuron has 400 synapses that learn, and 100 that do not. It fires at about 8 Hz.
Model model_with(std::string_view learning_weight, std::string_view simulation_keys = "") {
  return model_from(fmt::format(R"({2}
    [[synapse_type]]
    name = "learning"
    model = "stdp_pl_synapse_hom"
    params = {{ lambda = 0.01 }}
    [[population]]
    name = "cells"
    size = {0}
    model = "iaf_psc_exp"
    params = {{ tau_syn_ex = 0.3 }}
    [[stimulus]]
    model = "poisson_generator"
    target = "cells"
    rate = 8.0
    weight = 20000.0
    [[projection]]
    source = "cells"
    target = "cells"
    rule = "fixed_indegree"
    indegree = 400
    synapse_type = "learning"
    weight = {1}
    delay = {{ distribution = "uniform", min = 1.5, max = 20.0 }}
    [[projection]]
    source = "cells"
    target = "cells"
    rule = "fixed_indegree"
    indegree = 100
    weight = {{ distribution = "normal", mean = -20.0, std = 2.0, max = 0.0 }}
    delay = {{ distribution = "uniform", min = 1.5, max = 9.0 }}
  )",
                                neurons, learning_weight, simulation_keys),
                    300);
}

void with_engine(const Model& model, const std::function<void(Engine&)>& use) {
  spikemux::test::run_ranks(spikemux::test::make_machines(1), [&](Transport& transport) {
    const auto scheduler = make_system_scheduler();
    const auto workers = make_thread_pool(2);
    Communicator communicator(transport, *scheduler, {});
    Engine engine(model, communicator, *workers, {.threads = 2});
    communicator.join();
    engine.connect();
    engine.reset();
    use(engine);
    communicator.leave();
  });
}

std::vector<Spike> advance(Engine& engine, Step after, Step last) {
  std::vector<Spike> record;
  for (; after < last; after += 15) engine.advance({after + 1, after + 15}, {}, record);
  std::ranges::sort(record);
  return record;
}

std::size_t bytes_of(Items& items) {
  std::size_t sum = 0;
  Bytes item;
  for (SourceId neuron = 0; neuron < neurons; ++neuron) {
    items.read(neuron, item);
    sum += item.size();
  }
  return sum;
}

void replay_from(Items& whole, Engine& engine) {
  engine.replayer()->replay({saved_step, saved_step, &whole, [] { return nullptr; }});
}

TEST(BriefInput, TakesAFractionOfTheSumsBytes) {
  with_engine(model_with("{ distribution = 'lognormal', mean = 1.4, std = 0.6 }"), [](Engine& engine) {
    advance(engine, 0, saved_step);
    Items brief, with_sums;
    engine.replayer()->save_brief(brief);
    engine.replayer()->save_slices(0, with_sums);
    EXPECT_GT(bytes_of(with_sums), 300 * neurons);
    EXPECT_LT(bytes_of(brief), bytes_of(with_sums) / 3);
  });
}

TEST(BriefInput, IsRefusedWithOtherWeights) {
  with_engine(model_with("5.0"), [](Engine& engine) {
    advance(engine, 0, saved_step);
    Items brief;
    engine.replayer()->save_brief(brief);
    engine.reset();
    EXPECT_THROW(engine.replayer()->load_brief(saved_step, brief), FormatError);
  });
}

// Weights below 1e-3 have digits in further planes.
TEST(BriefInput, LoadsOnWiderSumsAndFromPlainOnes) {
  const Model model = model_with("{ distribution = 'lognormal', mean = -3.0, std = 3.0, max = 50.0 }");
  Items whole, brief, with_sums;
  std::vector<Spike> expected;
  with_engine(model, [&](Engine& engine) {
    advance(engine, 0, saved_step);
    engine.save(whole);
    engine.replayer()->save_brief(brief);
    engine.replayer()->save_slices(0, with_sums);
    expected = advance(engine, saved_step, model.last_step);
  });
  with_engine(with_widest_sums(model), [&](Engine& engine) {
    std::vector<Bytes> ends;
    for (Items* items : {&brief, &with_sums}) {
      replay_from(whole, engine);
      engine.replayer()->load_brief(saved_step, *items);
      EXPECT_EQ(advance(engine, saved_step, model.last_step), expected);
      Items end;
      engine.save(end);
      end.read(7, ends.emplace_back());
    }
    EXPECT_EQ(ends[0], ends[1]);
  });
}

// The weights grow after their spikes have passed, so that the expected sums are beyond any limit.
TEST(BriefInput, KeepsSumsWhoseDifferencesWouldNotBeExact) {
  with_engine(model_with("5.0"), [](Engine& engine) {
    advance(engine, 0, saved_step);
    engine.visit_learned(
        {.type = 1, .sources = {NeuronRange{0, neurons}}, .targets = {NeuronRange{0, neurons}}},
        [](Worker, const LearningSynapse&, double& weight) { weight = 1e30; });
    Items before, brief, after;
    engine.save(before);
    engine.replayer()->save_brief(brief);
    engine.replayer()->load_brief(saved_step, brief);
    engine.save(after);
    EXPECT_GT(bytes_of(brief), 300 * neurons);
    EXPECT_EQ(bytes_of(after), bytes_of(before));
    Bytes first, second;
    before.read(7, first);
    after.read(7, second);
    EXPECT_EQ(first, second);
  });
}

TEST(BriefInput, PassesDrawnSynapsesToo) {
  const Model model = model_with("5.0", "wiring = 'by-source'");
  const Layout layout{
      .processes = 2, .threads = 2, .workers = 2, .delivery = {.block_neurons = 256}, .saves_at = 705};
  EXPECT_EQ(Trial(model).run_to(saved_step, layout).run_to(model.last_step, layout).outcome,
            reference_outcome(model));
}

// A branch has no network of its origin, so it passes the spikes through synapses that it draws again.
TEST(BriefInput, IsMadeWholeWithoutWhatSilentSynapsesWouldBring) {
  Model model = model_with("5.0");
  model.synapse_types[1].is_silent = true;
  Items whole, brief, made;
  std::vector<Spike> expected;
  with_engine(model, [&](Engine& engine) {
    advance(engine, 0, saved_step);
    engine.save(whole);
    engine.replayer()->save_brief(brief);
    expected = advance(engine, saved_step, model.last_step);
  });
  with_engine(model, [&](Engine& engine) {
    replay_from(whole, engine);
    engine.replayer()->make_whole(brief, made);
    engine.load(saved_step, made);
    EXPECT_EQ(advance(engine, saved_step, model.last_step), expected);
  });
}

}  // namespace
}  // namespace spikemux::sim::test
