#include "simulator/engine/input/kept_sharing.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "engine/harness.hpp"

namespace spikemux::sim::test {
namespace {

Model one_busy_area(const std::string& weight) {
  return model_from(fmt::format(R"(
    [[population]]
    name = "busy"
    size = 64
    model = "iaf_psc_exp"
    params = {{ I_e = 900.0, t_ref = 0.1, V_m = {{ distribution = "uniform", min = -70.0, max = -55.0 }} }}
    [[population]]
    name = "idle"
    size = 960
    model = "iaf_psc_exp"
    [[projection]]
    source = "busy"
    target = "busy"
    rule = "fixed_indegree"
    indegree = 5000
    weight = {}
    delay = {{ distribution = "uniform", min = 1.5, max = 4.5 }}
    [[recorder]]
    name = "V"
    model = "multimeter"
    target = "busy"
    record_from = ["V_m"]
  )",
                                weight),
                    60);
}

const std::array weights = {"0.05", R"({ distribution = "normal", mean = 0.0, std = 1.0 })",
                            R"({ distribution = "lognormal", mean = -3.0, std = 1.0 })",
                            R"({ distribution = "lognormal", mean = -9.0, std = 4.0, max = 20.0 })"};

TEST(KeptSharing, ABusyBlockWithIdleHelpersEqualsTheReference) {
  for (const char* weight : weights) {
    const Model model = one_busy_area(weight);
    const Layout layout = {.threads = 4, .workers = 4, .delivery = {.ring_bytes = 0, .block_neurons = 64}};
    EXPECT_EQ(simulate(model, layout, false), reference_outcome(model, false)) << weight;
  }
}

TEST(KeptSharing, AHelpersSumsAddUpExactly) {
  std::mt19937 random(1);
  for (const char* weight : weights) {
    const InputGrid grid(one_busy_area(weight));
    const InputGeometry geometry(
        {.neurons_per_worker = 64, .workers = 2, .interval_steps = 15, .longest_delay = 45},
        Sharing::by_source, grid, {});
    // Counts carry, and doubles have digits in all planes.
    const auto draw = [&](bool is_fine) -> Amount {
      if (grid.unit() > 0) return random() >> 1;
      const double quantum = grid.quanta()[is_fine ? random() % grid.planes() : 0];
      return std::bit_cast<Amount>(
          static_cast<float>(quantum * static_cast<double>(random() >> 8 << random() % 22)));
    };
    for (const auto& [own_fine, helpers_fine] : {std::pair(0, 0), {1, 1}, {0, 500}, {500, 0}, {500, 500}}) {
      const std::size_t bytes = SumBlock::bytes_for(geometry, grid);
      LargeArray<std::byte> memory(3 * bytes);
      SumBlock whole(geometry, grid, &memory[0]), own(geometry, grid, &memory[bytes]),
          helpers(geometry, grid, &memory[2 * bytes]);
      for (int nth = 0; nth < 10'000; ++nth) {
        const bool helps = nth % 2 == 0;
        const Cell cell = geometry.row_of(1 + random() % 15, false) + random() % 64;
        const Amount amount = draw(static_cast<int>(random() % 1000) < (helps ? helpers_fine : own_fine));
        for (SumBlock* block : {&whole, helps ? &helpers : &own})
          block->add_all(false, 0, [&](const auto* /*sums*/, auto add) { add(cell, amount); });
        if (nth % 5000 != 4999) continue;
        own.add_block(helpers);
        helpers.clear();
      }
      const std::vector<SourceId> neurons(64);
      const InputRows expected = whole.take({1, 15}, neurons, false), got = own.take({1, 15}, neurons, false);
      for (Step step = 1; step <= 15; ++step) {
        for (std::size_t cell = got.offset_of(step), end = cell + 64; cell < end; ++cell)
          ASSERT_EQ(got.take(cell, false), expected.take(cell, false)) << weight << ' ' << helpers_fine;
      }
    }
  }
}

}  // namespace
}  // namespace spikemux::sim::test
