// Drawn edits of a model's stimuli, whose true descent is known: a branch gives the origin's --set to the
// right stimulus, or asks.
#include <fmt/format.h>

#include <random>

#include "model/loading.hpp"
#include "simulator/model/document/document.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;

struct Input {
  std::map<std::string, std::string> values;
  bool is_set = false;  ///< Whether it is the one that the origin's --set has changed.
  bool is_added = true;
  bool is_part = false;  ///< Of a split one.
  bool is_wave = false;  ///< Whether its model has a phase.
  bool was_named = false;
};
using Inputs = std::vector<Input>;

std::string text_of(const Inputs& inputs) {
  std::string text = "copy_id = 'given'\n" + two_populations;
  for (const Input& each : inputs) {
    text += fmt::format("[[stimulus]]\nmodel = '{}poisson_generator'\n", each.is_wave ? "sinusoidal_" : "");
    for (const auto& [key, value] : each.values) text += fmt::format("{} = {}\n", key, value);
  }
  return text;
}

/// An origin, and what its branches make of other files.
class Origin {
 public:
  Origin(const std::string& text, const std::string& option) {
    write_file(given_, text);
    toml::table ran = parse_document(text, given_, {.assignments = {option}});
    ran.insert_or_assign("copy_id", "ran");
    write_document(ran, ran_);
  }

  toml::table branch(const std::string& text, std::vector<std::string> options = {}) const {
    return parse_document(text, "next.toml",
                          {.assignments = std::move(options), .inheritance = Inheritance{ran_, given_}});
  }

  std::string refusal(const std::string& text, const std::vector<std::string>& options = {}) const {
    return refusal_of([&] { branch(text, options); });
  }

 private:
  test::Scratch scratch_;
  Path given_ = scratch_.path() / "given.toml", ran_ = scratch_.path() / "model.toml";
};

/// The stimuli share targets, rates and names at random. Each has a weight and a stop of its own, of which
/// the edits leave at least the stop: without any trace, an edit could not be told from a replacement.
class Draw {
 public:
  /// A wide draw also has twins, stimuli that are endless or cut in two, tables and two models.
  Draw(unsigned seed, bool is_wide) : random_(seed), is_wide_(is_wide) {
    if (is_wide) key = std::array{"rate", "delay", "delay.max", "phase"}[below(4)];
    for (std::size_t left = 1 + below(4); left > 0; --left) inputs.push_back(fresh());
    for (Input& each : inputs) each.is_added = false;
    set = below(inputs.size());
    if (key == "phase") inputs[set].is_wave = true;
    if (is_wide && below(3) == 0) add_twin();
    for (Input& each : inputs) each.was_named = each.values.contains("name");
    inputs[set].is_set = true;
    if (!is_wide) key = std::string(below(2) == 0 ? "rate" : "delay");
  }

  /// Returns whether the manual offers that edit without a question.
  bool edit() {
    const auto at = static_cast<std::ptrdiff_t>(below(inputs.size()));
    auto& values = inputs[at].values;
    const std::size_t kind = below(is_wide_ ? 15 : 11);
    // A part that is edited further is another stimulus, and so may be one that takes its name.
    if (inputs[at].is_part && kind > 4) return true;
    switch (kind) {
      case 0:
        values["name"] = fmt::format("'n{}'", ++count_);
        return !has_twins_;
      case 1:
        values.erase("name");
        return true;
      case 2:
        // No text shows that twins have changed places.
        if (!has_twins_) std::rotate(inputs.begin(), inputs.begin() + at, inputs.end());
        return true;
      case 3:
        if (inputs.size() > 1) inputs.erase(inputs.begin() + at);
        return !has_twins_;
      case 4:
        inputs.insert(inputs.begin() + at, fresh());
        return true;
      case 5:
        if (splits_ && !values.contains("start")) add_later_copy(inputs[at]);
        if (!splits_) values.emplace("start", "5");
        return !has_twins_;
      case 6:
        values["weight"] = std::to_string(++count_);
        return !has_twins_;
      case 7:
        values["target"] = std::string(values["target"] == "'E'" ? "'P'" : "'E'");
        return values.contains("name");
      case 8:  // makes room, and leaves the names in their places
        inputs.insert(inputs.begin() + at, fresh());
        for (auto each = inputs.begin() + at; each + 1 != inputs.end(); ++each) swap_names(each[0], each[1]);
        return false;
      case 9:
        values[key == "rate" ? "neurons" : "rate"] = std::to_string(500 + (500 * below(2)));
        return !has_twins_;
      case 10:
        swap_names(inputs[at], inputs[below(inputs.size())]);
        return false;
      case 11:
        inputs[at].is_wave = false;
        return false;
      case 12:
        cut(at);
        return false;
      default:  // tidies up as well, which leaves a section that a part could be taken for
        if (inputs.size() > 1 && !inputs[at].is_set) inputs.erase(inputs.begin() + at);
        cut(static_cast<std::ptrdiff_t>(below(inputs.size())));
        return false;
    }
  }

  std::size_t below(std::size_t end) { return random_() % end; }

  Inputs inputs;
  std::size_t set = 0;
  std::string key;  ///< What the origin's --set gives 7. The file has a rate, and a delay only for its part.

 private:
  Input fresh() {
    const std::string own = std::to_string(++count_);
    Input input = {{{"target", below(2) == 0 ? "'E'" : "'P'"},
                    {"rate", below(2) == 0 ? "500" : "1000"},
                    {"weight", own},
                    {"stop", std::to_string(100 + count_)}}};
    if (below(2) < named_) input.values["name"] = fmt::format("'n{}'", own);
    if (key == "delay.max") input.values["delay"] = "{ distribution = 'uniform', min = 1, max = 2 }";
    input.is_wave = key == "phase" && below(2) == 0;
    if (is_wide_ && below(2) == 0) {  // one without an end, and with another trace
      input.values.erase("stop");
      input.values["receptor_type"] = own;
    }
    return input;
  }

  void add_twin() {
    has_twins_ = true;
    inputs[set].values.erase("name");
    inputs.insert(inputs.begin() + static_cast<std::ptrdiff_t>(set), Input(inputs[set]));
    set += below(2);
  }

  /// Both parts descend from it. A name from the origin would say that only one does.
  void cut(std::ptrdiff_t at) {
    if (inputs[at].was_named || inputs[at].values.contains("start")) return;
    inputs[at].values.erase("name");
    inputs[at].is_part = true;
    Input later = inputs[at];
    later.values["start"] = inputs[at].values["stop"] = std::to_string(50 + ++count_);
    inputs.insert(below(2) == 0 ? inputs.end() : inputs.begin() + at + 1, later);
  }

  void add_later_copy(Input input) {
    input.values.emplace("start", std::to_string(100 + ++count_));
    if (input.values.contains("name")) input.values["name"] = fmt::format("'n{}'", count_);
    inputs.push_back({.values = std::move(input.values), .is_wave = input.is_wave});
  }

  static void swap_names(Input& one, Input& other) {
    auto ones = one.values.extract("name");
    auto others = other.values.extract("name");
    one.values.insert(std::move(others));
    other.values.insert(std::move(ones));
  }

  std::mt19937 random_;
  bool is_wide_, has_twins_ = false;
  std::size_t named_ = below(3);  // in halves
  bool splits_ = below(2) == 0;   // or else puts stimuli off, which would then look like their own copies
  int count_ = 0;
};

/// For each stimulus that a refusal asks about, an option that gives `key` the value that the user meant.
std::vector<std::string> answer(const std::string& refusal, const Inputs& inputs, const std::string& key) {
  std::vector<std::string> options;
  for (std::size_t at = 0; at < inputs.size(); ++at) {
    const Input& input = inputs[at];
    const std::string name =
        input.values.contains("name") ? input.values.at("name") : fmt::format("'{}'", at);
    const std::string place = fmt::format("stimulus.{}.", name.substr(1, name.size() - 2));
    if (refusal.find(fmt::format("--set {}{}=VALUE", place, key.substr(0, key.find('.')))) !=
        std::string::npos)
      options.push_back(fmt::format("{}{}={}", place, key, input.is_set ? 7 : 1));
  }
  return options;
}

void check_drawn_edits(unsigned seed, bool is_wide) {
  Draw draw(seed, is_wide);
  const std::string before = text_of(draw.inputs);
  const std::string option = fmt::format("stimulus.{}.{}=7", draw.set, draw.key);
  const Origin origin(before, option);
  for (int edits = 1; edits <= 4; ++edits) {
    const bool is_plain = draw.edit() && edits == 1;
    const std::string text = text_of(draw.inputs), refusal = origin.refusal(text);
    SCOPED_TRACE(fmt::format("seed {}, --set {}\n{}\nbecomes\n{}\n{}", seed, option, before, text, refusal));
    ASSERT_TRUE(!is_plain || refusal == "accepted");
    if (draw.key == "delay.max") {
      ASSERT_EQ(origin.refusal(text, answer(refusal, draw.inputs, "delay.min")), refusal) << "another part";
    }
    const toml::table branch = origin.branch(text, answer(refusal, draw.inputs, draw.key));
    const auto takes_key = [&](const Input& each) { return draw.key != "phase" || each.is_wave; };
    const bool is_gone =
        std::ranges::none_of(draw.inputs, [&](const Input& each) { return each.is_set && takes_key(each); });
    for (std::size_t at = 0; at < draw.inputs.size(); ++at) {
      const Input& input = draw.inputs[at];
      const auto value = branch["stimulus"][at].at_path(draw.key);
      if (!takes_key(input)) {
        ASSERT_FALSE(value) << "stimulus " << at << " cannot have it";
      } else if (!is_gone || !input.is_added) {  // Otherwise an edit could give the same text.
        ASSERT_EQ(value == 7, input.is_set) << "stimulus " << at;
      }
    }
  }
}

TEST(Inheritance, DrawnEditsLeaveAnOverrideWithItsStimulusOrAsk) {
  for (unsigned seed = 0; seed < 400 && !HasFailure(); ++seed) check_drawn_edits(seed, false);
}

TEST(Inheritance, SoDoThoseWithTwinsCutsTablesAndTwoModels) {
  for (unsigned seed = 0; seed < 500 && !HasFailure(); ++seed) check_drawn_edits(seed, true);
}

/// Stimuli of E, which are Poisson generators unless they begin with a model.
std::string file_of(const std::vector<std::string>& stimuli) {
  std::string list;
  for (const std::string& each : stimuli)
    list += fmt::format("{{ target = 'E', {}{} }},",
                        each.starts_with("model") ? "" : "model = 'poisson_generator', ", each);
  return fmt::format("copy_id = 'given'\nstimulus = [{}]\n{}", list, two_populations);
}

TEST(Inheritance, AQuestionNamesTheValueAndTheOptions) {
  const Origin origin(file_of({"name = 'a', rate = 5"}), "stimulus.a.neurons=2");
  EXPECT_THAT(origin.refusal(file_of({"name = 'b', rate = 6"})),
              testing::AllOf(HasSubstr("stimulus.a.neurons from the default to 2"),
                             testing::EndsWith("with --set stimulus.b.neurons=VALUE")));
}

TEST(Inheritance, RenumberedTwinsAreInDoubt) {
  const std::string one = "name = 'in1', rate = 5", two = "name = 'in2', rate = 5",
                    three = "name = 'in3', rate = 5";
  for (const char* option : {"stimulus.in1.rate=7", "stimulus.in2.rate=7"}) {
    const Origin origin(file_of({one, two}), option);
    for (const std::string& text : {file_of({two, three}), file_of({"name = 'in1', rate = 9", two, three})})
      EXPECT_THAT(origin.refusal(text),
                  HasSubstr("--set stimulus.in2.rate=VALUE --set stimulus.in3.rate=VALUE"));
    for (const std::string& text : {file_of({one, three}), file_of({two, one}), file_of({one, two, three})})
      EXPECT_EQ(origin.refusal(text), "accepted");
  }
}

TEST(Inheritance, TimesTellPulsesApartButNotTheTwoPartsOfOne) {
  const Origin origin(file_of({"rate = 5, start = 10", "rate = 5, start = 50"}), "stimulus.0.delay=7");
  const toml::table branch = origin.branch(file_of({"rate = 6, start = 50", "rate = 6, start = 10"}));
  EXPECT_TRUE(branch["stimulus"][1]["delay"] == 7);
  EXPECT_THAT(origin.refusal(file_of(
                  {"rate = 5, start = 10, stop = 30", "rate = 5, start = 30", "rate = 5, start = 50"})),
              HasSubstr("--set stimulus.0.delay=VALUE --set stimulus.1.delay=VALUE"));
}

TEST(Inheritance, APartOfATableIsInDoubtToo) {
  const Origin origin(file_of({"name = 'a', weight = { distribution = 'normal', mean = 1, std = 1 }"}),
                      "stimulus.a.weight.std=7");
  EXPECT_THAT(
      origin.refusal(file_of({"name = 'b', weight = { distribution = 'normal', mean = 2, std = 1 }"})),
      HasSubstr("--set stimulus.b.weight=VALUE"));
}

TEST(Inheritance, AnotherModelIsAskedOnlyForAValueThatItHas) {
  const std::string wave = "model = 'sinusoidal_poisson_generator', rate = 5";
  EXPECT_THAT(Origin(file_of({"rate = 5"}), "stimulus.0.rate=7").refusal(file_of({wave})),
              HasSubstr("--set stimulus.0.rate=VALUE"));
  EXPECT_EQ(Origin(file_of({wave}), "stimulus.0.phase=7").refusal(file_of({"rate = 5"})), "accepted");
}

TEST(Inheritance, AnotherModelWithoutANameIsAskedForAValueThatTheFileLacks) {
  const std::string wave = "model = 'sinusoidal_poisson_generator', rate = 5", name = ", name = 'a'";
  for (const auto& [before, now, key] : {std::tuple("rate = 5", wave, "stimulus.0.neurons"),
                                         std::tuple("rate = 5", wave + name, "stimulus.a.neurons"),
                                         std::tuple("rate = 5, name = 'a'", wave, "stimulus.0.neurons")}) {
    const Origin origin(file_of({before}), "stimulus.0.neurons=2");
    EXPECT_THAT(origin.refusal(file_of({now})), testing::EndsWith(fmt::format("with --set {}=VALUE", key)));
    EXPECT_EQ(origin.refusal(file_of({now}), {fmt::format("{}=2", key)}), "accepted");
    EXPECT_EQ(origin.refusal(file_of({before, wave})), "accepted");
  }
  const Origin named(file_of({"rate = 5" + name}), "stimulus.0.neurons=2");
  EXPECT_TRUE(named.branch(file_of({wave + name}))["stimulus"][0]["neurons"] == 2);
}

TEST(Inheritance, AStimulusThatEndsWhereAnotherBeginsKeepsItsOverride) {
  for (const std::string name : {"", "name = 'a', "}) {
    const Origin origin(file_of({name + "rate = 5"}), "stimulus.0.delay=7");
    const toml::table branch = origin.branch(file_of({"rate = 6, start = 30", name + "rate = 5, stop = 30"}));
    EXPECT_FALSE(branch["stimulus"][0]["delay"]);
    EXPECT_TRUE(branch["stimulus"][1]["delay"] == 7);
  }
}

TEST(Inheritance, ARemovedStimulusHidesNoSplit) {
  for (const std::string kick : {"name = 'kick', rate = 3, stop = 10", "rate = 3, start = 30"}) {
    const Origin origin(file_of({"rate = 5", kick}), "stimulus.0.rate=7");
    EXPECT_THAT(origin.refusal(file_of({"rate = 5, stop = 30", "rate = 5, start = 30"})),
                HasSubstr("--set stimulus.0.rate=VALUE --set stimulus.1.rate=VALUE"));
  }
}

TEST(Inheritance, TwinsKeepTheirOrderWithTheirOverridesAndNoise) {
  const Origin origin(file_of({"rate = 5", "rate = 5", "rate = 5"}), "stimulus.1.rate=7");
  const toml::table branch = origin.branch(file_of({"rate = 1", "rate = 5", "rate = 5", "rate = 5"}));
  for (int at = 1; at <= 3; ++at) {
    EXPECT_EQ(branch["stimulus"][at]["rate"].value_or(0), at == 2 ? 7 : 5);
    EXPECT_EQ(branch["stimulus"][at]["stream"].value_or(at), at - 1);
  }
}

TEST(Inheritance, ATwinThatGivesItsOldPositionAsItsStreamMayMoveAnywhere) {
  const std::vector<std::string> before = {"rate = 5", "rate = 1", "rate = 5", "rate = 5"};
  const Origin origin(file_of(before), "stimulus.1.rate=7");
  for (const int moved : {0, 2, 3}) {
    for (int to = 0; to < 4; ++to) {
      std::vector<int> streams = {0, 1, 2, 3};
      std::erase(streams, moved);
      streams.insert(streams.begin() + to, moved);
      std::vector<std::string> now;
      now.reserve(streams.size());
      for (const int old : streams)
        now.push_back(before[old] + (old == moved ? fmt::format(", stream = {}", old) : ""));
      const toml::table branch = origin.branch(file_of(now));
      for (int at = 0; at < 4; ++at)
        EXPECT_EQ(branch["stimulus"][at]["stream"].value_or(at), streams[at]) << moved << " to " << to;
    }
  }
}

TEST(Inheritance, ATwinIsInDoubtIfItsPlaceAndItsOrderDisagree) {
  const Origin origin(file_of({"rate = 1", "rate = 5"}), "stimulus.1.rate=7");
  EXPECT_THAT(origin.refusal(file_of({"rate = 5", "rate = 5"})),
              HasSubstr("--set stimulus.0.rate=VALUE --set stimulus.1.rate=VALUE"));
  EXPECT_EQ(origin.refusal(file_of({"rate = 1", "rate = 5", "rate = 5"})), "accepted");
}

TEST(Inheritance, OnlyThePartInDoubtOrAllOfATableAnswers) {
  const std::string delay = "delay = { distribution = 'uniform', min = 1, max = 2 }";
  const Origin origin(file_of({"name = 'a', " + delay}), "stimulus.a.delay.max=7");
  const std::string text = file_of({"name = 'b', stop = 90, " + delay});
  EXPECT_THAT(origin.refusal(text, {"stimulus.b.delay.min=0.5"}), HasSubstr("--set stimulus.b.delay=VALUE"));
  for (const char* option : {"stimulus.b.delay.max=3", "stimulus.b.delay=3",
                             "stimulus.b.delay={ distribution = 'normal', mean = 3, std = 1 }",
                             "stimulus=[{ model = 'poisson_generator', target = 'E' }]"})
    EXPECT_EQ(origin.refusal(text, {option}), "accepted");
}

TEST(Inheritance, LikewiseIfNothingShowsWhichTextWasEdited) {
  const std::string text = "copy_id = 'given'\n" + two_populations +
                           "[[projection]]\nsource = 'E'\ntarget = 'E'\nrule = 'all_to_all'\ngain = 2\n"
                           "[[stimulus]]\nmodel = 'poisson_generator'\ntarget = 'E'\n"
                           "delay = { distribution = 'uniform', min = 1, max = 2 }\n";
  const std::string foreign = "copy_id = 'other'" + text.substr(text.find('\n'));
  for (const auto& [own, other] : {std::pair("stimulus.0.delay.max=7", "stimulus.0.delay.min=0.5"),
                                   std::pair("projection.0.gain=7", "projection.0.gain.set=[]")}) {
    const Origin origin(text, own);
    EXPECT_THAT(origin.refusal(foreign, {other}), HasSubstr("nothing shows whether"));
    EXPECT_EQ(origin.refusal(foreign, {own}), "accepted");
    EXPECT_EQ(origin.refusal(foreign, {other, own}), "accepted");
  }
}

TEST(Inheritance, AKeyThatItsModelLacksIsNeitherInheritedNorAskedFor) {
  const std::string wave = "model = 'sinusoidal_poisson_generator', rate = 5, name = ";
  const Origin origin(file_of({wave + "'in1'"}), "stimulus.in1.phase=7");
  const std::string plain = "name = 'in1', rate = 9", text = file_of({plain, wave + "'in2'"});
  EXPECT_THAT(origin.refusal(text), testing::EndsWith("with --set stimulus.in2.phase=VALUE"));
  EXPECT_FALSE(origin.branch(text, {"stimulus.in2.phase=7"})["stimulus"][0]["phase"]);
  EXPECT_FALSE(origin.branch(file_of({plain}))["stimulus"][0]["phase"]);
  // The user's own mistake is left for the model's reader to refuse.
  EXPECT_TRUE(origin.branch(file_of({plain}), {"stimulus.in1.phase=3"})["stimulus"][0]["phase"] == 3);
}

}  // namespace
}  // namespace spikemux::sim
