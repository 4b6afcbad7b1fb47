#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;

const std::string more = R"(
[[population]]
name = "E.2/3"
size = 2
model = "iaf_psc_alpha"
params = { V_m = { distribution = "normal", mean = -60.1, std = 4 }, V_min = -inf, I_e = [0.1, 1e-7] }
[[stimulus]]
name = "drive"
model = "poisson_generator"
target = "E"
)";

Distribution parameter(const Model& model, std::size_t population, NeuronParameter which) {
  return std::get<Distribution>(model.populations[population].parameters.at(which.key));
}

TEST(Overrides, ReachValuesByNameOrPosition) {
  const Model model = model_with(
      more,
      {.duration_ms = 0.3,
       .seed = INT64_MAX,
       .assignments = {"population.E.params.I_e=10", "population.E.2/3.params.V_m.std = 2.5",
                       "population.E.model=iaf_psc_delta", "stimulus.0.rate=8e3", "stimulus.drive.target=P",
                       "stimulus.drive.weight={distribution='uniform',min=1,max=2}"}});
  EXPECT_EQ(model.last_step, 3U);
  EXPECT_EQ(model.seed, std::uint64_t{INT64_MAX});
  EXPECT_EQ(parameter(model, 0, CommonParameters::I_e).mean, 10);
  EXPECT_EQ(parameter(model, 2, CommonParameters::V_m).std, 2.5);
  EXPECT_EQ(model.populations[0].model->name, "iaf_psc_delta");
  EXPECT_EQ(model.stimuli[0].settings.values.at("rate")[0], 8000);
  EXPECT_EQ(model.stimuli[0].targets.range.first, 10U);
  EXPECT_EQ(model.stimuli[0].weight.max, 2);
}

TEST(Overrides, ARefusalNamesTheOption) {
  const std::pair<std::string, std::string> mistakes[] = {
      {"population.E.size", "write KEY=VALUE"},
      {"population.E=1", "write population.NAME.KEY"},
      {"populaton.E.size=1", "unknown section 'populaton'; did you mean 'population'?"},
      {"population.e.size=1", "unknown population 'e'; did you mean 'E'?"},
      {"population.E.params.Ie=1", "unknown parameter of iaf_psc_exp 'Ie'; did you mean 'I_e'?"},
      {"population.E.params.I_e=ten", "in the expression of I_e, at character 1, 'ten': unknown name"},
      {"population.E.size.x=1", "size is not a table"},
      {"stimulus.1.rate=1", "there is no stimulus 1"},
      {"simulation.step_ms=0.0005", "step_ms must be a whole number of microseconds"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(refusal_of([&] { model_with(more, {.assignments = {mistake.first}}); }),
                HasSubstr("--set " + mistake.first + ": " + mistake.second));
  }
  EXPECT_THAT(refusal_of([] { model_with("", {.duration_ms = 0.11}); }),
              HasSubstr("--duration: duration_ms must be a multiple of the step of 0.1 ms, not 0.11"));
  EXPECT_THAT(refusal_of([] { model_with("", {.duration_ms = infinity}); }), HasSubstr("a finite number"));
  EXPECT_THAT(refusal_of([] { model_with("", {.seed = UINT64_MAX}); }), HasSubstr("--seed: seed must be"));
}

TEST(CopyModel, LoadsToAnEqualModelWithoutTheOriginals) {
  const test::Scratch copy;
  const ModelOverrides overrides{
      .duration_ms = 7.7, .seed = 5, .assignments = {"population.E.params.I_e=0.3"}};
  Model original;
  {
    const test::Scratch folder;
    create_directory(folder.path() / "sub");
    write_file(folder.path() / "e.csv", "source,target,weight,delay\n1,2,3,4\n");
    write_file(folder.path() / "sub/e.csv", "source,target,weight,delay\n4,3,2,1\n");
    const std::string from_file = "[[projection]]\nrule = 'from_file'\nfile = ";
    const Path file = write_file(folder.path() / "m.toml", two_populations + more + from_file + "'e.csv'\n" +
                                                               from_file + "'sub/e.csv'\n");
    original = load_model(file, overrides);
    EXPECT_EQ(copy_model(file, overrides, copy.path()).size(), 3U);
  }
  const Path file = copy.path() / "model.toml";
  EXPECT_EQ(load_model(file).digest, original.digest);
  EXPECT_EQ(load_model(file).last_step, 77U);
  copy_model(file, {.duration_ms = 9}, copy.path());
  EXPECT_EQ(load_model(file).digest, original.digest);
  EXPECT_EQ(load_populations(file).last_step, 90U);
}

}  // namespace
}  // namespace spikemux::sim
