#include "simulator/model/edge_file.hpp"

#include <fmt/format.h>

#include "model/loading.hpp"
#include "simulator/model/migration.hpp"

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
              testing::FieldsAre(file(), testing::Eq(std::nullopt), 2, testing::_, 3, 15, 1000.0F, 2.5F,
                                 testing::IsEmpty(), testing::UnorderedElementsAre(11, 3),
                                 testing::ElementsAre(15, 3)));
  EXPECT_EQ(model.interval_steps, 3U);
}

TEST_F(EdgeFileTest, AMigratedCopyKeepsTheRowsThatItsRunBeganWith) {
  const Digest digest = load(clean).digest;
  const Path copy = file().replace_filename("m.toml");
  write_file(copy, two_populations + "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'");
  for (const std::string& content :
       {"# " + clean + "#N/A,2,1,1\n", "# " + clean + "# target,source,weight,delay\n",
        std::string("source,target,weight,delay,receptor\n1,12,-2.5,1.45,1\n3,4,1000,0.3,0\n")}) {
    write_file(file(), content);
    EXPECT_THROW(load_model(copy), InputError) << content;
    const test::Scratch migrated;
    EXPECT_EQ(migrate_model(copy, migrated.path()), digest) << content;
    EXPECT_EQ(load_model(migrated.path() / "model.toml").digest, digest) << content;
  }
}

TEST_F(EdgeFileTest, AParameterColumnMustRepeatTheSynapseTypes) {
  const auto load_rows = [&](const std::string& rows) {
    write_file(file(), "source,target,weight,delay,synapse_model,x,tau_rec\n" + rows);
    parse_model(two_populations +
                    "[[synapse_type]]\nname = 'tired'\nmodel = 'tsodyks2_synapse'\nparams.tau_rec = inf\n"
                    "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'\nsynapse_type = 'tired'",
                file().replace_filename("m.toml"));
  };
  load_rows("1,2,1,1,tired,1.0,inf\n1,2,1,1,tsodyks2_synapse_hpc,1,\n");
  EXPECT_THAT(refusal_of([&] { load_rows("1,2,1,1,tired,1,inf\n1,2,1,1,tired,0.5,inf\n"); }),
              HasSubstr("e.csv:3: the column x says '0.5', but the synapse type 'tired' has x = 1"));
  EXPECT_THAT(refusal_of([&] { load_rows("1,2,1,1,static_synapse,1,inf\n"); }),
              HasSubstr("e.csv:2: the column synapse_model says 'static_synapse'"));
}

TEST_F(EdgeFileTest, MayHaveNoRows) {
  const Model model = load(header);
  EXPECT_TRUE(edges_of(model).empty());
  EXPECT_EQ(model.interval_steps, 10U);
}

TEST_F(EdgeFileTest, EveryWayToSaveItGivesTheSameModel) {
  const Digest digest = load(clean).digest;
  for (const char* saved : {
           "\ufeffsource,target,weight,delay\r\n1,12,-2.5,1.45\r\n\r\n3,4,1000,0.3",
           "source,target,weight,delay\r1,12,-2.5,1.45\r3,4,1000,0.3\r",
           " Delay (ms) , WEIGHT , Target , Source \n 1.45 , -2.5 , 12 , 1 \n,,,\n0.3,+1e3,4,3,,\n",
           ",source,note,target,weight,delay\n0,1,\"a, \"\"b\"\"\nc\",12,-2.5,1.45\n1,3,5\",4,1000,0.3\n",
           "Edges;;;\n\nsource;target;weight;delay\n1;12;\u22122,5;1,45\n3;4;1000,000;0,3\n",
           "\"source\"\t\"target\"\t\"weight\"\t\"delay\"\n\"1\"\t12\t-2.5\t1.45\n# more\n3\t4\t1000\t.3\n",
           "# source target weight delay\n1.0e+00 1.2e+01 -2.5e+00 1.45e+00\n  3.0   4.0  1.0e+03 3.0e-01\n",
           "# source target weight delay\nsource,target,weight,delay\n1,12,-2.5,1.45\n3,4,1000,0.3\n",
           "# source to target with weight and delay\n# "
           "source,target,weight,delay\n1,12,-2.5,1.45\n3,4,1e3,.3",
           "# source to target, weight, delay (axonal "
           "delay)\nsource,target,weight,delay\n1,12,-2.5,1.45\n3,4,1e3,.3",
           "# source,target,weight,delay\n# weight and delay by source and "
           "target\n1,12,-2.5,1.45\n3,4,1e3,.3",
           "# source,target,weight,delay\n1,12,-2.5,1.45\n# source,target,weight,delay\n#1,1,1,1\n3,4,1e3,.3",
           "source,target,weight,delay\n1,12,-2.5,1.45\ntarget,source,weight,delay\n4,3,1000,0.3\n",
           "% source target weight delay\n  1.0e+00 12 -2.5 1.45\n% more\n 3 4 1000 0.3\n",
           "\"source\" \"target\" \"weight\" \"delay\"\n\"1\" 1 12 -2.5 1.45\n\"2\" 3 4 1000 0.3\n",
           ",delay,receptor,source,synapse_model,target,weight,x,U\n0,1.45,0,1,static_synapse,12,-2.5,7,\n"
           "1,0.3,0.0,3,\"static_synapse_hpc\",4,1000,8,NaN\n",
       }) {
    EXPECT_EQ(load(saved).digest, digest) << saved;
  }
  EXPECT_NE(load(header + "3,4,1000,0.3\n1,12,-2.5,1.45\n").digest, digest);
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

TEST_F(EdgeFileTest, RefusesEachMistakeWithItsLineAndCause) {
  const std::string semicolons = "source;target;weight;delay\n";
  const std::pair<std::string, const char*> mistakes[] = {
      {"", "e.csv:1: there is no header"},
      {"1,2,3,4\n" + clean, "1: there is no header"},
      {"title\nsource,target,wieght,delay\n1,2,3,4",
       "2: the header 'source,target,wieght,delay' has no column weight"},
      {"source,target,weight,delay (s)\n1,2,3,4", "has no column delay"},
      {"source,target,weight,delay,Weight\n", "1: the header has more than one column weight"},
      {std::string("\xff\xfes\0o\0", 6), "1: this is not text in UTF-8"},
      {header + "1,2,1,1\n#N/A,2,1,1", "3: the row begins with a spreadsheet's error, #N/A"},
      {"# " + clean + "# target,source,weight,delay\n1,2,1,1", "4: this names the columns in another order"},
      {"# " + clean + "# source to target: weight, delay\n1,2,1", "5: the header has 4 fields"},
      {header + "1,16,1,1", "2: the target 16 is out of range"},
      {header + "1.5,2,1,1", "2: the source 1.5 is out of range"},
      {header + "4294967297,2,1,1", "2: the source 4294967297 is out of range"},
      {header + "1,2,nan,1", "2: the weight must be a finite number"},
      {header + "1,2,1,inf", "2: the delay must be a finite number"},
      {header + "1,2,1e50,1", "2: a weight of 1e+50 does not fit"},
      {"source,target,weight,delay,receptor\n1,2,1,1,0\n1,11,1,1,1", "3: the column receptor says '1'"},
      {"source;target;weight;delay;Synapse Model\n1;2;0,5;1;stdp_synapse",
       "2: the column Synapse Model says"},
      {"source,target,weight,delay,tau_rec\n1,2,1,1,800", "'static_synapse' has no such parameter"},
      {"  source target weight delay\n0 1 2 1 1", "if the rows begin with names or numbers of their own"},
      {header + "1,2,1e999,1", "2: the weight '1e999' is not a plain number"},
      {header + "1,2,1,0.04", "2: a delay of 0.04 ms rounds to less than one step"},
      {header + "1,2,,1", "2: the weight is missing"},
      {header + "1,2,1", "2: the header has 4 fields separated by ',', but this row has 3"},
      {header + "1,2,1,5,1", "are there commas within its numbers?"},
      {header + "1,2,\"1,1\n1,2,1,1", "2: a quote is never closed"},
      {header + std::string(1 << 19, '1'), "2: the line is longer than"},
      {semicolons + "1;2;1,234;1", "2: '1,234' is ambiguous"},
      {semicolons + "1;2;1,5;1\n1;2;1.234;1", "2: '1,5' is ambiguous"}};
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
