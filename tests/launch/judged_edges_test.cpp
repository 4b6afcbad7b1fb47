// A run of a release up to 0.5.1 has the text of its edge file, which shows what later judgements skipped.
#include "launch/conversion/judgement.hpp"
#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

/// The verdict on such a run that 0.8.2 has found free of mistakes.
launch::Manifest judged_again(const std::string& edges) {
  const test::Scratch folder;
  const auto model_with = [](const std::string& file) {
    return two_populations + "[[projection]]\nrule = 'from_file'\nfile = '" + file + "'\n";
  };
  write_file(folder.path() / "edges_0.csv", edges);
  write_file(folder.path() / "as_read.csv", "source,target,weight,delay\n1,2,3,4\n");
  write_file(folder.path() / launch::model_name, model_with("edges_0.csv"));
  launch::Manifest manifest = {.files = {{"edges_0.csv"}}, .salt = 0, .judged_for = 3};
  EXPECT_FALSE(manifest.is_judged());
  conversion::add_mistakes(folder.path(), {toml::parse(model_with("as_read.csv")), folder.path()}, manifest);
  return manifest;
}

TEST(JudgedEdges, ASkippedColumnOrUnitNeedsAcceptance) {
  for (const char* edges : {"source,target,weight,delay,nsyns\n1,2,3,4,6\n",
                            "source,target,weight,delay\n#   [nA] [s]\n1,2,3,4\n"}) {
    const launch::Manifest manifest = judged_again(edges);
    EXPECT_THAT(manifest.earlier_results, testing::HasSubstr("misread its edge file")) << edges;
    EXPECT_TRUE(manifest.awaits_acceptance);
  }
}

TEST(JudgedEdges, ARightFileNeedsNone) {
  EXPECT_EQ(judged_again("source,target,weight,delay,nsyns\n# [pA] [ms]\n1,2,3,4,1\n").earlier_results, "");
}

}  // namespace
}  // namespace spikemux::sim
