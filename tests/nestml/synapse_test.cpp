// Where a synapse's variables are kept, and which rules are refused.
#include "simulator/nestml/synapse.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <limits>
#include <utility>

#include "nestml/texts.hpp"
#include "simulator/equations/rule_equations.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

nestml::SynapseDescription describe(const std::string& text) {
  nestml::SynapseDescription made = nestml::define_synapse({"m.nestml", text}, 0.1);
  made.verdict.enforce();
  return made;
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

CompiledRule changing_by(const std::string& change) {
  return define("model s:\n state:\n  w real = 1\n input:\n  p <- spike\n onReceive(p):\n  " + change +
                "\n  emit_spike(w)\n function held(v real) real:\n  if v > 9:\n   return 9\n  if v < 2:\n   "
                "return 2\n  return v\n")
      .compiled;
}

TEST(NestmlSynapse, ABoundInAnotherFormIsNoted) {
  for (const char* change :
       {"w += 1\n  if w - 9 > 0:\n   w = 9", "w = 2 + 7 * clip(w / 8, 0, 1)",
        "w = 9 * (w / 8 > 1 ? 1 : w / 8)", "w = max(2, w + 1)\n  if w / 9 > 1:\n   w = 9"})
    EXPECT_TRUE(changing_by(change).may_have_other_bound) << change;
  for (const char* change :
       {"w += 1", "w = held(w + 1)", "w = max(2, w - 1)", "w = w < 0.1 ? 0 : w * 0.9", "w = 9 * min(1, w)"})
    EXPECT_FALSE(changing_by(change).may_have_other_bound) << change;
}

TEST(NestmlSynapse, ABoundOnTheStepIsNoted) {
  for (const char* change :
       {"w -= min(0.5, w - 3)", "w += min(0.5, 9 - w)", "w += clip(0.5, 0 - w, 9 - w)",
        "w *= min(1.1, 9 / w)", "dw real = 0.5\n  if w + dw > 9:\n   dw = 9 - w\n  w += dw",
        "w = max(2, w + min(0.5, 9 - w))"})
    EXPECT_TRUE(changing_by(change).may_have_other_bound) << change;
  for (const char* change : {"w -= min(0.5, w)", "w += 0.1 * max(0, 9 - w)", "w += tanh(w)",
                             "w += w < 9 ? 1 : 0.5", "w = min(9, w + min(0.5, 9 - w))"})
    EXPECT_FALSE(changing_by(change).may_have_other_bound) << change;
}

// As in 0.10.0, whose stored runs rest on it.
TEST(NestmlSynapse, OnlyPlainBoundsShapeTheInput) {
  EXPECT_EQ(changing_by("w = held(w + 1)").range.low, 0);
  EXPECT_EQ(changing_by("w = held(w + 1)").range.high, 9);
  EXPECT_EQ(changing_by("w = not w <= 9 ? 9 : w").range.high, std::numeric_limits<double>::infinity());
  EXPECT_LT(changing_by("w = not w <= 0 ? 0 : w").range.low, 0);
}

TEST(NestmlSynapse, AVariableThatOnlyHoldsWhatIsPassedOnIsNotTakenForTheWeight) {
  const auto text = [](const std::string& mark, const std::string& type) {
    return "model s:\n state:\n  w real = 1" + mark + "\n  left real = 1\n" +
           (type.empty() ? "  sent real = 0\n" : "") + " input:\n  p <- spike\n onReceive(p):\n  sent " +
           type + " = w * left\n  left *= 0.5\n  emit_spike(sent)\n";
  };
  EXPECT_THAT([&] { describe(text("", "")); }, ThrowsMessage<InputError>(HasSubstr("overwrites it unread")));
  EXPECT_THAT([&] { describe(text(" @nest::weight", "")); },
              ThrowsMessage<InputError>(HasSubstr("'w' has @nest::weight")));
  EXPECT_EQ(describe(text("", "real")).weight, "w");
}

TEST(NestmlSynapse, ALowerBoundIsNoUpperOne) {
  const auto ends = [](WeightRange range) { return std::pair(range.low, range.high); };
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
    const CompiledRule rule = changing_by(change);
    EXPECT_EQ(ends(rule.equations->held), std::pair(low, high)) << change;
    EXPECT_EQ(ends(rule.range), std::pair(low, high)) << change;  // It shapes the stored input.
  }
  EXPECT_EQ(ends(changing_by("w = held(w + 1)").equations->held), std::pair(2.0, 9.0));
  EXPECT_EQ(ends(changing_by("w += 1\n  if not (w <= 9):\n   w = 9").equations->held), std::pair(0.0, 9.0));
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

TEST(NestmlSynapse, ATargetsBlockReadsItsTraceWithoutThisSpike) {
  const DefinedSynapse synapse =
      define(edited(nestml_text("tagged"), "y_slow += 0.5", "y_slow = 0.5\n        w += x * y_slow"));
  EXPECT_EQ(synapse.state().slow_target, Counting::nearest);
  Learned learned = {1};
  synapse.at_target_spike(learned, {.source_trace = 2, .slow_target_trace = 0.25});
  EXPECT_EQ(learned.weight, 1.25);
}

TEST(NestmlSynapse, ATargetsTraceThatDecaysInTheUpdateBlockIsReadAsWrittenOrRefused) {
  const auto decaying_there = [](const std::string& name, const std::string& equation) {
    return edited(edited(nestml_text("tagged"), "        " + equation + "\n", ""), "integrate_odes()",
                  "integrate_odes()\n        " + name + " *= exp(-timestep() / 90 ms)");
  };
  const DefinedSynapse synapse = define(edited(decaying_there("y_slow", "y_slow' = -y_slow / tau_slow"),
                                               "y_slow += 0.5", "y_slow += 0.5\n        w += x * y_slow"));
  Learned learned = {1};
  synapse.at_target_spike(learned, {.source_trace = 2, .slow_target_trace = 0.25});
  EXPECT_EQ(learned.weight, 2.25);
  EXPECT_THAT([&] { define(decaying_there("y", "y' = -y / tau_y")); },
              ThrowsMessage<InputError>(HasSubstr("must decay by an equation, y' = -y / tau")));
}

std::string with_update(const std::string& equations, const std::string& update) {
  std::string text = nestml_text("rewarded");
  const std::size_t first = text.find("        w += eta"), end = text.find("\n    onReceive(rewards)");
  return edited(text.replace(first, end - first, update), "    equations:\n", "    equations:\n" + equations);
}

TEST(NestmlSynapse, AModulatorIsReadFromAnIntegralOrAnEquation) {
  const std::string equations = R"(        w' = eta * mark * (reward - idle) / 1 ms
        mark' = -mark / tau_mark
        reward' = -reward / tau_reward
)";
  for (const std::string& text :
       {nestml_text("rewarded"), with_update(equations, "        integrate_odes()\n")}) {
    EXPECT_EQ(describe(text).vt_ports, std::vector<std::string>{"rewards"});
    EXPECT_EQ(describe(text).post_ports, std::vector<std::string>{"post_spikes"});
    const DeclaredModulator found = define(text).state().modulator.value();
    EXPECT_NEAR(found.tau_ms, 30, 1e-13);
    EXPECT_NEAR(found.own_tau_ms, 80, 1e-13);
    EXPECT_NEAR(found.gain, 0.05, 1e-16);
    EXPECT_NEAR(found.baseline, 0.01, 1e-16);
    EXPECT_EQ(found.increment, 0.5);
  }
  const WeightRange range = define(nestml_text("rewarded")).state().modulator.value().range;
  EXPECT_EQ(std::pair(range.low, range.high), std::pair(1.0, 40.0));
}

TEST(NestmlSynapse, AnyOtherUseOfAModulatorIsRefused) {
  const std::string not_the_integral = "the weight may change only by mark * (a * reward - b)";
  const std::tuple<const char*, const char*, std::string> cases[] = {
      {"(1 - exp(-timestep() / tau_both))", "(1 - exp(-timestep() / tau_mark))", not_the_integral},
      {"(1 - exp(-timestep() / tau_both))", "timestep() / 1 ms", not_the_integral},
      {"(1 - exp(", "(2 - exp(", not_the_integral},
      {"mark * reward *", "mark * reward * w *", not_the_integral},
      {"mark * reward *", "mark * reward * reward *", not_the_integral},
      {"    update:\n", "    update:\n        w = max(2.0, w)\n", not_the_integral},
      {"reward += 0.5", "reward = 0.5", "a spike may only add to 'reward'"},
      {"        y' =",
       "        kernel k = exp(-t / tau_x)\n        inline more real = convolve(k, rewards)\n        y' =",
       "may change only 'reward'"},
      {"mark *= exp", "mark += exp", "may only let 'mark' decay"},
      {"mark -= 0.8 * y", "w -= 0.8 * y", "not the weight itself"},
      {"mark -= 0.8 * y", "mark -= reward", "neither 'reward' nor the weight"},
      {"mark += x * (2 - mark)", "mark += x + 1", "only if it fades with a trace of the source"},
      {"mark += x * (2 - mark)", "mark += x * y", "cannot read a trace of the target"},
  };
  for (const auto& [old, now, message] : cases) {
    const std::string text = edited(nestml_text("rewarded"), old, now);
    EXPECT_THAT([&] { define(text); }, ThrowsMessage<InputError>(HasSubstr(message))) << now;
  }
}

std::vector<double> releases_of(const std::string& text) {
  const DefinedRelease synapse(describe(text).rule);
  SourceTrace trace = synapse.initial_trace();
  const double* decays = nullptr;
  std::vector<double> releases;
  for (const Step step : {400, 400, 1300}) {
    releases.push_back(DefinedRelease::TraceRule(synapse, 0.1)
                           .advance(std::exchange(trace.last_step, step), step, decays, trace));
  }
  return releases;
}

TEST(NestmlSynapse, ShortTermPlasticityIsWrittenWithTimesOrWithEquations) {
  const std::vector<double> with_times = releases_of(nestml_text("pools"));
  const double share = 0.3 + 0.7 * 0.1 * std::exp(-1), pool = 1 - 0.2 * std::exp(-40.0 / 90);
  EXPECT_NEAR(with_times[0], share * pool, 1e-15);
  EXPECT_NEAR(with_times[1], (0.3 + 0.7 * share) * pool * (1 - share), 1e-15);

  std::string text = nestml_text("pools");
  const std::size_t first = text.find("        pool = 1 +");
  text.erase(first, text.find("        share +=") - first);
  text += "    equations:\n        pool' = (1 - pool) / tau_refill\n        share' = -share / tau_share\n";
  EXPECT_THAT(releases_of(text), testing::Pointwise(testing::DoubleNear(1e-15), with_times));

  const std::tuple<const char*, const char*, const char*> cases[] = {
      {"w * share * pool", "w + share", "must be a multiple of 'w'"},
      {"last = t", "last = w * 1 ms", "'last' is kept once for a source"},
      {"last = t", "last = t\n        w *= share", "a weight that learns must be passed on as it is"},
      {"pre_spikes <- spike", "pre_spikes <- spike\n        post <- spike",
       "the time 't' cannot be read here"},
  };
  for (const auto& [old, now, message] : cases) {
    const std::string wrong = edited(nestml_text("pools"), old, now);
    EXPECT_THAT([&] { describe(wrong); }, ThrowsMessage<InputError>(HasSubstr(message))) << now;
  }
}

TEST(NestmlSynapse, WhatIsNotSupportedIsRefusedByNameAndPlace) {
  const std::tuple<const char*, const char*, const char*> cases[] = {
      {"y = 2", "y = 2\n        w -= 0.1", "m.nestml:35:15: a change at each spike of the target"},
      {"y = 2", "y = 2\n        tag = 1 - tag", "a change at each spike of the target"},
      {"y = 2", "y = 2\n        w += x * burst", "'burst' is one more"},
      {"y = 2", "y = tag", "may keep one variable, which is 'tag'; 'y' is one more"},
      {"y = 2", "y = t / tau_y", "the time 't' cannot be read here"},
      {"y = 2", "y = random_normal(0, 1)", "random_normal() is not supported"},
      {"onReceive(post_spikes", "onReceive(post_spikes, priority=2",
       "a higher priority for the target's spikes"},
      {"y real = 0", "y real = 1", "a target's trace must begin at 0"},
      {"max(0.0, w - rate)", "max(-1, w - rate)", "weights that change their sign, from -1 to 60"},
      {"emit_spike(w)", "emit_spike(w * tag)", "a weight that learns must be passed on as it is"},
      {"emit_spike(w)", "if tag > 0:\n            emit_spike(w)", "must pass on each spike once"},
      {"emit_spike(w)", "emit_spike(w)\n        w += 1", "must not change afterwards"},
      {"-x / tau_x", "(1 - x) / tau_x", "in a learning rule, 'x' must decay to 0"},
      {"-x / tau_x", "-x * y / tau_x", "only a decay"},
      {"-x / tau_x", "-x / tau_x\n        w' = -w / tau_x", "between spikes only with a modulator's port"},
      {"post_spikes <- spike", "post_spikes real <- continuous",
       "a third factor is supported only as spikes"},
      {"integrate_odes()", "integrate_odes(x)", "the update block must integrate 'burst' once"},
      {"post_spikes <- spike", "post_spikes <- spike\n        reward <- spike", "'reward' is one more"},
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
