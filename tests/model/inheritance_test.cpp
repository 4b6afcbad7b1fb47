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
};
using Inputs = std::vector<Input>;

std::string text_of(const Inputs& inputs) {
  std::string text = "copy_id = 'given'\n" + two_populations;
  for (const Input& each : inputs) {
    text += "[[stimulus]]\nmodel = 'poisson_generator'\n";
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

  std::string refusal(const std::string& text) const {
    return refusal_of([&] { branch(text); });
  }

 private:
  test::Scratch scratch_;
  Path given_ = scratch_.path() / "given.toml", ran_ = scratch_.path() / "model.toml";
};

/// The stimuli share targets, rates and names at random. Each has a weight and a stop of its own, of which
/// the edits leave at least the stop: without any trace, an edit could not be told from a replacement.
class Draw {
 public:
  explicit Draw(unsigned seed) : random_(seed) {
    for (std::size_t left = 1 + below(4); left > 0; --left) inputs.push_back(fresh());
    for (Input& each : inputs) each.is_added = false;
    set = below(inputs.size());
    inputs[set].is_set = true;
    key = std::string(below(2) == 0 ? "rate" : "delay");
  }

  /// Returns whether the manual offers that edit without a question.
  bool edit() {
    const auto at = static_cast<std::ptrdiff_t>(below(inputs.size()));
    auto& values = inputs[at].values;
    switch (below(11)) {
      case 0:
        values["name"] = fmt::format("'n{}'", ++count_);
        return true;
      case 1:
        values.erase("name");
        return true;
      case 2:
        std::rotate(inputs.begin(), inputs.begin() + at, inputs.end());
        return true;
      case 3:
        if (inputs.size() > 1) inputs.erase(inputs.begin() + at);
        return true;
      case 4:
        inputs.insert(inputs.begin() + at, fresh());
        return true;
      case 5:
        if (splits_ && !values.contains("start")) add_later_copy(inputs[at]);
        if (!splits_) values.emplace("start", "5");
        return true;
      case 6:
        values["weight"] = std::to_string(++count_);
        return true;
      case 7:
        values["target"] = std::string(values["target"] == "'E'" ? "'P'" : "'E'");
        return values.contains("name");
      case 8:  // makes room, and leaves the names in their places
        inputs.insert(inputs.begin() + at, fresh());
        for (auto each = inputs.begin() + at; each + 1 != inputs.end(); ++each) swap_names(each[0], each[1]);
        return false;
      case 9:
        values[key == "rate" ? "neurons" : "rate"] = std::to_string(500 + (500 * below(2)));
        return true;
      default:
        swap_names(inputs[at], inputs[below(inputs.size())]);
        return false;
    }
  }

  std::size_t below(std::size_t end) { return random_() % end; }

  Inputs inputs;
  std::size_t set = 0;
  std::string key;  ///< What the origin's --set gives 7. The file has a rate, and no delay.

 private:
  Input fresh() {
    const std::string own = std::to_string(++count_);
    Input input = {{{"target", below(2) == 0 ? "'E'" : "'P'"},
                    {"rate", below(2) == 0 ? "500" : "1000"},
                    {"weight", own},
                    {"stop", std::to_string(100 + count_)}}};
    if (below(2) < named_) input.values["name"] = fmt::format("'n{}'", own);
    return input;
  }

  void add_later_copy(Input input) {
    input.values.emplace("start", std::to_string(100 + ++count_));
    if (input.values.contains("name")) input.values["name"] = fmt::format("'n{}'", count_);
    inputs.push_back({std::move(input.values)});
  }

  static void swap_names(Input& one, Input& other) {
    auto ones = one.values.extract("name");
    auto others = other.values.extract("name");
    one.values.insert(std::move(others));
    other.values.insert(std::move(ones));
  }

  std::mt19937 random_;
  std::size_t named_ = below(3);  // in halves
  bool splits_ = below(2) == 0;   // or else puts stimuli off, which would then look like their own copies
  int count_ = 0;
};

/// The options that a refusal asks for, with the values that the user meant.
std::vector<std::string> answer(const std::string& refusal, const Inputs& inputs, const std::string& key) {
  std::vector<std::string> options;
  for (std::size_t at = 0; at < inputs.size(); ++at) {
    const auto& [values, is_set, is_added] = inputs[at];
    const std::string name = values.contains("name") ? values.at("name") : fmt::format("'{}'", at);
    const std::string place = fmt::format("stimulus.{}.{}=", name.substr(1, name.size() - 2), key);
    if (refusal.find("--set " + place + "VALUE") != std::string::npos)
      options.push_back(place + (is_set ? "7" : "1"));
  }
  return options;
}

TEST(Inheritance, DrawnEditsLeaveAnOverrideWithItsStimulusOrAsk) {
  for (unsigned seed = 0; seed < 400; ++seed) {
    Draw draw(seed);
    const std::string before = text_of(draw.inputs);
    const std::string option = fmt::format("stimulus.{}.{}=7", draw.set, draw.key);
    const Origin origin(before, option);
    for (int edits = 1; edits <= 4; ++edits) {
      const bool is_plain = draw.edit() && edits == 1;
      const std::string text = text_of(draw.inputs), refusal = origin.refusal(text);
      SCOPED_TRACE(
          fmt::format("seed {}, --set {}\n{}\nbecomes\n{}\n{}", seed, option, before, text, refusal));
      ASSERT_TRUE(!is_plain || refusal == "accepted");
      const toml::table branch = origin.branch(text, answer(refusal, draw.inputs, draw.key));
      const bool is_gone = std::ranges::none_of(draw.inputs, &Input::is_set);
      for (std::size_t at = 0; at < draw.inputs.size(); ++at) {
        if (is_gone && draw.inputs[at].is_added) continue;  // An edit could give the same text.
        ASSERT_EQ(branch["stimulus"][at][draw.key] == 7, draw.inputs[at].is_set) << "stimulus " << at;
      }
    }
  }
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

TEST(Inheritance, AStimulusThatEndsWhereAnotherBeginsKeepsItsOverride) {
  for (const std::string name : {"", "name = 'a', "}) {
    const Origin origin(file_of({name + "rate = 5"}), "stimulus.0.delay=7");
    const toml::table branch = origin.branch(file_of({"rate = 6, start = 30", name + "rate = 5, stop = 30"}));
    EXPECT_FALSE(branch["stimulus"][0]["delay"]);
    EXPECT_TRUE(branch["stimulus"][1]["delay"] == 7);
  }
}

}  // namespace
}  // namespace spikemux::sim
