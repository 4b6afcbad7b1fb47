// A seeded fuzzer: a mangled text either is refused or gives a model that runs. SPIKEMUX_NESTML_CASES asks
// for more.
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "nestml/texts.hpp"
#include "simulator/equations/neuron_equations.hpp"
#include "simulator/nestml/neuron.hpp"
#include "simulator/nestml/synapse.hpp"
#include "simulator/nestml/tokens.hpp"

namespace spikemux::sim::test {
namespace {

class Mangler {
 public:
  explicit Mangler(const std::vector<std::string>& names) {
    for (const std::string& name : names) texts_.push_back(nestml_text(name));
  }

  std::string next() {
    std::string text = texts_[below(texts_.size())];
    const std::string& donor = texts_[below(texts_.size())];
    nestml::Findings unused;
    const std::vector<nestml::Line> lines = nestml::lines_of(text, unused),
                                    others = nestml::lines_of(donor, unused);
    // From the end, so that the tokens before stay in place.
    std::string result = text;
    for (std::size_t line = lines.size(), edits = 1 + below(3); line-- > 0;) {
      if (below(lines.size()) >= edits) continue;
      const nestml::Token& token = any_token(lines[line]);
      const nestml::Line& other = others[below(others.size())];
      const auto at = static_cast<std::size_t>(token.text.data() - text.data());
      const std::size_t start = text.rfind('\n', at) + 1;
      switch (below(6)) {
        case 0:
          result.replace(at, token.text.size(), odd_[below(std::size(odd_))]);
          break;
        case 1:
          result.erase(start, text.find('\n', at) - start);
          break;
        case 2: {
          const std::size_t first = donor.rfind('\n', other.tokens[0].text.data() - donor.data()) + 1;
          result.insert(start, donor, first, donor.find('\n', first) + 1 - first);
          break;
        }
        case 3:
          result[at] = static_cast<char>(below(256));
          break;
        default:
          if (const nestml::Token& in_place = any_token(other); in_place.kind == token.kind)
            result.replace(at, token.text.size(), in_place.text);
      }
    }
    return below(50) == 0 ? result.substr(0, below(result.size())) : result;
  }

 private:
  std::size_t below(std::size_t count) { return random_() % count; }
  const nestml::Token& any_token(const nestml::Line& line) {
    return line.tokens[below(line.tokens.size() - 1)];
  }

  static constexpr const char* odd_[] = {"",
                                         "0",
                                         "inf",
                                         "(inf - inf)",
                                         "1e308",
                                         "1e999",
                                         "t",
                                         "e",
                                         "(",
                                         ")",
                                         "-",
                                         "**",
                                         "'",
                                         "\n",
                                         ",",
                                         "\"",
                                         "[[",
                                         "elif",
                                         "else",
                                         "return",
                                         "delta(t)",
                                         "emit_spike()",
                                         "integrate_odes()",
                                         "random_poisson(1)",
                                         "convolve(fast, spikes)",
                                         "1 ms**1e300"};
  std::mt19937_64 random_{1};
  std::vector<std::string> texts_;
};

void run_neuron(const std::string& text) {
  const auto model = nestml::define_neuron({"m", text}, 0.1);
  std::vector<double> defaults;
  for (const NeuronParameter& each : model->parameters) defaults.push_back(each.default_value);
  NeuronSetup setup = {std::vector<double>(model->coefficients), std::vector<double>(model->variables)};
  model->equations->broken_condition(defaults);
  model->equations->set_up(defaults, {&setup, 1});
  const equations::Program& step = model->equations->step;
  EXPECT_EQ(evaluate(step, std::vector<double>(step.reads.size())).size(), model->equations->variables + 1);
}

void run_synapse(const std::string& text) {
  const auto rule = nestml::define_synapse({"m", text}, 0.1).rule;
  if (!rule) return;
  if (rule->plasticity == Plasticity::release) {
    const DefinedRelease model(rule);
    SourceTrace trace = model.initial_trace();
    const double* decays = nullptr;
    DefinedRelease::TraceRule(model, 0.1).advance(0, 5, decays, trace);
    return;
  }
  const DefinedSynapse model(rule);
  Learned synapse = {1, 0};
  model.at_target_spike(synapse, {1, 1});
  model.at_source_spike(synapse, {1, 1, 1});
  EXPECT_GE(synapse.weight * (model.compiled.range.low < 0 ? -1 : 1), 0);
}

void try_mangled(const std::vector<std::string>& names, void (*run)(const std::string&)) {
  const char* asked = std::getenv("SPIKEMUX_NESTML_CASES");
  const long cases = asked != nullptr ? std::strtol(asked, nullptr, 10) : 1500;
  Mangler mangler(names);
  long refused = 0;
  for (long i = 0; i < cases; ++i) {
    const std::string text = mangler.next();
    try {
      run(text);
    } catch (const InputError& error) {
      ++refused;
      ASSERT_TRUE(std::string_view(error.what()).starts_with("m:")) << error.what();
    } catch (const std::exception& error) {
      FAIL() << error.what() << " for:\n" << text;
    }
  }
  EXPECT_GT(refused, cases / 10);
  EXPECT_LT(refused, cases * 9 / 10);
}

TEST(MangledNestml, NeuronsRunOrAreRefused) { try_mangled({"alpha", "plateau"}, run_neuron); }
TEST(MangledNestml, SynapsesRunOrAreRefused) { try_mangled({"pair", "tagged"}, run_synapse); }
TEST(MangledNestml, OtherSynapsesRunOrAreRefused) { try_mangled({"rewarded", "pools"}, run_synapse); }

}  // namespace
}  // namespace spikemux::sim::test
