// Where a synapse's variables are kept, and which rules are refused.
#include "simulator/nestml/synapse.hpp"

#include <gmock/gmock.h>

#include <limits>

#include "nestml/texts.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

nestml::SynapseDescription describe(const std::string& text) {
  return nestml::define_synapse({"m.nestml", text}, 0.1);
}
DefinedSynapse define(const std::string& text) { return DefinedSynapse(describe(text).rule); }

TEST(NestmlSynapse, WhatDependsOnOneSideIsKeptOnceForIt) {
  const CompiledRule rule = define(nestml_text("tagged")).compiled;
  EXPECT_EQ(rule.state.source.tau_ms, 15);
  EXPECT_EQ(rule.state.source.counting, Counting::all);
  EXPECT_DOUBLE_EQ(rule.state.second_source.value().tau_ms, 50);
  EXPECT_EQ(rule.state.second_source.value().counting, Counting::nearest);
  EXPECT_EQ(rule.state.target, Counting::nearest);
  EXPECT_EQ(rule.tau_minus, 25);
  EXPECT_EQ(rule.tau_minus_triplet, 90);
  EXPECT_EQ(rule.state.own, 0.5);
  EXPECT_EQ(rule.range.high, 60);

  const CompiledRule pair = define(nestml_text("pair")).compiled;
  EXPECT_FALSE(pair.state.own || pair.state.second_source || pair.state.has_slow_target);
  EXPECT_EQ(pair.range.high, 100);
}

TEST(NestmlSynapse, AValueOfZeroChangesNothingOfWhatIsKept) {
  DefinedSynapse synapse = define(nestml_text("tagged"));
  synapse.values[0] = 0;
  synapse.compile();
  EXPECT_TRUE(synapse.state().own && synapse.state().second_source && synapse.state().has_slow_target);
}

TEST(NestmlSynapse, ALowerBoundIsNoUpperOne) {
  constexpr double open = std::numeric_limits<double>::infinity();
  const std::tuple<const char*, double, double> cases[] = {
      {"w += 1", 0, open},
      {"w = max(2, w - 1)", 2, open},
      {"w = min(inf, max(2, w - 1))", 2, open},
      {"w = min(9, w + 1)", 0, 9},
      {"w = clip(w + 1, 2, 9)", 2, 9},
      {"w = min(-2, w + 1)", -open, -2},
      {"w = min(0, w + 1)", -open, 0},
      {"w = -9 * min(1, w / -9 + 1)", -9, 0},
      {"w += 1\n  if w < 2:\n   w = 2", 2, open},
      {"w += 1\n  if w > 9:\n   w = 9\n  elif w <= 2:\n   w = 2", 2, 9},
      {"w = w + 1 < 9 ? w + 1 : 9", 0, 9},
      {"w = w < 1 ? 3 : w * 2", 0, open},
  };
  for (const auto& [change, low, high] : cases) {
    const WeightRange range =
        define("model s:\n state:\n  w real = 1\n input:\n  p <- spike\n onReceive(p):\n  " +
               std::string(change) + "\n  emit_spike(w)\n")
            .compiled.range;
    EXPECT_EQ(std::pair(range.low, range.high), std::pair(low, high)) << change;
  }
}

TEST(NestmlSynapse, OlderFormsKeepTheirMeaning) {
  const nestml::SynapseDescription old = describe(R"(
synapse old:
  state:
    w real = -2 @nest::weight
  parameters:
    d ms = 1.5 ms @nest::delay
    tau ms = 7 ms @homogeneous
  equations:
    kernel k = 3 * exp(-t / tau)
    inline x real = convolve(k, pre)
  input:
    pre real <- spike
    post real <- spike
  output: spike
  onReceive(post):
    w -= x
    if w < -9:
      w = -9
  onReceive(pre):
    deliver_spike(w, d)
)");
  EXPECT_EQ(old.delay, "d");
  EXPECT_EQ(old.default_weight, -2);
  const DefinedSynapse synapse(old.rule);
  EXPECT_EQ(synapse.state().source.tau_ms, 7);
  EXPECT_EQ(synapse.compiled.range.low, -9);
  Learned learned = {-2};
  synapse.at_target_spike(learned, {.source_trace = 0.5});
  EXPECT_EQ(learned.weight, -3.5);

  EXPECT_EQ(
      describe(
          "model s:\n parameters:\n  w real = 1\n input:\n  p <- spike\n onReceive(p):\n  emit_spike(w)\n")
          .rule,
      nullptr);
}

TEST(NestmlSynapse, WhatIsNotSupportedIsRefusedByNameAndPlace) {
  const std::tuple<const char*, const char*, const char*> cases[] = {
      {"y = 2", "y = 2\n        w -= 0.1", "m.nestml:35:15: a change at each spike of the target"},
      {"y = 2", "y = 2\n        tag = 1 - tag", "a change at each spike of the target"},
      {"y = 2", "y = 2\n        w += x * burst", "'burst' is one more"},
      {"y = 2", "y = tag", "may keep one variable, which is 'tag'; 'y' is one more"},
      {"y = 2", "y = t / tau_y", "the time 't' cannot be read here"},
      {"y = 2", "y = random_normal(0, 1)", "random_normal() is not supported"},
      {"y_slow += 0.5", "y_slow += 0.5\n        w += x * y_slow",
       "38:9: 'y_slow' is read after this change, which NESTML would not count"},
      {"y real = 0", "y real = 1", "a target's trace must begin at 0"},
      {"max(0.0, w - rate)", "max(-1, w - rate)", "weights that change their sign, from -1 to 60"},
      {"emit_spike(w)", "emit_spike(w * tag)", "short-term plasticity is not"},
      {"emit_spike(w)", "if tag > 0:\n            emit_spike(w)", "must pass on each spike once"},
      {"emit_spike(w)", "emit_spike(w)\n        w += 1", "must not change after it has been passed on"},
      {"-x / tau_x", "(1 - x) / tau_x", "only the decay of a trace"},
      {"integrate_odes()", "integrate_odes(x)", "only integrate_odes() of all variables"},
      {"post_spikes <- spike", "post_spikes <- spike\n        reward <- spike",
       "a third factor, such as the port 'reward'"},
      {"15 ms", "-1 ms", "6:9: the parameters break the condition on tau_x"},
      {"25 ms", "-1 ms", "'y' needs a time constant above 0"},
  };
  for (const auto& [old, now, message] : cases) {
    const std::string text = edited(nestml_text("tagged"), old, now);
    EXPECT_THAT([&] { define(text); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace spikemux::sim::test
