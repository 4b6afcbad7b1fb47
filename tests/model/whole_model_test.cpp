// A branch's file is its whole model, and undoes no --set of its origin unasked.
#include <fmt/format.h>

#include "model/loading.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/open_values.hpp"
#include "simulator/model/document/document.hpp"

namespace spikemux::sim {
namespace {

using Texts = std::vector<std::string>;

/// A run's copy of its model, and what its branches make of other files.
class StoredCopy {
 public:
  StoredCopy(const std::string& text, const Texts& options, const StoredCopy* origin = nullptr) {
    const Path file = write_file(scratch_.path() / "m.toml", text);
    const ModelOverrides overrides =
        origin != nullptr ? origin->overrides(options) : ModelOverrides{.assignments = options};
    copy_model(file, overrides, copy_);
    copy_lineage(file, overrides, copy_);
    model_ = load_model(copy_ / "model.toml");
  }

  std::vector<OpenValue> open_values(const std::string& text, const Texts& options = {}) const {
    return list_open_values(model_, write_file(scratch_.path() / "next.toml", text), overrides(options));
  }

  Model branch(const std::string& text, const Texts& options = {}) const {
    return parse_model(text, "next.toml", overrides(options));
  }

  /// As if the text had been made by editing this copy.
  std::string marked(const std::string& text) const {
    return fmt::format("copy_id = '{}'\n{}", load_document(model_.file, {})[copy_mark_key].value_or(""),
                       text);
  }

 private:
  ModelOverrides overrides(const Texts& options) const {
    return {.assignments = options, .inheritance = inheritance_from(copy_, model_, 0)};
  }

  test::Scratch scratch_;
  Path copy_ = scratch_.path() / "model";
  Model model_;
};

const std::string wave = "model = 'sinusoidal_poisson_generator', ";

/// Poisson generators of E, unless they say otherwise.
std::string stimuli(const Texts& all) {
  std::string list;
  for (const std::string& each : all) {
    list += fmt::format("{{ {}{}{} }},", each.starts_with("model") ? "" : "model = 'poisson_generator', ",
                        each.find("target") != std::string::npos ? "" : "target = 'E', ", each);
  }
  return fmt::format("stimulus = [{}]\n{}", list, two_populations);
}

std::string recorder(std::string_view name, int interval) {
  return fmt::format(
      "{}[[recorder]]\nname = '{}'\nmodel = 'multimeter'\ntarget = 'E'\nrecord_from = ['V_m']\ninterval = "
      "{}\n",
      two_populations, name, interval);
}

std::string types(std::string_view fast, std::string_view copied) {
  return fmt::format(
      "synapse_type = [{{ name = '{}', model = 'stdp_synapse' }}, {{ name = 'frozen', model = "
      "'stdp_synapse', "
      "params.lambda = 0 }}, {{ name = 'used', copy_of = '{}' }}]\n{}",
      fast, copied, two_populations);
}

std::string projection(std::string_view keys) {
  return fmt::format("{}[[projection]]\nsource = 'E'\ntarget = 'E'\nrule = 'all_to_all'\n{}\n",
                     two_populations, keys);
}

std::string params(std::string_view list) {
  return fmt::format("{}[[population]]\nname = 'X'\nsize = 2\nmodel = 'iaf_psc_exp'\nparams = {{ {} }}\n",
                     two_populations, list);
}

std::string renamed(std::string text) {
  for (std::size_t at = 0; (at = text.find('E', at)) != std::string::npos;) text[at] = 'X';
  return text;
}

std::string delay(int most) {
  return fmt::format("delay = {{ distribution = 'uniform', min = 1, max = {} }}", most);
}

enum class Outcome : std::uint8_t { accepted, asked, needs_a_copy };
using enum Outcome;

struct History {
  std::string what;
  std::string before, option, file;
  Outcome outcome;
  std::string meant;  ///< The file with the origin's values in their right places.
};

const std::string a = "name = 'a', ", b = "name = 'b', ", c = "name = 'c', ";
const std::string lesion = "[{ source = 1, target = 1, weight = 0.1 }]";

const History histories[] = {
    {"a pulse is added", stimuli({"rate = 5"}), "stimulus.0.rate=7.1", stimuli({"rate = 5", "rate = 1"}),
     asked, stimuli({"rate = 7.1", "rate = 1"})},
    {"the file has the value", stimuli({a + "rate = 5"}), "stimulus.a.rate=7",
     stimuli({a + "rate = 7, stop = 9"}), accepted, stimuli({a + "rate = 7, stop = 9"})},
    {"a branch cannot change the seed", params(""), "simulation.seed=9", params("I_e = 1"), accepted,
     "[simulation]\nseed = 9" + params("I_e = 1").substr(std::string_view("[simulation]").size())},
    {"another stimulus has the value", stimuli({"rate = 5", "rate = 7, stop = 9"}), "stimulus.0.rate=7",
     stimuli({"rate = 7, stop = 9", "rate = 5"}), needs_a_copy, stimuli({"rate = 7, stop = 9", "rate = 7"})},
    {"a table has lost a key", params("I_e = 4, tau_m = 8"), "population.X.params={ I_e = 6 }",
     params("I_e = 4, tau_m = 8"), asked, params("I_e = 6")},
    {"170: replaced", stimuli({a + "rate = 5"}), "stimulus.a.neurons=2", stimuli({b + "rate = 6"}),
     needs_a_copy, stimuli({b + "rate = 6"})},
    {"538, 803: set back, or left alone", params("I_e = 4"), "population.X.params.I_e=6", params("I_e = 4"),
     asked, params("I_e = 6")},
    {"539: --set would reset the state", params(""), "population.X.params.V_m=-60", params(""), needs_a_copy,
     params("V_m = -60")},
    {"540: a lesion after a factor", projection(""), "projection.0.gain=0.5",
     projection("gain.set = " + lesion), asked,
     projection("gain = { from = 1, to = 0.5, set = " + lesion + " }")},
    {"540: a factor after a lesion", projection(""), "projection.0.gain.set=" + lesion,
     projection("gain = 0.5"), asked, projection("gain = { from = 1, to = 0.5, set = " + lesion + " }")},
    {"628: a list from an option", two_populations,
     "recorder=[{ name = 'R', model = 'multimeter', target = 'E', record_from = ['V_m'], interval = 2 }]",
     two_populations, needs_a_copy, recorder("R", 2)},
    {"804: positions have shifted", stimuli({"rate = 1", "rate = 2"}),
     "stimulus=[{ model = 'poisson_generator', target = 'E', rate = 2 }]", stimuli({"rate = 1", "rate = 2"}),
     needs_a_copy, stimuli({"rate = 2"})},
    {"871: a renamed population", stimuli({"rate = 5"}), "stimulus.0.rate=7", renamed(stimuli({"rate = 5"})),
     asked, renamed(stimuli({"rate = 7"}))},
    {"874: split", stimuli({"rate = 5"}), "stimulus.0.rate=7",
     stimuli({"rate = 5, start = 30", "rate = 5, stop = 30"}), needs_a_copy,
     stimuli({"rate = 7, start = 30", "rate = 7, stop = 30"})},
    {"1040: a renamed recorder", recorder("R", 1), "recorder.R.interval=2", recorder("Q", 1), needs_a_copy,
     recorder("Q", 2)},
    {"1041: the first part gets a name", stimuli({"rate = 5"}), "stimulus.0.rate=7",
     stimuli({"rate = 5, start = 30", a + "rate = 5, stop = 30"}), needs_a_copy,
     stimuli({"rate = 7, start = 30", a + "rate = 7, stop = 30"})},
    {"1042, 1110: a renamed synapse type", types("fast", "fast"), "synapse_type.used.copy_of=frozen",
     types("quick", "quick"), asked, types("quick", "frozen")},
    {"1111: no heir", stimuli({a + "rate = 5"}), "stimulus.a.rate=7",
     stimuli({b + "rate = 5, stop = 30", c + "rate = 5, start = 30"}), needs_a_copy,
     stimuli({b + "rate = 7, stop = 30", c + "rate = 7, start = 30"})},
    {"1150: renumbered", stimuli({a + "rate = 5", b + "rate = 2"}), "stimulus.a.rate=7",
     stimuli({a + "target = 'P', rate = 1", b + "rate = 5", c + "rate = 2"}), needs_a_copy,
     stimuli({a + "target = 'P', rate = 1", b + "rate = 7", c + "rate = 2"})},
    {"1153: moved to a removed one's target", stimuli({"target = 'P', rate = 1", "rate = 5"}),
     "stimulus.1.rate=7", stimuli({"target = 'P', rate = 5"}), needs_a_copy,
     stimuli({"target = 'P', rate = 7"})},
    {"1240: a removal hides a split", stimuli({"rate = 5", "rate = 3, stop = 10"}), "stimulus.0.rate=7",
     stimuli({"rate = 5, stop = 30", "rate = 5, start = 30"}), needs_a_copy,
     stimuli({"rate = 7, stop = 30", "rate = 7, start = 30"})},
    {"1241: inserted before twins", stimuli({"rate = 5", "rate = 5"}), "stimulus.1.rate=7",
     stimuli({"rate = 1", "rate = 5", "rate = 5"}), asked, stimuli({"rate = 1", "rate = 7", "rate = 5"})},
    {"1242: a part of a table", stimuli({a + delay(2)}), "stimulus.a.delay.max=7", stimuli({a + delay(2)}),
     asked, stimuli({a + delay(7)})},
    {"1243: the name passes to another model", stimuli({wave + a + "rate = 5"}), "stimulus.a.phase=7",
     stimuli({a + "rate = 9", wave + b + "rate = 5"}), needs_a_copy,
     stimuli({a + "rate = 9", wave + b + "rate = 5, phase = 7"})},
    {"1282: another model", stimuli({"rate = 5"}), "stimulus.0.neurons=2", stimuli({wave + "rate = 5"}),
     needs_a_copy, stimuli({wave + "rate = 5, neurons = 2"})},
    {"1301: a stream", stimuli({a + "rate = 5"}), "stimulus.a.stream=1000", stimuli({a + "rate = 5"}), asked,
     stimuli({a + "rate = 5, stream = 1000"})},
    {"1301: and another name", stimuli({a + "rate = 5"}), "stimulus.a.stream=1000", stimuli({b + "rate = 6"}),
     needs_a_copy, stimuli({b + "rate = 6, stream = 1000"})},
    {"1302: removed, and renamed", stimuli({a + "rate = 5"}), "stimulus=[]", stimuli({b + "rate = 5"}),
     needs_a_copy, two_populations},
};

TEST(WholeModel, EachHistoryGivesTheModelThatWasMeantOrIsRefused) {
  for (const History& each : histories) {
    SCOPED_TRACE(each.what);
    const StoredCopy origin(each.before, {each.option});
    const Digest meant = parse_model(each.meant, "meant.toml").digest;
    Texts advice;
    for (const OpenValue& open : origin.open_values(each.file))
      advice.push_back(open.is_sure ? open.assignment : "");
    const bool is_whole = std::ranges::count(advice, "") == 0;
    EXPECT_EQ(advice.empty() ? accepted : is_whole ? asked : needs_a_copy, each.outcome);

    const std::string text = is_whole ? each.file : origin.marked(each.meant);
    if (!is_whole) advice.clear();
    EXPECT_TRUE(origin.open_values(text, advice).empty());
    EXPECT_EQ(origin.branch(text, advice).digest, meant);
  }
}

TEST(WholeModel, OnlyTheValueItselfOrATableAroundItAnswers) {
  for (const auto& [text, option, other, around] :
       {std::array<std::string, 4>{stimuli({delay(2)}), "stimulus.0.delay.max=7", "stimulus.0.delay.min=0.5",
                                   "stimulus=[{ model = 'poisson_generator', target = 'E' }]"},
        {projection(""), "projection.0.gain=7", "projection.0.gain.set=[]",
         "projection.0.gain={ from = 1, to = 2, set = [] }"},
        {projection(""), "projection.0.gain.set=" + lesion, "projection.0.gain=2",
         "projection.0.gain={ from = 1, to = 2, set = [] }"},
        {two_populations, "population.E.params.I_e=7", "population.0.params.tau_m=5",
         "population.0.params={}"}}) {
    const StoredCopy origin(text, {option});
    EXPECT_EQ(origin.open_values(text, {other}).size(), 1) << other;
    EXPECT_TRUE(origin.open_values(text, {around}).empty()) << around;
  }
}

TEST(WholeModel, ALaterBranchAsksAgain) {
  const StoredCopy run(params("I_e = 4"), {"population.X.params.I_e=6"});
  const StoredCopy answered(params("I_e = 4"), {"population.X.params.I_e=6"}, &run);
  const StoredCopy copied(run.marked(params("I_e = 6")), {}, &run);
  for (const StoredCopy* origin : {&answered, &copied})
    EXPECT_EQ(origin->open_values(params("I_e = 4")).at(0).assignment, "population.X.params.I_e=6");
  EXPECT_TRUE(copied.open_values(run.marked(params("I_e = 4"))).empty());
}

TEST(WholeModel, AnAncestorsCopyUndoesNoOptionThatWentBackToTheFirstFile) {
  const StoredCopy warm(params("I_e = 4"), {"population.X.params.I_e=6"});
  const StoredCopy rest(params("I_e = 4"), {"population.X.params.I_e=4"}, &warm);
  const auto open = rest.open_values(warm.marked(params("I_e = 6")));
  ASSERT_EQ(open.size(), 1);
  EXPECT_EQ(open[0].assignment, "population.X.params.I_e=4");
}

TEST(WholeModel, TheFirstFileBringsNothingBackThatACopyLacked) {
  for (const auto& [first, option, left, key] :
       {std::array<std::string, 4>{stimuli({a + "rate = 5"}), "stimulus=[]", two_populations, "stimulus.a"},
        {recorder("R", 1), "recorder=[]", two_populations, "recorder.R"},
        {stimuli({a + "stop = 5"}), "stimulus=[{ name = 'a', model = 'poisson_generator', target = 'E' }]",
         stimuli({"name = 'a'"}), "stimulus.a.stop"},
        {params("I_e = 4"), "population.X.params={}", params(""), "population.X.params.I_e"}}) {
    const StoredCopy run(first, {option}), copied(run.marked(left), {}, &run);
    const auto open = copied.open_values(first);
    ASSERT_EQ(open.size(), 1) << option;
    EXPECT_EQ(open[0].key, key);
    EXPECT_TRUE(copied.open_values(first, {option}).empty()) << option;
    EXPECT_TRUE(copied.open_values(left, {"population.E.params.tau_m=5"}).empty()) << option;
  }
}

TEST(WholeModel, AStimulusWithDrawsNeitherHoldsNorTakesAPosition) {
  for (const Texts& all : {Texts{"stream = 1", "draws.stream = 1000"},
                           Texts{"rate = 1", "target = 'P', stream = 0, draws.stream = 0"}}) {
    const std::string text = stimuli(all);
    EXPECT_EQ(StoredCopy(text, {}).branch(text).digest, parse_model(text, "m.toml").digest) << text;
  }
}

TEST(WholeModel, ByNameEachStreamButZeroGivesDrawsOtherNoise) {
  const auto text = [](const std::string& keys) {
    return stimuli({a + "rate = 1", b + "draws.stream = 9" + keys});
  };
  const Texts by_name = {"simulation.draws=by-name"};
  const StoredCopy run(text(""), by_name);
  for (const Stream stream : {0, 1, 2}) {
    const Model branch = run.branch(text(fmt::format(", stream = {}", stream)), by_name);
    EXPECT_EQ(branch.stimuli[1].draws.value().stream, stream == 0 ? 9 : stream);
  }
}

std::vector<Stream> streams_of(const Model& model) {
  std::vector<Stream> streams(model.stimuli.size());
  std::ranges::transform(model.stimuli, streams.begin(), &Stimulus::stream);
  return streams;
}

TEST(WholeModel, NoiseGoesByNameThenByStreamThenByPosition) {
  const std::string one = "rate = 1", two = "rate = 2";
  for (const auto& [before, now, streams] :
       {std::tuple<Texts, Texts, std::vector<Stream>>{{a + one, b + two}, {one, b + one, a + two}, {2, 1, 0}},
        {{one, two}, {two, one}, {0, 1}},
        {{a + one, two}, {b + two, two}, {0, 1}},
        {{one, two, one}, {one + ", stream = 2", one + ", stream = 0", two + ", stream = 1"}, {2, 0, 1}},
        {{one, two, one}, {one + ", stream = 2", two, one}, {2, 1, 3}}}) {
    const StoredCopy run(stimuli(before), {});
    const StoredCopy first(stimuli(now), {}, &run), second(stimuli(now), {}, &first);
    for (const StoredCopy* origin : {&run, &first, &second}) {
      EXPECT_TRUE(origin->open_values(stimuli(now)).empty()) << stimuli(now);
      EXPECT_EQ(streams_of(origin->branch(stimuli(now))), streams) << stimuli(now);
    }
  }
}

}  // namespace
}  // namespace spikemux::sim
