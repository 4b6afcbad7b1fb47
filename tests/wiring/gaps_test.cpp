// Projections whose sources and targets are not consecutive.
#include <fmt/format.h>

#include "model/loading.hpp"
#include "wiring/drawing.hpp"

namespace spikemux::sim {
namespace {

/// The neurons 16 to 215 follow those of two_populations.
Model between(std::string_view source, std::string_view target,
              std::string_view keys = "rule = 'all_to_all'") {
  return model_with(
      fmt::format("[[population]]\nname = 'F'\nsize = 200\nmodel = 'iaf_psc_exp'\n[[projection]]\nsource = "
                  "{}\ntarget = {}\n{}",
                  source, target, keys));
}

constexpr std::string_view scattered = "[2, 3, 9, 'P', { first = 20, last = 31, step = 5 }, 215]";
const std::vector<SourceId> members = {1, 2, 8, 10, 11, 12, 13, 14, 19, 24, 29, 214};

TEST(Gaps, EveryRuleJoinsAllAllowedPairsAndNoOthers) {
  for (const char* rule :
       {"'all_to_all'", "'fixed_indegree'\nindegree = 300",
        "'fixed_indegree'\nindegree = 11\nallow_multapses = false", "'fixed_outdegree'\noutdegree = 300",
        "'fixed_outdegree'\noutdegree = 11\nallow_multapses = false", "'fixed_total_number'\nN = 4000",
        "'fixed_total_number'\nN = 132\nallow_multapses = false", "'pairwise_bernoulli'\np = 0.999999"}) {
    SCOPED_TRACE(rule);
    const Model model = between(scattered, scattered, fmt::format("allow_autapses = false\nrule = {}", rule));
    const Incoming incoming = draw_all(model);
    for (SourceId target = 0; target < incoming.size(); ++target) {
      std::set<SourceId> expected(members.begin(), members.end());
      if (expected.erase(target) == 0) expected.clear();
      const std::vector<SourceId> sources = sources_of(incoming[target]);
      ASSERT_EQ(std::set(sources.begin(), sources.end()), expected) << target;
    }
    EXPECT_NEAR(static_cast<double>(count_of(incoming)),
                bounds_of(model, model.projections[0]).expected_connections, 0.01);
    EXPECT_EQ(draw_all(model, Detail::all, 3), incoming);
  }
}

TEST(Gaps, OneToOneLeavesOutOnlyTheAutapses) {
  const Model model =
      between("[1, 4, 5]", "[2, 4, 9]",
              "rule = 'one_to_one'\nallow_autapses = false\nweight = 'source_index + 10 * target_index'");
  const Incoming incoming = draw_all(model);
  EXPECT_EQ(count_of(incoming), 2);
  EXPECT_EQ(bounds_of(model, model.projections[0]).expected_connections, 2);
  EXPECT_THAT(incoming[8], testing::ElementsAre(Drawn{0, 4, 22, 10}));
}

TEST(Gaps, CountInTheDigestButTheirSpellingDoesNot) {
  const auto digest = [](std::string_view source) { return between(source, "'F'").digest; };
  EXPECT_EQ(digest(scattered), digest("[2, 3, 9, 11, 12, 13, 14, 15, 20, 25, 30, 215]"));
  EXPECT_NE(digest(scattered), digest("[2, 3, 8, 11, 12, 13, 14, 15, 20, 25, 30, 215]"));
  EXPECT_EQ(digest("['E', 'P']"), digest("{ first = 1, last = 15 }"));
}

TEST(Gaps, BadListsAreRefused) {
  const std::pair<const char*, const char*> cases[] = {{"['P', 'E']", "must ascend, but id 1 follows 15"},
                                                       {"['E', 10]", "id 10 follows 10"},
                                                       {"[]", "at least one neuron"},
                                                       {"[216]", "215"},
                                                       {"[[1]]", "a population's name, an id"},
                                                       {"{ first = 1, last = 9, step = 0 }", "step must be"}};
  for (const auto& each : cases)
    EXPECT_THAT(refusal_of([&] { between(each.first, "'F'"); }), testing::HasSubstr(each.second));
}

}  // namespace
}  // namespace spikemux::sim
