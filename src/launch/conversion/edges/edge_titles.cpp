#include "launch/conversion/edges/edge_titles.hpp"

#include <algorithm>

#include "launch/conversion/edges/csv.hpp"

namespace spikemux::conversion {
namespace {

// In the form of letters_of(), which leaves only the s of µs.
constexpr std::string_view milliseconds[] = {"ms", "msec", "inms"};
constexpr std::string_view other_units[] = {"s",  "sec", "ins", "us", "ns", "ps",
                                            "pa", "na",  "ua",  "mv", "uv", "steps"};
constexpr std::string_view titles_of_two_words[] = {"synapsemodel", "synapsetype", "receptortype"};

bool has_unit(std::string_view letters) {
  return letters == "weight" || letters == "delay" || letters == "wmax" || letters.starts_with("tau");
}

bool continues(std::string_view title, std::string_view word) {
  const auto is_open = [&](char opening, char closing) {
    return std::ranges::count(title, opening) > std::ranges::count(title, closing);
  };
  if (is_open('(', ')') || is_open('[', ']') || title.ends_with('/') || title.ends_with(" in")) return true;
  if (word.find_first_of("([/") == 0) return true;
  const std::string first = letters_of(title), second = letters_of(word);
  // A lone s may as well be a column.
  const bool is_unit = is_among(second, milliseconds) || (is_among(second, other_units) && word.size() > 1);
  return is_among(first + second, titles_of_two_words) || (has_unit(first) && (is_unit || word == "in"));
}

}  // namespace

std::string_view unit_of(sim::WeightEffect effect) {
  switch (effect) {
    case sim::WeightEffect::potential:
      return "mV";
    case sim::WeightEffect::current:
      return "pA";
    case sim::WeightEffect::conductance:
      return "nS";
    case sim::WeightEffect::none:
      break;
  }
  return {};
}

std::optional<sim::WeightEffect> weight_effect_in(std::string_view title) {
  for (const auto effect :
       {sim::WeightEffect::potential, sim::WeightEffect::current, sim::WeightEffect::conductance}) {
    if (letters_of(title) == "weight" + letters_of(unit_of(effect))) return effect;
  }
  return {};
}

std::vector<std::string> join_words(const std::vector<std::string>& words) {
  std::vector<std::string> titles;
  for (const std::string& word : words) {
    if (!titles.empty() && continues(titles.back(), word)) {
      titles.back() += ' ' + word;
    } else {
      titles.push_back(word);
    }
  }
  return titles;
}

bool has_other_script(std::string_view title) {
  // In UTF-8: from Greek to the Indic scripts, and from CJK to Hangul. The rest is mostly spaces and
  // punctuation.
  return std::ranges::any_of(title, [](unsigned char lead) {
    return (lead >= 0xcd && lead <= 0xe1) || (lead >= 0xe4 && lead <= 0xed);
  });
}

bool has_unit_symbol(std::string_view title) {
  for (std::size_t at = 0; at < title.size(); ++at) {
    const std::string_view sign = title.substr(at, 3);
    if ((sign >= "\u3040" && sign <= "\u3fff") || (sign >= "\uff21" && sign <= "\uff3a") ||
        (sign >= "\uff41" && sign <= "\uff5a"))
      return true;
  }
  return false;
}

TitleMatch match_parameter(std::string_view title, std::string_view parameter) {
  const std::string letters = letters_of(title), name = letters_of(parameter);
  // Δx is no x, and neither is a position such as x (mm).
  if (!has_unit(name)) return letters == name && is_ascii(title) ? TitleMatch::same : TitleMatch::none;
  if (!letters.starts_with(name)) return TitleMatch::none;
  const std::string_view unit = std::string_view(letters).substr(name.size());
  if (unit.empty() || is_among(unit, milliseconds)) return TitleMatch::same;
  const bool is_unit = is_among(unit, other_units) || title.find_first_of("([") != std::string_view::npos;
  return is_unit ? TitleMatch::in_another_unit : TitleMatch::none;
}

}  // namespace spikemux::conversion
