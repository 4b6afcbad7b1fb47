// The frozen reader finds in an edge file what each release up to 0.5.1 did, and refuses what that one did.
#include <fmt/format.h>

#include "launch/conversion/earlier_edges.hpp"
#include "launch/conversion/edges/edge_columns.hpp"
#include "launch/conversion/edges/edge_row_names.hpp"
#include "model/loading.hpp"
#include "simulator/model/edges/edge_file.hpp"

namespace spikemux::sim {
namespace {

using conversion::Release;
using testing::HasSubstr;

const std::string header = "source,target,weight,delay\n";

class EarlierEdgesTest : public testing::Test {
 protected:
  /// The rows, or why they are refused. Neurons 1 to 10 take currents, 11 to 15 are parrots, 16 takes
  /// conductances and 17 jumps.
  std::string read(const std::string& content, Release release = Release::v0_5_1) {
    write_file(folder_.path() / "e.csv", content);
    std::string rows;
    const std::string refusal = refusal_of([&] {
      const Model model =
          parse_model(two_populations +
                          "[[population]]\nname = 'C'\nsize = 1\nmodel = 'iaf_cond_exp'\n"
                          "[[population]]\nname = 'D'\nsize = 1\nmodel = 'iaf_psc_delta'\n"
                          "[[synapse_type]]\nname = 'tired'\nmodel = 'tsodyks2_synapse'\nparams.U = 0.25\n"
                          "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'\nsynapse_type = 'tired'",
                      folder_.path() / "m.toml", {.read_edge_text = conversion::edge_reader_of(release)});
      if (release == Release::v0_5_1) check_as_0_5_1(model);
      read_edges(model, model.projections[0], [&](std::span<const Edge> edges) {
        for (const Edge& edge : edges)
          rows += fmt::format("{}>{} {} {};", edge.source + 1, edge.target + 1, edge.weight, edge.delay);
      });
    });
    return refusal == "accepted" ? rows : refusal;
  }

  /// Release 0.4.0 read `content` as `rows`.
  void expect_refused(const std::string& content, const std::string& cause, const std::string& rows) {
    EXPECT_THAT(read(content), HasSubstr(cause)) << content;
    EXPECT_EQ(read(content, Release::v0_4), rows) << content;
  }

  /// Release 0.5.0 read `content` as `rows`.
  void expect_newly_refused(const std::string& content, const std::string& cause, const std::string& rows) {
    EXPECT_THAT(read(content), HasSubstr(cause)) << content;
    EXPECT_EQ(read(content, Release::v0_5), rows) << content;
  }

 private:
  static void check_as_0_5_1(const Model& model) {
    const Projection& projection = model.projections[0];
    conversion::EdgeTable table(projection.file.path, Release::v0_5_1);
    conversion::RowNameCheck row_names(table, static_cast<double>(model.neurons()));
    conversion::ColumnCheck columns(model, model.synapse_types[projection.type], table);
    for (conversion::EdgeTable::Row row; table.next(row); row_names.note_row(row))
      columns.check_row(static_cast<SourceId>(row[conversion::EdgeTable::target]) - 1);
    row_names.finish();
  }

  test::Scratch folder_;
};

TEST_F(EarlierEdgesTest, ARowThatBeginsLikeACommentIsRefused) {
  for (const std::string cell :
       {"#NV", "#WERT!", "#N/D", "#SPILL!", "#\u041d/\u0414", "#\u00a1VALOR!", "####"}) {
    for (const std::string rest : {";3;87,5;1,5", ";#NV;#NV;#NV", ";3;;;;"}) {
      expect_refused(fmt::format("source;target;weight;delay\n1;2;0,5;1\n{}{}\n", cell, rest),
                     "e.csv:3: this row begins with '" + cell, "1>2 0.5 10;");
    }
  }
  expect_refused("source target weight delay\n#NV 3 1 1\n1 2 1 1", "2: this row begins", "1>2 1 10;");
  for (const std::string label : {"#1f77b4", "#000000", "#1", "%a"})
    expect_refused(fmt::format("label,{}red,1,2,1,1\n{},3,4,1,1", header, label), "needs quotes",
                   "1>2 1 10;");
  EXPECT_EQ(read("label," + header + "\"#1f77b4\",3,4,1,1"), "3>4 1 10;");
}

TEST_F(EarlierEdgesTest, AnEmptyCellBesideATabMakesNoComment) {
  const std::string titles = "source\ttarget\tweight\tdelay", row = "1\t2\t5\t1", first = "1>2 5 10;";
  expect_newly_refused(titles + "\tnote\n" + row + "\tx\n#NV\t4\t5\t1\t\n", "begins with '#NV'", first);
  expect_newly_refused(titles + "\n" + row + "\n#NV\t4\t\t\n", "begins with '#NV'", first);
  expect_newly_refused(titles + "\n" + row + "\n\t#NV\t5\t1\n", "the source is missing", first);
  const std::string coloured = "note\tcolour\t" + titles + "\nx\t#f00\t" + row + "\n\t#f00\t3\t4\t5\t1\n";
  EXPECT_EQ(read(coloured), first + "3>4 5 10;");
  EXPECT_EQ(read(coloured, Release::v0_5), first);
  for (const std::string comment : {"\t# indented", "\t# padded\t\t", "# padded\t\t\t", "\t#3\t4\t5\t1",
                                    "\t# 3\t4\t5\t1\t", "#3\t4\t5\t1\t"})
    EXPECT_EQ(read(fmt::format("{}\n{}\n{}\n", titles, comment, row)), first) << comment;
}

TEST_F(EarlierEdgesTest, ASpaceAfterTheMarkMakesACommentAlsoBehindATab) {
  EXPECT_EQ(read("note\tkind\tsource\ttarget\tweight\tdelay\n\ta\t1\t2\t5\t1\n\t# a\t3\t4\t5\t1\n"),
            "1>2 5 10;");
  EXPECT_EQ(read("source\ttarget\tweight\tdelay\n1\t2\t5\t1\n\t# rows\tfrom\t2024\n"), "1>2 5 10;");
}

TEST_F(EarlierEdgesTest, AnEmptyTitleBeforeOneWithAMarkIsAColumn) {
  for (const std::string title : {"#syn", "% of all"}) {
    const std::string table = "\t" + title + "\tsource\ttarget\tweight\tdelay\tnote\n0\t5\t1\t2\t7\t1\t\n";
    const std::string turned = "\t" + title + "\ttarget\tsource\tweight\tdelay\tnote\n0\t5\t1\t2\t7\t1\t\n";
    EXPECT_EQ(read(table + "0\t6\t3\t4\t7\t1\t\n"), "1>2 7 10;3>4 7 10;");
    EXPECT_EQ(read(table + turned), "1>2 7 10;2>1 7 10;");
    EXPECT_EQ(read(table + "0\t6\t3\t4\t7\t1\t\n", Release::v0_5), "5>1 2 70;6>3 4 70;");
  }
  EXPECT_EQ(read("\t# source\ttarget\tweight\tdelay\n1\t2\t5\t1\n"), "1>2 5 10;");
}

TEST_F(EarlierEdgesTest, ACellOfMarksAloneBeforeATabMakesNoComment) {
  const std::string titles = "source\ttarget\tweight\tdelay\n";
  expect_newly_refused(titles + "1\t2\t5\t1\n###\t4\t5\t1\n", "begins with '###'", "1>2 5 10;");
  EXPECT_EQ(read("note\tunit\t" + titles + "\t%\t3\t4\t5\t1\n"), "3>4 5 10;");
  EXPECT_EQ(read(titles + "#\t3\t4\t5\t1\n#\ta\tb\tc\n1\t2\t5\t1\n"), "1>2 5 10;");
}

TEST_F(EarlierEdgesTest, ANoteOfTwoLinesHidesNoRowThatBeginsLikeAComment) {
  expect_newly_refused("label,source,target,weight,delay,note\na,1,2,5,1,b\n#1f77b4,3,4,5,1,\"see\n#12\"\n",
                       "needs quotes", "1>2 5 10;");
}

TEST_F(EarlierEdgesTest, DittoMarksJoinNoRowsBetweenSpaces) {
  expect_newly_refused("source target weight delay note\n1 2 0.5 1 \"\n5 6 0.5 1 \"\n", "e.csv:2: a quote",
                       "1>2 0.5 10;");
}

TEST_F(EarlierEdgesTest, StrayQuotesJoinNoRows) {
  expect_newly_refused("source,target,weight,delay,note\n1,2,5,1,\"\n3,4,5,1,\"\n", "e.csv:2: a quote",
                       "1>2 5 10;");
  expect_newly_refused("note," + header + "\"a,1,2,5,1\n\"b,3,4,5,1\n", "e.csv:2: a quote", "3>4 5 10;");
  EXPECT_EQ(read("source,target,weight,delay,note\n1,2,5,1,\"see\na, b, 3, 4, 5\n1,2,3\"\n"), "1>2 5 10;");
  EXPECT_EQ(read("note," + header + "\"two\nlines\",3,4,5,1\n"), "3>4 5 10;");
}

TEST_F(EarlierEdgesTest, TitlesThatMayMakeUpForRowNamesAreRefused) {
  expect_newly_refused("source target weight delay path length\n1 3 4 5 2 7\n2 3 6 5 2 7",
                       "e.csv:1: 'path length' may be two titles", "1>3 4 50;2>3 6 50;");
  expect_newly_refused("source target synaptic weight delay\n2 3 4 5 2\n1 3 6 5 2",
                       "'synaptic weight' may be two titles", "2>3 5 20;1>3 5 20;");
  expect_newly_refused("source target weight delay\n1 2 1 1\nsource id target weight delay\n1 3 4 5 2",
                       "e.csv:3: 'id target' may be", "1>2 1 10;1>4 5 20;");
}

TEST_F(EarlierEdgesTest, AnEmptyColumnHidesNoRowNames) {
  const std::string quoted = R"("source","target","weight","delay","note")"
                             "\n",
                    shifted = "1>3 4 50;";
  for (const std::string empty : {"", R"("")"}) {
    const std::string first = fmt::format("{}\"1\",3,4,5,2,{}\n", quoted, empty);
    EXPECT_EQ(read(first + R"("2",7,8,6,1.5,"a")"), "3>4 5 20;7>8 6 15;");
    EXPECT_EQ(read(first, Release::v0_5), shifted);
  }
  expect_newly_refused("source,target,weight,delay,note\n1,3,4,5,2,", "'note' may have values, or be empty",
                       shifted);
  expect_newly_refused(R"("source" "target" "note" "weight" "delay")"
                       "\n"
                       R"("1" 3 4  5 2)",
                       "'note' may have", "1>3 5 20;");
  EXPECT_EQ(read("source,target,weight,delay,note\n1,3,4,5,2,\n1,4,4,5,2,"), shifted + "1>4 4 50;");
  EXPECT_EQ(read("source,target,weight,delay,note\n1,3,4,5,2,\n2,4,4,5,2"), shifted + "2>4 4 50;");
  EXPECT_EQ(read("label,source,target,weight,delay,note\n\"a,b\",1,3,4,5,c,"), shifted);
  EXPECT_EQ(read(header + "\"1\",3,4,5,"), shifted);
}

TEST_F(EarlierEdgesTest, RowNamesOfRMayComeBeforeATextAndInJoinedFiles) {
  const std::string file = R"("kind" "source" "target" "weight" "delay")"
                           "\n"
                           R"("1" "a" 3 4 5 2)"
                           "\n";
  EXPECT_EQ(read(file + file), "3>4 5 20;3>4 5 20;");
  EXPECT_THAT(read("kind," + header +
                   R"("a",3,4,5,2)"
                   "\n"
                   R"("1","a",3,4,5,2)"),
              HasSubstr("this row has 6"));
  EXPECT_THAT(read("kind," + header + R"("a","3","4","5","2","1")"), HasSubstr("this row has 6"));
}

TEST_F(EarlierEdgesTest, APaddedHeaderHidesNoRowNames) {
  expect_newly_refused("source,target,weight,delay,\n1,3,4,5,2", "the empty title may have values",
                       "1>3 4 50;");
  expect_newly_refused("source;target;weight;delay;note;;\n1;3;4;5;2;a;", "the empty title", "1>3 4 50;");
  EXPECT_EQ(read("source,target,weight,delay,note,\n1,3,4,5,2,"), "1>3 4 50;");
  EXPECT_EQ(read("source,target,weight,delay,\n1,3,4,5,remark"), "1>3 4 50;");
}

TEST_F(EarlierEdgesTest, AFirstColumnThatRepeatsOrHasFractionsHoldsNoRowNames) {
  EXPECT_EQ(read("delay distance source target weight\n1.5 20 1 2 3"), "1>2 3 15;");
  EXPECT_EQ(read("kind source target weight delay distance\nexc 1 2 3 1 9\nexc 2 3 3 1 9"),
            "1>2 3 10;2>3 3 10;");
  EXPECT_EQ(read(header + "# source target weights delays\n1,2,3,1"), "1>2 3 10;");
}

TEST_F(EarlierEdgesTest, TheNameOfARowThatRCopiedIsAName) {
  expect_newly_refused("layer source target weight delay path length\n1.1 2 3 4 5 2 7", "may be two titles",
                       "2>3 4 50;");
}

TEST_F(EarlierEdgesTest, ACommentedHeaderWithAnotherSeparatorKeepsItsUnitsAndOrder) {
  for (const std::string comment : {"# source\ttarget\tweight\tdelay s", "# target source weights delays"})
    expect_newly_refused(fmt::format("{}{}\n1,2,3,1", header, comment), "this header gives", "1>2 3 10;");
}

TEST_F(EarlierEdgesTest, FurtherTitlesAreColumnsIfTheRowsOrQuotesShowIt) {
  const std::string titles = "source target weight delay a b\n";
  EXPECT_EQ(read(titles + "1 3 4 5 2 7\n1 4 4 5 2 7"), "1>3 4 50;1>4 4 50;");
  EXPECT_EQ(read(titles + "1 3 4 5 2 7\n2 4 4.5 5 2 7"), "1>3 4 50;2>4 4.5 50;");
  EXPECT_EQ(read(titles + "1 3 18 5 2 7\n" + titles + "1 3 4 5 2 7"), "1>3 18 50;1>3 4 50;");
  EXPECT_EQ(read(titles + "1 3 4 5 a 7"), "1>3 4 50;");
  EXPECT_EQ(read(titles + "1 3 4 5 0 7"), "1>3 4 50;");
  EXPECT_EQ(read(titles + "\"1\" 1 3 4 5 2 7"), "1>3 4 50;");
  EXPECT_EQ(read("source target weight delay \"a\" \"b\"\n1 3 4 5 2 7"), "1>3 4 50;");
  EXPECT_EQ(read("source\ttarget\tweight\tdelay\ta\tb\n1\t3\t4\t5\t2\t7"), "1>3 4 50;");
}

TEST_F(EarlierEdgesTest, ACommentedHeaderCountsWithAnySeparatorOrPadding) {
  const std::string first = header + "1,2,1,1\n", rows = "1>2 1 10;3>4 1 10;";
  expect_newly_refused(first + "# target,source,weight,delay,\n3,4,1,1,", "another order", rows);
  expect_newly_refused(first + "# source target weight(nA) delay\n3,4,1,1", "unit that cannot be read", rows);
  expect_newly_refused(first + "# source target weight(mV) delay\n3,4,1,1", "is in pA", rows);
  EXPECT_EQ(read(first + "# source;target;weight;delay;;\n3,4,1,1"), rows);
  EXPECT_EQ(read("source,target,weight,delay,\n1,2,1,1,\n# " + header + "3,4,1,1,"), rows);
}

TEST_F(EarlierEdgesTest, AUnitInOneSignOrWideLettersIsRefused) {
  for (const std::string unit : {"\u3381", "\uff4e\uff21"}) {
    expect_newly_refused(fmt::format("source,target,weight ({}),delay\n1,2,1,1", unit), "plain letters",
                         "1>2 1 10;");
  }
  EXPECT_EQ(read("source,target,weight\u3000\uff08pA\uff09,delay\n1,2,1,1"), "1>2 1 10;");
}

TEST_F(EarlierEdgesTest, CommentsAndRowsThatWereCommentedOutAreSkipped) {
  for (const std::string comment :
       {"#3,4,1,1", "##3,4,1,1", "%3.0,4,1,1", "#\"3\",4,1,1", "# NV,4,1,1", "#", "####", "#inhibitory,,,",
        "#one, two, and, 3", "# weight and delay by source and target"})
    EXPECT_EQ(read(fmt::format("{0}{1}\n1,2,1,1\n{1}\n", header, comment)), "1>2 1 10;") << comment;
  EXPECT_EQ(read("," + header + "# 0,3,4,1,1\n1,1,2,1,1"), "1>2 1 10;");
}

TEST_F(EarlierEdgesTest, TheWordsOfATitleAreNoColumns) {
  for (const std::string weight : {"weight (pA)", "weight [pA]", "weight pA"}) {
    const std::string titles = "source target " + weight + " delay\n";
    EXPECT_EQ(read(titles + "3 4 5 1"), "3>4 5 10;");
    EXPECT_EQ(read(titles + "\"1\" 3 4 5 1"), "3>4 5 10;");
    expect_refused(titles + "1 3 4 5 1", "give those a title", "1>3 4 10;");
  }
  EXPECT_EQ(read("source target weight / pA delay ( ms )\n3 4 5 1"), "3>4 5 10;");
  expect_refused("source\ttarget\tweight (nS)\tdelay\n1\t3\t4\t5\t1", "give those a title", "1>3 4 10;");
  expect_refused("source\ttarget\tsynaptic weight\tdelay\n1\t3\t4\t5\t1", "has no column weight",
                 "1>3 5 10;");
  expect_refused("source target weight delay (s)\n1 3 4 5 1", "has no column delay", "1>3 4 50;");
  expect_refused("source target weight delay synapse model\n1 3 4 5 1 tired", "a title", "1>3 4 50;");
  EXPECT_EQ(read("source \ttarget weight\tdelay s\n3 4\t5 1 7\n3 5\t5 1 7"), "3>4 5 10;3>5 5 10;");
  expect_newly_refused("source \ttarget weight\tdelay s\n3 4\t5 1 7", "'delay s' may be two titles",
                       "3>4 5 10;");
}

TEST_F(EarlierEdgesTest, ACommentedHeaderInAnotherOrderIsRefused) {
  const std::string swapped = "# target,source,weight,delay\n4,3,1,1\n";
  expect_refused(header + "1,2,1,1\n" + swapped, "3: this names the columns", "1>2 1 10;4>3 1 10;");
  expect_refused(header + swapped, "2: this names the columns", "4>3 1 10;");
  expect_refused("# " + header + swapped, "2: this names the columns", "4>3 1 10;");
  expect_refused(header + "1,2,1,1\n# target source weight delay\n4,3,1,1", "3: this names",
                 "1>2 1 10;4>3 1 10;");
  EXPECT_EQ(read("# target source weight delay\n# weight delay source target\n" + header + "3,4,1,1"),
            "3>4 1 10;");
  EXPECT_EQ(read(header + "1,2,1,1\n# " + header + "3,4,1,1"), "1>2 1 10;3>4 1 10;");
}

TEST_F(EarlierEdgesTest, AnUnknownUnitIsRefusedInARepeatedHeaderAndInAnyScript) {
  const std::string first = "# " + header + "1,2,1,1\n";
  expect_refused(first + "# target,source,weight (nA),delay\n4,3,1,1", "3: this header gives the weight",
                 "1>2 1 10;4>3 1 10;");
  expect_refused(first + "# source,target,weight,delay (s)\n3,4,1,1", "3: this header gives the delay",
                 "1>2 1 10;3>4 1 10;");
  expect_refused("source,target,weight (\u043d\u0410),delay\n1,2,1,1", "has no column weight", "1>2 1 10;");
  expect_refused("source,target,weight,delay (\u79d2)\n1,2,1,1", "has no column delay", "1>2 1 10;");
  EXPECT_EQ(read("source (\u6e90),target,weight\u00a0,delay\uff08ms\uff09\n1,2,1,1"), "1>2 1 10;");
}

TEST_F(EarlierEdgesTest, AFurtherColumnMustAgreeHoweverItsTitleIsSpelt) {
  const auto with = [](std::string_view title, std::string_view field) {
    return fmt::format("source,target,weight,delay,{}\n1,2,1,1,{}", title, field);
  };
  const std::string row = "1>2 1 10;";
  for (const char* title : {"tau_rec (ms)", "tau_rec_ms", "TAU_REC", "Tau rec [ms]", "tauRec"}) {
    expect_refused(with(title, "100"), "has tau_rec = 800", row);
    EXPECT_EQ(read(with(title, "800")), row);
  }
  expect_refused(with("tau_rec (s)", "800"), "tau_rec must be given in ms", row);
  expect_refused(with("tau_rec", "inf"), "has tau_rec = 800", row);
  expect_refused(with("X", "0.5"), "has x = 1", row);
  expect_refused(with("WMAX (pA)", "100"), "has no such parameter", row);
  expect_refused(with("synapse_type", "\u03b2"), "synapse_type is 'tired'", row);
  for (const auto& [title, field] : {std::pair("U", "0.25"),
                                     {"u", "0.5"},
                                     {"x (mm)", "3"},
                                     {"\u0394x", "3"},
                                     {"tau_recorded", "3"},
                                     {"TAU_REC", "\u2014"},
                                     {"TAU_REC", "NaN"}})
    EXPECT_EQ(read(with(title, field)), row) << title;
}

TEST_F(EarlierEdgesTest, TheUnitOfTheWeightsMustBeTheirTargets) {
  const auto onto = [](int target, std::string_view title) {
    return fmt::format("source,target,{},delay\n1,11,1,1\n1,{},2,1", title, target);
  };
  EXPECT_EQ(read(onto(16, "weight (nS)")), "1>11 1 10;1>16 2 10;");
  EXPECT_EQ(read(onto(17, "weight_mV")), "1>11 1 10;1>17 2 10;");
  EXPECT_THAT(read(onto(2, "weight_nS")),
              HasSubstr("3: the header says 'weight_nS', but a weight onto neuron 2"));
  expect_refused(onto(16, "weight_pA"), "is in nS", "1>11 1 10;1>16 2 10;");
  expect_refused(onto(2, "weight (mV)"), "is in pA", "1>11 1 10;1>2 2 10;");
  expect_refused(header + "1,2,1,1\n# source,target,weight_mV,delay\n1,3,1,1", "is in pA",
                 "1>2 1 10;1>3 1 10;");
  expect_refused("weight_nS," + header + "7,1,2,1,1", "more than one column weight", "1>2 1 10;");
}

}  // namespace
}  // namespace spikemux::sim
