// An edge file has one reading, or none.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>
#include <random>

#include "model/loading.hpp"
#include "simulator/model/edges/cells.hpp"
#include "simulator/model/edges/edge_file.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;

const std::string header = "source,target,weight,delay\n";
const std::string tabs = "source\ttarget\tweight\tdelay";
const std::string semicolons = "source;target;weight;delay\n";

class EdgeGrammar : public testing::Test {
 protected:
  using Cases = std::initializer_list<std::pair<std::string, std::string>>;

  /// The rows, or why they are refused. Neurons 1 to 10 take currents, 11 to 15 are parrots, 16 takes
  /// conductances and 17 jumps.
  std::string read(const std::string& content, const std::string& type = "tired",
                   const std::string& ignored = "'kind', 'f', 'g', 'path', 'length', 'synaptic'") {
    write_file(folder_.path() / "e.csv", content);
    std::string rows;
    const std::string refusal = refusal_of([&] {
      const Model model =
          parse_model(two_populations +
                          "[[population]]\nname = 'C'\nsize = 1\nmodel = 'iaf_cond_exp'\n"
                          "[[population]]\nname = 'D'\nsize = 1\nmodel = 'iaf_psc_delta'\n"
                          "[[synapse_type]]\nname = 'tired'\nmodel = 'tsodyks2_synapse'\nparams = { U = "
                          "0.25, tau_fac = inf }\n"
                          "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'\nsynapse_type = '" +
                          type + "'\nignore_columns = [" + ignored + "]",
                      folder_.path() / "m.toml");
      read_edges(model, model.projections[0], [&](std::span<const Edge> edges) {
        for (const Edge& edge : edges)
          rows += fmt::format("{}>{} {} {};", edge.source + 1, edge.target + 1, edge.weight, edge.delay);
      });
    });
    return refusal == "accepted" ? rows : refusal;
  }

  void expect_refused(Cases cases) {
    for (const auto& [content, cause] : cases)
      EXPECT_THAT(read(content), HasSubstr("e.csv:" + cause)) << content;
  }

 private:
  test::Scratch folder_;
};

TEST_F(EdgeGrammar, TakesWhatPeopleAndProgramsSave) {
  for (const char* saved : {
           "\ufeffsource,target,weight,delay\r\n1,12,-2.5,1.45\r\n\r\n3,4,1000,0.3",
           "source,target,weight,delay\r1,12,-2.5,1.45\r3,4,1000,0.3\r",
           " Delay (ms) , WEIGHT , Target , Source \n 1.45 , -2.5 , 12 , 1 \n,,,\n0.3,+1e3,4,3,,\n",
           "Edges of 17 neurons in 4 populations at 0.1 ms;;;\n\nsource;target;weight;delay\n"
           "1;12;\u22122,5;1,45\n\"\";\"\";\"\";\"\"\n3;4;1000,000;0,3\n",
           "source|target|weight_pA|delay_ms||\n1|12|-2.5|1.45||\n3|4|1000|.3\n",
           "source,target,weight,delay\n1,12,\"-2,5\",\"1,45\"\n\"3\",\"4\",\"1000\",\"0,3\"\n",
           "source target weight / pA delay ( ms ) synapse model\n1 12\t-2.5 1.45 tired\n3 4 1000 0.3 tired",
           "source,target,weight,delay\n1,12,-2.5,1.45\n\ufefftarget;source;weight;delay\n4;3;1000;0.3\n",
           // pandas
           ",source,note,target,weight,delay\n0,1,\"a, \"\"b\"\"\",12,-2.5,1.45\n1,3,5\",4,1000.0,0.3\n",
           ",delay,receptor,source,synapse_model,target,weight,x,U,port\n0,1.45,0,1,tired,12,-2.5,1.0,,0\n"
           "1,0.3,0.0,3,\"tsodyks2_synapse_hpc\",4,1000,1,NaN,1\n",
           // R
           "\"\",\"source\",\"target\",\"weight\",\"delay\"\n\"1\",1,12,-2.5,1.45\n\"2\",3,4,1e+03,0.3\n",
           "\"\";\"source\";\"target\";\"weight\";\"delay\"\n\"1\";1;12;-2,5;1,45\n\"2\";3;4;1000;3,0e-01\n",
           "\"kind\" \"source\" \"target\" \"weight..pA.\" \"delay\"\n\"1\" \"a b\" 1 12 -2.5 1.45\n"
           "\"kind\" \"source\" \"target\" \"weight..pA.\" \"delay\"\n\"1\" \"#c\" 3 4 1000 0.3\n",
           "\"source\",\"target\",\"weight\",\"delay\",\"note\"\n\"1\",1,12,-2.5,1.45,\"\"\n\"2\",3,4,1000,0."
           "3,\n",
           // NumPy and MATLAB
           "# source target weight delay\n1.0e+00 1.2e+01 -2.5e+00 1.45e+00\n  3.0   4.0  1.0e+03 3.0e-01\n",
           "# source,target,weight,delay\n1.0e+00 1.2e+01 -2.5e+00 1.45e+00\n3.0 4.0 1.0e+03 3.0e-01\n",
           "# source target weight delay distance\n1,12,-2.5,1.45,7\n3,4,1000,0.3,7\n",
           "% source target weight delay\n  1.0e+00 12 -2.5 1.45\n% seed = 42\n 3 4 1000 0.3\n",
           // Sentences that name the columns
           "From source to target with weight and delay\n# "
           "source,target,weight,delay\n1,12,-2.5,1.45\n3,4,1e3,.3",
           "# source to target, weight, delay (in "
           "ms)\nsource,target,weight,delay\n1,12,-2.5,1.45\n3,4,1e3,.3",
           "# weight and delay by source and target\n# source,target,weight,delay\n1,12,-2.5,1.45\n"
           "# source target weight(pA) delay(ms)\n3,4,1e3,.3",
       }) {
    EXPECT_EQ(read(saved), "1>12 -2.5 15;3>4 1000 3;") << saved;
  }
}

TEST_F(EdgeGrammar, NeedsAHeaderThatItCanRead) {
  expect_refused(
      {{"", "1: there is no header"},
       {"1,2,3,4\n", "1: there is no header"},
       {"title\nsource,target,wieght,delay\n1,2,3,4", "2: the header has no column weight"},
       {"source\ttarget\tsynaptic weight\tdelay\n1\t3\t4\t5\t1", "1: the header has no column weight"},
       {"source,target,weight,delay,Weight_pA\n", "1: the header has more than one column weight"},
       {std::string("\xff\xfes\0o\0", 6), "1: this is not text in UTF-8"},
       {"source target weight delay s\n1 3 4 5 1", "1: the title 'delay s' cannot be read"},
       {"# source,target,weight,delay (s)\n", "1: the title 'delay (s)' cannot be read"},
       {header + "1,2,1,1\n# source target weight nA delay\n3,4,1,1", "3: the title 'weight nA'"},
       {header + "1,2,1,1\nsource,target,weight,delay_s\n3,4,1,1", "3: the title 'delay_s'"}});
  for (const char* unit : {"nA", "\u00b5V", "\u043d\u0410", "\u3381", "\uff4e\uff21"})
    expect_refused({{fmt::format("source,target,weight ({}),delay\n1,2,1,1", unit), "1: the title"}});
}

TEST_F(EdgeGrammar, SkipsNoRowAboveTheHeader) {
  const std::string with_text = "source,target,weight,delay,synapse_model\n";
  expect_refused({{"1,2,3,4\n" + header + "1,2,3,4", "1: this may be a row, but the header is in line 2"},
                  {"title\n1,2,3,4,tired\n" + with_text, "2: this may be a row"},
                  {"1;2;3,5;4;tired\n" + with_text + "1,2,3,4,tired", "1: this may be a row"},
                  {"a b c d e 1 2 3 4\na b c d e source target weight delay", "1: this may be a row"},
                  {"#1f77b4,1,2,3,4\ncolour," + header, "1: this line may be a comment or a row"}});
}

TEST_F(EdgeGrammar, SkipsNoRowThatBeginsLikeAComment) {
  const std::string cause = "3: this line may be a comment or a row";
  for (const char* cell : {"#N/A", "#NV", "#WERT!", "#SPILL!", "#\u041d/\u0414", "####", "# NV"}) {
    for (const char* rest : {";3;87,5;1,5", ";#NV;#NV;#NV", ";3;;;;"})
      expect_refused({{fmt::format("{}1;2;0,5;1\n{}{}\n", semicolons, cell, rest), cause}});
  }
  for (const char* label : {"#1f77b4", "#000000", "#1", "%a", "# 0", "#1, left", "%a,b,c"})
    expect_refused({{fmt::format("label,{}red,1,2,1,1\n{},3,4,1,1", header, label), cause}});
  expect_refused({{"# source target weight delay\n\n#NV 3 1 1\n1 2 1 1", cause},
                  {tabs + "\n1\t2\t5\t1\n\t#NV\t5\t1\n", cause},
                  {"note\tcolour\t" + tabs + "\n\n\t#f00\t3\t4\t5\t1\n", cause},
                  {"label,source,target,weight,delay,note\n\n#1f77b4,3,4,5,1,\"see\n#12\"\n", cause}});
  EXPECT_EQ(read("label," + header + "\"#1f77b4\",3,4,1,1"), "3>4 1 10;");
}

TEST_F(EdgeGrammar, SkipsNoRowThatLacksOnlyAFurtherCell) {
  expect_refused(
      {{"source,target,weight,delay,note\n1,2,5,1,a\n#N/A,3,5,1\n", "3: this line may be a comment or a row"},
       {"label source target weight delay note\nx 1 2 5 1 a\n#a b 3 4 5 1 \n",
        "3: this line may be a comment or a row"}});
}

TEST_F(EdgeGrammar, SkipsNoRowThatHasOnlyAnError) {
  for (const char* error : {"#N/A", "#NV", "#DIV/0!"})
    expect_refused(
        {{fmt::format("{}1,2,5,1\n{},,,\n", header, error), "3: this line may be a comment or a row"}});
}

TEST_F(EdgeGrammar, SkipsNoRowThatIsJoinedToAHeader) {
  const std::string marked = "# source target weight delay\n";
  for (const char* row : {"3 4 5 1", "3 4 5 1 "})
    expect_refused({{fmt::format("{0}1 2 5 1\n{1}{0}{0}5 6 5 1\n", marked, row), "3: this may be a row"}});
}

TEST_F(EdgeGrammar, RefusesACommentThatListsTheColumnsInAnotherOrder) {
  const std::string first = "# source target weight delay\n1 2 1 1\n";
  for (const char* list : {"columns: target source weight delay", "Order=Target,Source,Weight (pA),Delay"})
    expect_refused({{fmt::format("{}# {}\n3 4 1 1\n", first, list), "3: this comment lists the columns"}});
  for (const char* comment :
       {"columns: source target weight delay", "the delay and weight, by target and source"})
    EXPECT_EQ(read(fmt::format("{}# {}\n3 4 1 1\n", first, comment)), "1>2 1 10;3>4 1 10;");
}

TEST_F(EdgeGrammar, SkipsCommentsAndRowsThatWereCommentedOut) {
  for (const char* comment : {"#3,4,1,1", "## 3,4,1,1", "%3.0,4,1,1", "#\"3\",4,1,1", "#", "####",
                              "\t# indented", "#inhibitory,,,", "#one, two, and, 3", "# a \"quote"})
    EXPECT_EQ(read(fmt::format("{1}\n{0}1,2,1,1\n{1}\n", header, comment)), "1>2 1 10;") << comment;
  for (const char* comment : {"#3,4,1,1", "## 3,4,1,1", "%3.0,4,1,1", "#\"3\",4,1,1", "#", "####"})
    EXPECT_EQ(read(fmt::format("{}{}\n1,2,1,1\n", header, comment)), "1>2 1 10;") << comment;
}

TEST_F(EdgeGrammar, RefusesACommentThatMayBeAnotherHeader) {
  const std::string cause = ": this may be a comment, or a header that differs from the one in line 1";
  const std::string swapped = "# target,source,weight,delay\n4,3,1,1\n";
  expect_refused(
      {{header + "1,2,1,1\n" + swapped, "3" + cause},
       {header + swapped, "2" + cause},
       {"# " + header + swapped, "2" + cause},
       {header + "1,2,1,1\n# target source weight delay\n4,3,1,1", "3" + cause},
       {"\t#\t" + tabs + "\tnote\n0\t5\t1\t2\t87\t1.5\t\n0\t7\t7\t8\t89\t1.5\t\n", "1: the tab before"}});
}

TEST_F(EdgeGrammar, LetsNoQuoteJoinRows) {
  const std::string noted = "source,target,weight,delay,note\n", cause = "2: a quote is not closed";
  expect_refused({{noted + "1,2,5,1,\"\n3,4,5,1,\"\n", cause},
                  {noted + "1,2,5,1,\"\n3,4,5,1,\"a,b,c\"\n", cause},
                  {noted + "1,2,5,1,\"two\nlines\"\n", cause},
                  {"source target weight delay note\n1 2 0.5 1 \"\n5 6 0.5 1 \"\n", cause},
                  {header + "\",\",\",\"\n", "2: the header in line 1 has 4 titles"}});
}

TEST_F(EdgeGrammar, ShiftsNoColumnBesideRowNames) {
  const std::string width = "2: the header in line 1 has";
  expect_refused(
      {{"source target weight (pA) delay\n1 3 4 5 1", width},
       {header + "1,2,1", width},
       {header + "1,2,1,5,1", width},
       {"source,target,weight,delay,note\n1,3,4,5,2,", "1: 'note' may be a column"},
       {"\"source\",\"target\",\"weight\",\"delay\",\"note\"\n\"1\",3,4,5,2,",
        "2: this row may begin with a name"},
       {"source,target,weight,delay,\n1,3,4,5,2", width},
       {"\"source\",\"target\",\"weight\",\"delay\"\n\"1\",\"3\",\"4\",\"5\",\"2\"", width},
       {"source target weight delay path length\n1 3 4 5 2 7\n1 3 6 5 2 7", "1: 'path' may be a column"},
       {"# source target weight delay path length\n1 3 4 5 2 7", "1: 'path' may be a column"},
       {"source target synaptic weight delay\n2 3 4  5 2", "1: 'synaptic' may be a column"},
       {"\"source\" \"target\" \"note\" \"weight\" \"delay\"\n\"1\" 3 4  5 2", "1: 'note' may be a column"}});
  const std::string titles = "source target weight delay f g\n";
  EXPECT_EQ(read(titles + "1 3 4 5 2 7\n" + titles + "2 4 4.5 5 2 7"), "1>3 4 50;2>4 4.5 50;");
  for (const std::string& settled :
       {titles + "1 3 4 5 text 7", std::string("source,target,weight,delay,note\n1,3,4,5,text,"),
        std::string("# source target weight delay f\n1 3 4 5 2"),
        std::string("source target weight delay \"f\" \"g\"\n1 3 4 5 2 7")})
    EXPECT_EQ(read(settled), "1>3 4 50;") << settled;
}

TEST_F(EdgeGrammar, SingleBlanksHideNoEmptyCell) {
  EXPECT_EQ(read("source target edge_type_id weight delay\n1 2 12 2.5 1.5"), "1>2 2.5 15;");
  EXPECT_EQ(read("source kind target weight delay\n1 12 2 2.5 1.5"), "1>2 2.5 15;");
  expect_refused({{"source target kind weight delay\n1 2 12 \t2.5 1.5", "1: 'kind' may be a column"},
                  {"source target kind weight delay note\n1 2 12 2 1 7", "1: 'kind' may be a column"}});
}

TEST(Cells, HoldTheNearestDoubleOfAnySpelling) {
  std::mt19937 random(1);
  std::vector<Cell> cells;
  for (int nth = 0; nth < 100'000; ++nth) {
    std::string text = random() % 2 == 0 ? "-" : "";
    for (auto digits = 1 + random() % 12; digits > 0; --digits)
      text += static_cast<char>('0' + random() % 10);
    if (const auto decimals = random() % 20; decimals > 0)
      text += '.' + std::to_string(random() * random()).substr(0, decimals);
    if (random() % 4 == 0) text += fmt::format("e-{}", random() % 30);
    const double expected = std::stod(text);
    if (random() % 2 == 0) std::ranges::replace(text, '.', ',');
    text += ";12345678";
    ASSERT_TRUE(split_cells(text, ';', cells) && cells.size() == 2) << text;
    const Cell& cell = cells.front();
    ASSERT_EQ((cell.is_known_number ? cell.known_number : number_in_cell(cell.text).value()).value, expected)
        << text;
  }
}

TEST_F(EdgeGrammar, RefusesCommasThatMayGroupThousands) {
  expect_refused({{semicolons + "1;2;1,234;1", "2: '1,234' is ambiguous"},
                  {semicolons + "1;2;-1,234;1", "2: '-1,234' is ambiguous"},
                  {semicolons + "1;2;1,5;1\n1;2;1.234;1", "2: '1,5' is ambiguous"},
                  {semicolons + "1;2;1.234,5;1", "2: the weight '1.234,5' is not a plain number"}});
  EXPECT_EQ(read(semicolons + "1;2;1,250;1\n1;2;1;0,5"), "1>2 1.25 10;1>2 1 5;");
}

TEST_F(EdgeGrammar, RefusesPointsThatMayGroupThousands) {
  expect_refused({{semicolons + "1;2;800;1\n1;2;-1.234;1", "3: '-1.234' is ambiguous"},
                  {semicolons + "1;2.000;5;1", "2: '2.000' is ambiguous"},
                  {tabs + "\n1\t2\t1.234\t1", "2: '1.234' is ambiguous"},
                  {header + "1,2,1.500,1\n1,2,800,1", "2: '1.500' is ambiguous"}});
  for (const std::string& clear :
       {semicolons + "1;2;1.5000;1", semicolons + "1;2;1.500;1.000", header + "1,2,1.500,1"})
    EXPECT_EQ(read(clear), "1>2 1.5 10;") << clear;
  EXPECT_EQ(read(header + "1,2,1.125,1\n1,2,800,1"), "1>2 1.125 10;1>2 800 10;");
}

std::string with_column(std::string_view title, std::string_view cell) {
  return fmt::format("source,target,weight,delay,{}\n1,2,1,1,{}", title, cell);
}

TEST_F(EdgeGrammar, IgnoresNoParameterOfAnySynapseModel) {
  std::vector<std::string_view> titles = {"Wmax",    "U.1",           "mu_plus",
                                          "tau_psc", "receptor_type", "synapse_model"};
  for (const SynapseModel& model : synapse_models())
    for_each_parameter(model, [&](std::string_view name, auto...) { titles.push_back(name); });
  for (const std::string_view title : titles) {
    for (const char* type : {"static_synapse", "tired"}) {
      EXPECT_THAT(read(with_column(title, "7"), type),
                  HasSubstr(fmt::format("2: the column '{}' says '7'", title)));
      EXPECT_EQ(read(with_column(title, ""), type), "1>2 1 10;");
    }
  }
}

TEST_F(EdgeGrammar, AnUnknownColumnIsRefusedUnlessItIsEmptyOrIgnoredByName) {
  for (const std::string title : {"params.U",
                                  "synapse.U",
                                  "U_x",
                                  "U.x",
                                  "U...5",
                                  "syn_U",
                                  "synU",
                                  "U_pre",
                                  "n",
                                  "a",
                                  "P",
                                  "drift_factor",
                                  "a_causal",
                                  "lookuptable_1",
                                  "n_synapses",
                                  "p value",
                                  "nSyn",
                                  "tau (ms)",
                                  "receptor_id",
                                  "syn_type",
                                  "synapse_model_x",
                                  "syn_weight",
                                  "source_x",
                                  "\u0394x",
                                  "x (mm)",
                                  "sign",
                                  "+/-",
                                  "#",
                                  "%",
                                  "enabled",
                                  "dynamics_params",
                                  "weight (nA)",
                                  "delay (s)",
                                  "weight_function"}) {
    for (const char* type : {"static_synapse", "tired"}) {
      EXPECT_THAT(read(with_column(title, "7"), type, ""),
                  HasSubstr("2: the column '" + title + "' says '7'"));
      EXPECT_EQ(read(with_column(title, "NaN"), type, ""), "1>2 1 10;") << title;
      EXPECT_EQ(read(with_column(title, "7"), type, "'" + title + "'"), "1>2 1 10;") << title;
    }
  }
}

TEST_F(EdgeGrammar, PunctuationSaysSomething) {
  for (const std::string cell : {"+", "-", "\u2212", "\u2013", "*", "->", "Na+"})
    expect_refused({{with_column("sign", cell), "2: the column 'sign' says '" + cell + "'"}});
  for (const char* cell : {"", "NA", "n/a", "<NA>", "#N/A", "nan", "-nan", "None", "NULL"})
    EXPECT_EQ(read(with_column("sign", cell)), "1>2 1 10;") << cell;
  expect_refused({{"source,target,weight (%),delay\n1,2,1,1", "1: the title 'weight (%)' cannot be read"}});
}

TEST_F(EdgeGrammar, ARepeatedHeaderKeepsTheUnitsAboveIt) {
  const std::string marked = "# " + header, row = "1,2,1,1";
  expect_refused({{marked + "# -,-,nA,ms\n" + header + row, "1: the comment in line 2"},
                  {marked + "# -,-,nA,ms\n" + marked + row, "1: the comment in line 2"},
                  {header + "# -,-,nA,ms\n" + header + row, "1: the comment in line 2"},
                  {"# source,target,weight[nA],delay[ms]\n" + header + row, "1: the title 'weight[nA]'"},
                  {"# source target weight delay(s)\n," + header + "0," + row, "1: the title 'delay(s)'"},
                  {marked + "# -,-,nS,ms\n" + header + row, "4: the header says 'weight nS'"},
                  {"# source,target,weight_nS,delay\nsource,target,weight_pA,delay\n" + row,
                   "2: 'weight_pA' has another unit"}});
  for (const std::string& above :
       {marked + "# -,-,pA,ms\n", std::string("# sources,targets,weights,delays\n")})
    EXPECT_EQ(read(std::string(above).append(header).append(row)), "1>2 1 10;") << above;
}

TEST_F(EdgeGrammar, TheRefusalOfAColumnNamesAllThatMustBeIgnored) {
  EXPECT_THAT(read(with_column("old,U,sign,note,\"a \\b\"", "1,0.25,1,x,"), "tired", "'old'"),
              testing::EndsWith(R"(ignore_columns = ["old", "sign", "a \\b"])"));
}

TEST_F(EdgeGrammar, TakesColumnsThatOnlyNumberOrDescribeARow) {
  for (const char* title : {"Unnamed: 0", "ID", "Note", "distance", "target_thread", "edge_type_id"})
    EXPECT_EQ(read(with_column(title, "7"), "tired", ""), "1>2 1 10;") << title;
}

TEST_F(EdgeGrammar, ChecksSonatasColumns) {
  expect_refused({{with_column("model_template", "stdp_synapse"), "2: the column 'model_template'"},
                  {with_column("nsyns", "1\n1,2,1,1,6"), "3: the column 'nsyns' says '6'"}});
  EXPECT_EQ(read(with_column("model_template,nsyns", "tsodyks2_synapse,1")), "1>2 1 10;");
}

TEST_F(EdgeGrammar, ChecksARowOfUnitsInACommentBelowTheHeader) {
  expect_refused({{header + "# - - [nA] [s]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - [pS] [ms]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - (pA) (seconds)\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - [pS] [milliseconds]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - [pS] -\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - [-] [seconds]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - (float) (s)\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# -,-,pS,ms\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# id id pA seconds\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# -,-,[pS],float\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# -,-,[float32 pS],[float64 ms]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - [pA] [0.1 ms]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - [float32 pS] [float64 s]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# -,-,[float pA],[float 0.1 ms]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# int,int,pS,seconds\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# pre post [pA] [0.1 ms]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# [node id] [node id] [uS] [s]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# int short pS s\n1,2,1,1", "1: the comment in line 2"},
                  {header + "#      [nA]   [s]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# pre id post id [nA] [ms]\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - nA 0.1 ms\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - mS -\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - ms ms\n1,2,1,1", "1: the comment in line 2"},
                  {header + "# - - 1e-9 1e-3\n1,2,1,1", "1: the comment in line 2"},
                  {header + "#\n# weights are in \u043d\u0410\n1,2,1,1", "1: the comment in line 3"},
                  {header + "#,,,s\n1,2,1,1", "1: the comment in line 2"},
                  {"# source target weight delay\n# id id pA steps\n1 2 1 1", "1: the comment in line 2"},
                  {"source,target,weight_pA,delay\n#,,mV,\n1,2,1,1", "1: the comment in line 2"},
                  {tabs + "\n#\t\tnS\tms\n1\t2\t1\t1", "3: the header says 'weight nS'"}});
  for (const char* comment :
       {"# - - [pA] [ms]", "%,,pA,msec", "# - - (float64) (ms)", "#    [pA] [ms]", "# - - - -",
        "# id,id,weight,delay", "# short,short,single,half", "# int,int,np.float64,numpy.float64",
        "# int,int,float in pA,float64-ms", "# int,int,float (pA),float (ms)", "# int32,int32,f32,f32",
        "# int,int,double precision,double precision", "# - - [float pA] [float ms]",
        "# - - [float32 pA] (float64 ms)", "# -,-,[float32 pA],double", "# id id float float", "#"})
    EXPECT_EQ(read(header + comment + "\n1,2,1,1"), "1>2 1 10;") << comment;
}

TEST_F(EdgeGrammar, SkipsNoUnitInALineThatNamesTheColumns) {
  for (const char* line :
       {"source,target,weight (@),delay,note", "# source,target,weight (@),delay,note",
        "# columns: source,target,weight (@),delay", "# sources,targets,weights (@),delays",
        "Source, target, weight in @ and delay", "# columns: source target weight_@ delay"}) {
    const auto with = [&](const char* unit) {
      std::string text = line;
      return text.replace(text.find('@'), 1, unit) + "\n" + header + "1,2,1,1\n";
    };
    EXPECT_EQ(read(with("pA")), "1>2 1 10;") << line;
    for (const char* unit : {"nA", "pS", "%", "ms", "nS"}) {
      expect_refused({{with(unit), ""}, {header + "3,4,1,1\n" + with(unit), ""}});
    }
  }
  expect_refused(
      {{"source,target,weight (nA),delay\n" + header + "1,2,1,1", "1: this line speaks of the columns"},
       {"# by source and target; weights and delays are in s\n" + header + "1,2,1,1", "1: this line"},
       {header + "1,2,1,1\n# now: source,target,weight (nS),delay\n3,4,1,1", "4: the header says"}});
}

TEST_F(EdgeGrammar, DropsNoSignOfAWeightOrDelay) {
  for (const char* titles : {"weight,delay (m/s)", "weight,delay_m_s", "weight,delay (/ms)", "-weight,delay",
                             "weight (-pA),delay", "weight*,delay"})
    expect_refused({{fmt::format("source,target,{}\n1,2,1,1", titles), "1: the title"}});
  for (const char* titles : {"weight/pA,delay-ms", "'weight','DELAY [MS]'", "weight\u00a0(pA),delay: ms"})
    EXPECT_EQ(read(fmt::format("source,target,{}\n1,2,1,1", titles)), "1>2 1 10;") << titles;
  expect_refused({{header + "# - - [%] [ms]\n1,2,1,1", "1: the comment in line 2"}});
}

TEST_F(EdgeGrammar, SaysWhereToPutARemarkThatStandsInPlaceOfTheUnits) {
  for (const std::string remark :
       {"# see Potjans [Table 5] [page 12]\n", "# single long range projection\n", "# took 3 s\n"}) {
    EXPECT_THAT(read(header + remark + "1,2,1,1"), testing::HasSubstr("move it above the header"));
    EXPECT_EQ(read(remark + header + "1,2,1,1"), "1>2 1 10;");
  }
}

TEST_F(EdgeGrammar, CountsTheUnitsOfAnyRemarkOnWeightsOrDelays) {
  const std::string row = "1,2,1,1\n", table = header + row;
  for (const std::string remark :
       {"# weight in nA, delay in ms\n", "% all delays are given in s\n", "# units: nA, ms\n",
        "# weights [mS]\n", "# delay_us\n", "# weights in nanoamperes\n", "# delays in seconds\n",
        "# Delays are in Microseconds\n", "# delays in timesteps\n", "# units: SI\n", "# delays in 's'\n"}) {
    EXPECT_THAT(read(remark + table), HasSubstr("may be a unit")) << remark;
    EXPECT_THAT(read(std::string(table).append(remark).append(row)), HasSubstr("may be a unit")) << remark;
  }
  EXPECT_THAT(read("# weights in nS\n" + header + row), HasSubstr("nS"));  // Its target takes currents.
  for (const std::string remark :
       {"# weight in pA, delay in ms\n", "# weights were drawn anew\n", "# from the community\n",
        "# Bob's weights\n", "# weights after 10 s of learning\n", "# the community's connectome\n",
        "# weights of the second run\n", "# weights in picoamperes, delays in milliseconds\n"})
    EXPECT_EQ(read(remark + table), "1>2 1 10;") << remark;
}

TEST_F(EdgeGrammar, TakesAParameterThatAgreesHoweverItsTitleIsSpelt) {
  for (const char* title : {"tau_rec (ms)", "tau_rec_ms", "TAU_REC", "Tau rec [ms]", "tauRec"}) {
    expect_refused({{with_column(title, "800\n1,2,1,1,100"), "3: the column"}});
    EXPECT_EQ(read(with_column(title, "800")), "1>2 1 10;");
  }
  for (const auto& [title, cell] : Cases{{"tau_rec (s)", "800"},
                                         {"params.tau_rec (s)", "800"},
                                         {"tau_rec", "inf"},
                                         {"tau_fac", "1e300"},
                                         {"X", "0.5"},
                                         {"u", "0.25"},
                                         {"WMAX (pA)", "100"},
                                         {"synapse_type", "\u03b2"},
                                         {"Synapse Model", "static_synapse"}})
    expect_refused({{with_column(title, cell), "2: the column"}});
  for (const auto& [title, cell] :
       Cases{{"U", "0.25"}, {"u", "0.5"}, {"tau_fac", "inf"}, {"TAU_REC", "\u2014"}})
    EXPECT_EQ(read(with_column(title, cell)), "1>2 1 10;") << title;
}

TEST(EdgeReceptors, MustBeTheProjections) {
  const test::Scratch folder;
  const auto load_with = [&](std::string_view receptor) {
    write_file(folder.path() / "e.csv", with_column("receptor", receptor));
    parse_model(
        "simulation.duration_ms = 1\n[[population]]\nname = 'M'\nsize = 2\nmodel = "
        "'iaf_psc_exp_multisynapse'\n"
        "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'\nreceptor_type = 1",
        folder.path() / "m.toml");
  };
  load_with("1");
  EXPECT_THAT(refusal_of([&] { load_with("0"); }), HasSubstr("but the projection's receptor_type is 1"));
}

TEST_F(EdgeGrammar, TheUnitOfTheWeightsMustBeTheirTargets) {
  const auto onto = [](int target, std::string_view title) {
    return fmt::format("source,target,{},delay\n1,11,1,1\n1,{},2,1", title, target);
  };
  EXPECT_EQ(read(onto(16, "weight (nS)")), "1>11 1 10;1>16 2 10;");
  EXPECT_EQ(read(onto(17, "weight_mV")), "1>11 1 10;1>17 2 10;");
  expect_refused({{onto(2, "weight_nS"), "3: the header says 'weight_nS', but a weight onto neuron 2"},
                  {onto(16, "weight_pA"), "3: the header says"},
                  {header + "1,2,1,1\n# source,target,weight_mV,delay\n1,3,1,1", "4: the header says"},
                  {"source,target,weight_mV,delay\n# " + header + "1,3,1,1", "3: the header says"}});
}

/// A table of random rows, saved in a random way.
class DrawnTable {
 public:
  explicit DrawnTable(unsigned seed) : random_(seed), separator_(pick({",", ";", "\t", "|", " "})) {
    std::vector<std::string> titles = {"source", "Target", pick({"weight", "weight (pA)"}),
                                       pick({"DELAY", "delay_ms"})};
    if (below(2) == 0) titles.emplace_back("note");
    order_.resize(titles.size());
    std::iota(order_.begin(), order_.end(), 0);
    for (std::size_t at = 1; at < order_.size(); ++at) std::swap(order_[at], order_[below(at + 1)]);
    header_ = pick({"", "", "# "}) + joined(titles);
    const char mark = separator_ != "," && below(2) == 0 ? ',' : '.';
    lines = {header_};
    for (unsigned rest = 1 + below(6); rest > 0; --rest) {
      const unsigned source = 1 + below(15), target = 1 + below(15), weight = below(100),
                     delay = 1 + below(9);
      std::vector<std::string> cells = {std::to_string(source), std::to_string(target),
                                        fmt::format("{}{}5", weight, mark), std::to_string(delay),
                                        pick({"a", "\"b, c;\"", "\"#d\"", "7"})};
      lines.push_back(joined(cells));
      rows.push_back(fmt::format("{}>{} {}.5 {}0;", source, target, weight, delay));
    }
  }

  unsigned below(std::size_t end) { return random_() % end; }
  std::string pick(std::initializer_list<std::string> choices) {
    return choices.begin()[below(choices.size())];
  }

  /// With lines between that hold no row.
  std::string text() {
    std::string text = pick({"", "\ufeff", "Edges, 2024\n", "# 3 layers\n"});
    const std::string ending = pick({"\n", "\r\n"});
    bool is_below_header = false;
    for (const std::string& line : lines) {
      is_below_header = is_below_header || line == header_;
      text += line + ending +
              pick({"", "", ending, (line == header_ ? "#" : "# a remark") + ending,
                    is_below_header ? header_ + ending : ""});
    }
    return text;
  }

  std::vector<std::string> lines;
  std::vector<std::string> rows;

 private:
  std::string joined(const std::vector<std::string>& cells) const {
    std::string line;
    for (const std::size_t at : order_) line += (line.empty() ? "" : separator_) + cells[at];
    return line;
  }

  std::mt19937 random_;
  std::string separator_;
  std::vector<std::size_t> order_;
  std::string header_;
};

TEST_F(EdgeGrammar, ADrawnTableGivesItsRows) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    DrawnTable table(seed);
    const std::string text = table.text(), result = read(text);
    if (result.find("'note' may be a column") != std::string::npos && text.find('\t') == std::string::npos)
      continue;
    ASSERT_EQ(result, fmt::to_string(fmt::join(table.rows, ""))) << text;
  }
}

TEST_F(EdgeGrammar, AMishapLosesNoRowOfADrawnTable) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    DrawnTable table(seed);
    std::string& row = table.lines[1 + table.below(table.rows.size())];
    if (seed % 2 == 0) {
      std::rotate(table.lines.begin(), table.lines.begin() + 1,
                  table.lines.begin() + (&row - table.lines.data()) + 1);
    } else {
      row.insert(row.starts_with('"') ? 1 : 0, table.pick({"#N/A", "\"", "%x", "x"}));
    }
    const std::string text = table.text(), result = read(text);
    if (result.find("e.csv:") != std::string::npos) continue;
    ASSERT_EQ(result, fmt::to_string(fmt::join(table.rows, ""))) << text;
  }
}

}  // namespace
}  // namespace spikemux::sim
