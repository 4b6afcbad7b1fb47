#include "simulator/model/edges/edge_file.hpp"

#include <fmt/format.h>

#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;

const std::string header = "source,target,weight,delay\n";
const std::string clean = header + "1,12,-2.5,1.45\n3,4,1000,0.3\n";

class EdgeFileTest : public testing::Test {
 protected:
  Model load(const std::string& content) {
    write_file(file(), content);
    return parse_model(two_populations + "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'",
                       folder_.path() / "m.toml");
  }
  Path file() const { return folder_.path() / "e.csv"; }

  static std::vector<Edge> edges_of(const Model& model) {
    std::vector<Edge> edges;
    read_edges(model, model.projections[0],
               [&](std::span<const Edge> batch) { edges.insert(edges.end(), batch.begin(), batch.end()); });
    return edges;
  }

 private:
  test::Scratch folder_;
};

TEST_F(EdgeFileTest, GivesItsRowsAndTheirExtremes) {
  const Model model = load(clean);
  const Projection& projection = model.projections[0];
  EXPECT_THAT(edges_of(model), testing::ElementsAre(testing::FieldsAre(0, 11, -2.5F, 15),
                                                    testing::FieldsAre(2, 3, 1000.0F, 3)));
  EXPECT_THAT(projection.targets, testing::FieldsAre(3, 9));
  EXPECT_THAT(projection.file,
              testing::FieldsAre(file(), testing::Eq(std::nullopt), nullptr, testing::IsEmpty(), 2,
                                 testing::_, 3, 15, 1000.0F, 2.5F, testing::IsEmpty(),
                                 testing::UnorderedElementsAre(11, 3), testing::ElementsAre(15, 3)));
  EXPECT_EQ(model.interval_steps, 3U);
}

TEST_F(EdgeFileTest, MayHaveNoRows) {
  const Model model = load(header);
  EXPECT_TRUE(edges_of(model).empty());
  EXPECT_EQ(model.interval_steps, 10U);
}

TEST_F(EdgeFileTest, ItsDigestIsOfTheRowsInTheirOrder) {
  const Digest digest = load(clean).digest;
  EXPECT_EQ(load("delay;weight;target;source\n1,45;-2,5;12;1\n0,3;1e3;4;3\n").digest, digest);
  EXPECT_NE(load(header + "3,4,1000,0.3\n1,12,-2.5,1.45\n").digest, digest);
}

TEST_F(EdgeFileTest, RowsThatSeveralProjectionsReadCountOnce) {
  write_file(file(), clean + clean);
  const std::string whole = "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'\n";
  const auto part = [&](std::size_t nth) {
    return fmt::format("{}part = {{ offset = {}, bytes = {} }}\n", whole, nth * clean.size(), clean.size());
  };
  for (const std::string& projections : {whole + whole, part(0) + part(1) + part(0)}) {
    EXPECT_THAT(
        count_edge_rows(parse_model(two_populations + projections, file().replace_filename("m.toml"))),
        testing::ElementsAre(testing::FieldsAre(file(), 4)));
  }
}

TEST_F(EdgeFileTest, LinesAreCountedAcrossBuffers) {
  for (const char* ending : {"\n", "\r\n", "\r"}) {
    std::string content = fmt::format("source,target,weight,delay{}", ending);
    for (int row = 0; row < 100'000; ++row) content += fmt::format("1,2,{},1{}", row, ending);
    const std::vector<Edge> edges = edges_of(load(content));
    ASSERT_EQ(edges.size(), 100'000U);
    for (std::size_t row = 0; row < edges.size(); ++row) ASSERT_EQ(edges[row].weight, row);
    EXPECT_THAT(refusal_of([&] { load(content + "0,1,1,1"); }), HasSubstr("e.csv:100002: the source 0"));
  }
}

TEST_F(EdgeFileTest, RefusesEachBadValueWithItsLineAndCause) {
  const std::pair<std::string, const char*> mistakes[] = {
      {header + "1,16,1,1", "2: the target 16 is out of range: neuron ids are whole numbers from 1 to 15"},
      {header + "1.5,2,1,1", "2: the source 1.5 is out of range"},
      {header + "4294967297,2,1,1", "2: the source 4294967297 is out of range"},
      {header + "1,2,nan,1", "2: the weight must be a finite number"},
      {header + "1,2,1,inf", "2: the delay must be a finite number"},
      {header + "1,2,1e50,1", "2: a weight of 1e+50 does not fit"},
      {header + "1,2,1e999,1", "2: the weight '1e999' is not a plain number"},
      {header + "1,2,1.5e999,1", "2: the weight '1.5e999' is not a plain number"},
      {header + "1,2,1,0.04", "2: a delay of 0.04 ms rounds to less than one step"},
      {header + "1,2,,1", "2: the weight is missing"},
      {header + std::string(1 << 19, '1'), "2: the line is longer than"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(refusal_of([&] { load(mistake.first); }), HasSubstr(mistake.second));
  }
}

TEST_F(EdgeFileTest, AChangeAfterLoadingIsNoticed) {
  const Model model = load(clean);
  write_file(file(), clean + "1,1,1,1\n");
  EXPECT_THAT(refusal_of([&] { edges_of(model); }), HasSubstr("has changed"));
}

}  // namespace
}  // namespace spikemux::sim
