// Slips of the keyboard must end in a model or an InputError, never in a crash or another exception.
#include <random>

#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

const std::string model_text = two_populations + R"(params = { tau_minus = [1, 2, 3, 4, 5.5] }
[[synapse_type]]
name = "a"
model = "tsodyks2_synapse"
params = { U = 0.5 }
[[projection]]
source = "E"
target = "P"
rule = "fixed_indegree"
indegree = 3
weight = { distribution = "lognormal", mean = 1.5, std = 0.5, max = 1e2, scale = -1 }
delay = { distribution = "normal", mean = 1.5, std = 0.5, min = 0.1 }
[[projection]]
rule = "from_file"
file = "e.csv"
[[stimulus]]
model = "spike_generator"
target = "E"
spike_times = [1.0, 2.5]
stop = 3
)";
const std::string edges_text = "title\nsource;target;note;weight;delay\n1;2;\"a;b\";-1,5;1\r\n3;4;;2e1;0,3\n";

std::string mangled(std::string text, std::mt19937& random) {
  constexpr std::string_view keys = "0123456789e-+.,;=[]{}\"'#\\ \t\r\nx\xc2\xa0";
  for (unsigned slips = 1 + random() % 3; slips > 0; --slips) {
    text.replace(random() % text.size(), random() % 2, random() % 2, keys[random() % keys.size()]);
  }
  return text;
}

TEST(MangledInput, IsLoadedOrRefused) {
  const test::Scratch folder;
  std::mt19937 random(1);
  int accepted = 0;
  constexpr int trials = 9000;
  for (int trial = 0; trial < trials; ++trial) {
    const auto now_and_then = [&](int turn, const std::string& text) {
      return trial % 3 == turn ? mangled(text, random) : text;
    };
    write_file(folder.path() / "e.csv", now_and_then(0, edges_text));
    const std::string text = now_and_then(1, model_text);
    const std::string assignment = now_and_then(2, "population.E.params.I_e=1.5");
    accepted += refusal_of([&] {
                  parse_model(text, folder.path() / "m.toml", {.assignments = {assignment}});
                }) == "accepted";
  }
  EXPECT_GT(accepted, trials / 20);
  EXPECT_LT(accepted, trials * 19 / 20);
}

}  // namespace
}  // namespace spikemux::sim
