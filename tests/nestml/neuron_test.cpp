// The language, on one neuron whose steps are made here.
#include "simulator/nestml/neuron.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "nestml/texts.hpp"
#include "simulator/equations/neuron_equations.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

auto define(const std::string& text) {
  auto model = nestml::define_neuron({"m.nestml", text}, 0.1);
  model->equations->verdict.enforce();
  return model;
}

class Neuron {
 public:
  explicit Neuron(const std::string& text) : model_(define(text)), equations_(*model_->equations) {
    std::vector<double> defaults;
    for (const NeuronParameter& each : model_->parameters) defaults.push_back(each.default_value);
    setup_ = {std::vector<double>(model_->coefficients), std::vector<double>(model_->variables)};
    equations_.set_up(defaults, {&setup_, 1}, {.seed = 1});
  }

  /// The first step gets these sums at the first port. Returns the number of spikes.
  double run(int steps, double positive = 0, double negative = 0) {
    double spikes = 0;
    for (int i = 0; i < steps; ++i, positive = negative = 0) {
      std::vector<double> inputs(setup_.state.begin() + variable::common, setup_.state.end());
      inputs.insert(inputs.end(), setup_.coefficients.begin() + coefficient::common,
                    setup_.coefficients.end());
      inputs.insert(inputs.end(), {++step_, 0, 1, 0, positive, negative});
      inputs.resize(equations_.step.reads.size());
      const std::vector<double> outputs = evaluate(equations_.step, inputs);
      std::copy(outputs.begin(), outputs.end() - 1, setup_.state.begin() + variable::common);
      spikes += outputs.back();
    }
    return spikes;
  }

  double operator[](std::string_view name) const {
    return setup_.state.at(std::ranges::find(model_->recordables, name, &Recordable::name)->variable);
  }

 private:
  std::shared_ptr<const NeuronModel> model_;
  const NeuronEquations& equations_;
  NeuronSetup setup_;
  double step_ = 0;
};

TEST(Nestml, ExpressionsHaveTheirValuesAsConstantsAndInAStep) {
  const std::tuple<const char*, const char*, double> cases[] = {
      {"real", "-two**2 + two**-1", -3.5},
      {"real", "two ** 3 ** two", 512},
      {"real", "(-two) ** (two + 1)", -8},
      {"real", "two ** 0.5", std::sqrt(2)},
      {"real", "(true or two > 3 and false) ? 1 : 0", 1},
      {"real", "(false and true or not two > 3 and true) ? 1 : 0", 1},
      {"real", "not two > 3 ? 5 : 6", 5},
      {"real", "seven / 2", 3.5},
      {"real", "seven / (seven - 5) + seven % 4", 6},
      {"integer", "-two * 1.9", -3},
      {"ms", "two * 1100 ms % 1 s", 200},
      {"ms", "two * 110 ms % (1 / 10 Hz)", 20},
      {"real", "(two * 625 ms / s) % 1", 0.25},
      {"real", "(two * 0.625) % (500 ms / s)", 0.25},
      {"real", "two * 1e3 * ms / s + two * 1 V / 4 mV", 502},
      {"cm", "two * cm", 2},
      {"integer", "steps(two * 0.101 ms)", 3},
      {"mV", "two * 1 V + 5 mV", 2005},
      {"ms", "1 / (two * 10 Hz)", 50},
      {"pA", "two * 1 uS * 3 mV", 6000},
      {"mV/ms", "two * 1 V/s", 2},
      {"real", "two * 6 mV / 2 mV / two", 3},
      {"real", "clip(two, 3, 4) + min(two, 1) + max(two, 1) + abs(-two)", 8},
      {"real", "round(-two - 0.5) + ceil(two + 0.1) + floor(-two / 4)", -1},
      {"real", "exp(two) + ln(two) + log10(two) + expm1(two)",
       2 * std::exp(2) - 1 + std::log(2) + std::log10(2)},
      {"real", "sin(two) + 2 * cos(two) + 4 * tan(two)", std::sin(2) + 2 * std::cos(2) + 4 * std::tan(2)},
      {"real", "sinh(two) + 2 * cosh(two) + 4 * tanh(-two)",
       std::sinh(2) + 2 * std::cosh(2) - 4 * std::tanh(2)},
  };
  for (const auto& [type, expression, value] : cases) {
    Neuron neuron(
        fmt::format("model m:\n  state:\n    two real = 2\n    seven integer = 7\n    x {0} = {1}\n  "
                    "update:\n    x = {1}\n",
                    type, expression));
    EXPECT_NEAR(neuron["x"], value, 1e-14 * std::abs(value)) << expression;
    const double constant = neuron["x"];
    neuron.run(1);
    EXPECT_EQ(neuron["x"], constant) << expression;
  }
}

std::string with_equations(std::string_view state, std::string_view equations,
                           std::string_view ports = "s <- spike") {
  return fmt::format(
      "model m:\n parameters:\n  tau ms = 2 ms\n state:\n  {}\n equations:\n  {}\n input:\n  {}\n update:\n"
      "  integrate_odes()\n",
      state, equations, ports);
}

TEST(Nestml, LinearEquationsAreExactAlsoWithEqualOrTinyTimeConstants) {
  Neuron equal(
      with_equations("x real = 0", "kernel k = t * exp(-t / tau)\n  x' = -x / tau + convolve(k, s)"));
  equal.run(31, 5);
  EXPECT_NEAR(equal["x"], 5 * 4.5 * std::exp(-1.5), 1e-13);

  Neuron stiff(with_equations("x real = 3", "x' = (7 - x) / tau * 1e9"));
  stiff.run(1);
  EXPECT_NEAR(stiff["x"], 7, 1e-14);

  Neuron swinging(with_equations("x real = 1\n  x' 1/ms = 0 / ms", "x'' = -x / tau**2"));
  swinging.run(1000);
  EXPECT_NEAR(swinging["x"], std::cos(50), 1e-12);
}

TEST(Nestml, AVariableThatIsNotIntegratedStandsStillWithinTheStep) {
  const std::string text = with_equations("x real = 5\n  y, z real = 0",
                                          "kernel k = exp(-t / tau)\n  x' = (y - x) / tau\n  y' = (x - y) / "
                                          "tau\n  z' = (x + convolve(k, s)) / tau");
  Neuron neuron(edited(text, "integrate_odes()", "integrate_odes(y)\n  integrate_odes(z)"));
  neuron.run(20, 3);
  EXPECT_EQ(neuron["x"], 5);
  EXPECT_NEAR(neuron["y"], 5 * -std::expm1(-1), 1e-13);
  EXPECT_NEAR(neuron["z"], 5 + 3 * -std::expm1(-0.95), 1e-13);
}

TEST(Nestml, ATimerMayHaveARatioOfTimesAsItsRate) {
  Neuron neuron(with_equations("left ms = 2 ms", "left' = -1e3 * ms/s", "spikes <- spike"));
  neuron.run(5);
  EXPECT_NEAR(neuron["left"], 1.5, 1e-15);
}

TEST(Nestml, AMarkedPortWithoutAPartnerGetsWeightsOfBothSigns) {
  for (const std::string mark : {"excitatory", "inhibitory"}) {
    for (const auto& [other, sum] : {std::pair("", 1), std::pair("\n  b <- spike", 5)}) {
      Neuron neuron(with_equations("x real = 0", "kernel k = delta(t)\n  x' = convolve(k, a)",
                                   "a <- " + mark + " spike" + other));
      neuron.run(1, 3, -2);
      EXPECT_EQ(neuron["x"], sum) << mark << other;
    }
  }
}

TEST(Nestml, ASineStaysWithinOne) {
  Neuron neuron(
      "model m:\n state:\n  x, high, low real = 0\n update:\n  high = cos(x)\n  low = sin(x - pi / 2)\n");
  neuron.run(1);
  EXPECT_EQ(neuron["high"], 1);
  EXPECT_EQ(neuron["low"], -1);
}

TEST(Nestml, CountsWithALargeMeanHavePoissonsDistribution) {
  constexpr int draws = 100'000;
  for (const double mean : {700.5, 5000.0, 1e12}) {
    Neuron neuron(
        fmt::format("model m:\n state:\n  n real = 0\n update:\n  n = random_poisson({:.1f})\n", mean));
    const double deviation = std::sqrt(mean);
    std::array<double, 5> moments{};
    for (int i = 0; i < draws; ++i) {
      neuron.run(1);
      for (std::size_t k = 1; k < moments.size(); ++k)
        moments[k] += std::pow((neuron["n"] - mean) / deviation, k) / draws;
    }
    EXPECT_NEAR(moments[1], 0, 0.013) << mean;  // Each within four standard errors.
    EXPECT_NEAR(moments[2], 1, 0.018) << mean;
    EXPECT_NEAR(moments[3], 1 / deviation, 0.05) << mean;
    EXPECT_NEAR(moments[4], 3, 0.13) << mean;
  }
}

TEST(Nestml, AQuotientOfIntegersKeepsItsFractionInAnEquation) {
  Neuron neuron(with_equations("x, y real = 0",
                               "kernel k = 3 / (1 + 1) * exp(-t / tau)\n  inline half real = 1 / (1 + 1)\n"
                               "  x' = half / tau\n  y' = convolve(k, s) / tau"));
  neuron.run(1, 1);
  EXPECT_NEAR(neuron["x"], 0.025, 1e-15);
  EXPECT_EQ(neuron["k__X__s"], 1.5);
}

TEST(Nestml, AVariableInAListIsNoUnit) {
  Neuron neuron(
      with_equations("x real = 0\n  b, g real = 3\n  recordable K real = 5", "x' = 1 mV * g + 1 mV * K"));
  neuron.run(10);
  EXPECT_NEAR(neuron["x"], 8, 1e-14);
}

TEST(Nestml, OtherEquationsKeepTheirBoundOrFail) {
  Neuron logistic(with_equations("x real = 0.01", "x' = 40 * x * (1 - x) / tau"));
  logistic.run(3);
  EXPECT_NEAR(logistic["x"], 1 / (1 + 99 * std::exp(-6)), 1e-5);

  Neuron driven(with_equations("x real = 0", "x' = cos(t / tau) / tau"));
  driven.run(100);
  EXPECT_NEAR(driven["x"], std::sin(5), 1e-9);

  Neuron exploding(with_equations("x real = 100", "x' = x * x / tau"));
  exploding.run(1);
  EXPECT_TRUE(std::isnan(exploding["x"]));
}

TEST(Nestml, OlderFormsKeepTheirMeaning) {
  Neuron paired(with_equations("x real = 0",
                               "kernel k = delta(t)\n  x' = convolve(k, ex) - 10 * convolve(k, in_)",
                               "in_ <- inhibitory spike\n  ex <- excitatory spike"));
  paired.run(1, 3, -2);
  EXPECT_EQ(paired["x"], -17);

  Neuron summed(
      "\"\"\"\nAbout it.\n\"\"\"\nneuron m:\n  state:\n    v mV = 0mV /* a comment */\n  end\n  input:\n"
      "    spikes <- spike\n  end\n  output: spike\n  onReceive(spikes):\n    v += spikes * mV * s\n"
      "    emit_spike()\n  end\nend\n");
  EXPECT_EQ(summed.run(5, 3, -2), 1);
  EXPECT_EQ(summed["v"], 1);
}

TEST(Nestml, DrawsHaveTheirMoments) {
  Neuron neuron(
      "model m:\n state:\n  u, n, nn, p, un real = 0\n update:\n  a real = random_uniform(1, 2)\n"
      "  b real = random_normal(0, 3)\n  u += a\n  n += b\n  nn += b * b\n  un += (a - 2) * b\n"
      "  p += random_poisson(4)\n");
  constexpr int draws = 40'000;
  neuron.run(draws);
  EXPECT_NEAR(neuron["u"] / draws, 2, 0.012);
  EXPECT_NEAR(neuron["n"] / draws, 0, 0.06);
  EXPECT_NEAR(neuron["nn"] / draws, 9, 0.26);
  EXPECT_NEAR(neuron["un"] / draws, 0, 0.035);
  EXPECT_NEAR(neuron["p"] / draws, 4, 0.04);
}

TEST(Nestml, ARatioOfUnitsInADrawKeepsItsFactor) {
  for (const char* draw :
       {"random_normal(5, 1 ms / s)", "random_uniform(5, 1 ms / s)", "random_normal(5000 ms / s, 0.001)",
        "random_normal(5000 ms / s, 1 ms / s)", "5 + random_normal(0, 1 ms / s)"}) {
    Neuron neuron(fmt::format("model m:\n state:\n  x real = 0\n update:\n  x = {}\n", draw));
    neuron.run(1);
    EXPECT_NEAR(neuron["x"], 5, 0.01) << draw;
  }
}

TEST(Nestml, OnlyTheTokensAndBlocksIdentifyAModel) {
  const std::string text = nestml_text("alpha");
  const Digest digest = define(text)->content;
  EXPECT_EQ(define(edited(text, "waiting -= 1", "waiting-=1  # count\n"))->content, digest);
  EXPECT_NE(define(edited(text, "waiting -= 1", "waiting -= 2"))->content, digest);
  EXPECT_NE(
      define(edited(text, "    integrate_odes()", "    waiting = 0\n        integrate_odes()"))->content,
      define(edited(text, "    integrate_odes()", "    waiting = 0\n            integrate_odes()"))->content);
}

TEST(Nestml, WhatIsNotSupportedIsRefusedByNameAndPlace) {
  const std::tuple<const char*, std::string, const char*> cases[] = {
      {"waiting -= 1", "while waiting > 0:", "m.nestml:41:13: loops with 'while'"},
      {"waiting -= 1", "println(\"x\")", "41:13: println() is not supported"},
      {"waiting -= 1", "waiting = erf(1)", "41:23: erf() is not supported"},
      {"waiting -= 1", "waiting = V_m(t - 1 ms)", "delayed variables"},
      {"waiting -= 1", "waiting = waiting ^ 2", "41:31: the bit operator '^'"},
      {"waiting -= 1", "waiting = waitin", "41:23: 'waitin' is not declared"},
      {"V_m >= V_th", "V >= V_th", "'V' is not declared"},
      {"    update:", "     update:", "39:6: this line is indented into the output block"},
      {"I_ex' =", "kernel k = delta(t - 1 ms)\n        I_ex' = convolve(k, spikes) +", "must be delta(t)"},
      {"waiting -= 1", "tau_m = 1 ms", "'tau_m' is no variable of the state"},
      {"waiting -= 1", "V_m += I_e", "41:17: the units here have different dimensions"},
      {"waiting -= 1", "waiting = exp(tau_m * 1 Hz)", "cancel but for a factor of 1e-3"},
      {"waiting -= 1", "waiting = 2 nA", "41:23: a plain number meets a unit here that NESTML may rescale"},
      {"waiting > 0", "waiting > 2 s", "a plain number meets a unit"},
      {"V_m >= V_th", "E_L < V_m < V_th", "a chain of comparisons is not supported"},
      {"V_m >= V_th", "waiting > 2 * GL", "'GL' is not declared, or not yet; for the unit, write 1 GL"},
      {"get_weight(spikes, t) * 1 pA", "1 pA\n        waiting += spikes", "multiply a port by s"},
      {"-rise_ex / tau_syn_ex", "1 mV / 1 s", "a unit here that NESTML rescales"},
      {"-rise_ex / tau_syn_ex", "0.1 V", "a plain number meets a unit"},
      {"waiting -= 1", "waiting = V_m % 1 ms", "the units here have different dimensions"},
      {"waiting -= 1", "waiting = 0  # first\r waiting = 1",
       "41:26: this comment holds an unusual line break"},
      {"waiting -= 1", "waiting = 0  # first\xE2\x80\xA8 waiting = 1", "an unusual line break"},
      {"waiting -= 1", "waiting = (1", "41:23: this bracket is never closed"},
      {"waiting -= 1", "waiting = " + std::string(500, '-') + "1", "nested more than 200 deep"},
      {"waiting -= 1", "integrate_odes(waiting)", "no variable with a differential equation"},
      {"waiting -= 1", "# " + std::string(300'000, 'x'), "at most 262144 bytes"},
      {"spikes <- spike", "spikes[3] <- spike", "33:15: vectors, such as 'spikes'"},
      {"I_stim pA <-", "I_gap pA <- continuous\n        I_stim pA <-", "a second continuous port"},
      {"rise_ex += peak * e", "rise_ex += peak * peak / 1 pA",
       "46:15: onReceive is supported only if it adds"},
      {"peak > 0 pA", "peak > I_e", "onReceive is supported only if it adds"},
      {"get_weight(spikes, t)", "1", "only if it uses the weight"},
      {"V_m mV = -70 mV\n", "V_m mV = random_normal(0 mV, 1 mV)\n", "random_normal() is not supported here"},
      {"-rise_ex / tau_syn_ex", "-rise_ex * 5 Hz", "29:9: the units here differ by a factor of 0.001"},
      {"C_m pF", "C_m nF", "4:13: a declaration in nF is not supported"},
      {"I_ex' =", "inline a real = a\n        I_ex' = a +", "must not use itself"},
      {"I_ex' =", "kernel k = sin(t)\n        I_ex' = convolve(k, spikes) +",
       "the kernel 'k' is no short sum"},
      {"I_ex' =", "I_ex'' =", "27:9: 'I_ex'' is not declared"},
      {"    internals:", "    constants:", "14:5: the block 'constants' is not supported"},
  };
  for (const auto& [old, now, message] : cases) {
    const std::string text = edited(nestml_text("alpha"), old, now);
    EXPECT_THAT([&] { define(text); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

TEST(Nestml, ATextThatDoublesWithEachLineIsRefused) {
  std::string inlines = "inline a0 real = x";
  for (int i = 1; i < 60; ++i) inlines += fmt::format("\n  inline a{0} real = a{1} + a{1}", i, i - 1);
  EXPECT_THAT([&] { define(with_equations("x real = 0", inlines + "\n  x' = a59")); },
              ThrowsMessage<InputError>(HasSubstr("too large")));
}

}  // namespace
}  // namespace spikemux::sim::test
