#include "simulator/model/edges/edge_title.hpp"

#include <algorithm>
#include <cctype>
#include <map>
#include <span>

#include "simulator/model/edges/cells.hpp"

namespace spikemux::sim {
namespace {

// clang-format off
/// Of the synapse models of NEST 3.11 that do not exist here.
constexpr std::string_view foreign_parameters[] = {
    "A_minus", "A_plus", "Aminus_triplet", "Aplus_triplet", "Kplus_triplet", "P", "Wmax", "Wmin", "a", "a_acausal",
    "a_causal", "a_thresh_th", "a_thresh_tl", "average_gradient", "axonal_delay", "b", "batch_size", "beta", "c",
    "configbit", "delta_P", "dendritic_delay", "diffusion_factor", "drift_factor", "driver_readout_time", "eta",
    "init_flag", "lookuptable", "mu_minus", "mu_plus", "n", "next_readout_time", "no_synapses",
    "optimize_each_step", "optimizer", "p_transmit", "readout_cycle_duration", "reset_pattern",
    "synapses_per_driver", "tau", "tau_Delta", "tau_P", "tau_c", "tau_m_readout", "tau_minus_stdp", "tau_n",
    "tau_plus_triplet", "tau_psc", "tau_x", "volume_transmitter", "weight_per_lut_entry", "x_bar", "y"};
// clang-format on
constexpr std::string_view units[] = {"ms",    "msec", "s",  "sec", "us", "\u00b5s", "\u03bcs",
                                      "steps", "pa",   "na", "ua",  "mv", "uv",      "ns"};
/// Beside one of these words, x and y are coordinates, as in source_x and x (mm).
constexpr std::string_view words_of_places[] = {"source",   "target",   "pre",          "post",   "pos",
                                                "position", "distance", "displacement", "m",      "cm",
                                                "mm",       "um",       "\u00b5m",      "\u03bcm"};
/// Parameters whose names are also used for much else.
constexpr std::string_view everyday_letters[] = {"a", "b",     "c",    "n",   "P",      "u",  "x",
                                                 "y", "alpha", "beta", "eta", "lambda", "mu", "tau"};
constexpr std::size_t most_words_of_a_name = 4;

bool is_one_of(std::string_view text, std::span<const std::string_view> list) {
  return std::ranges::find(list, text) != list.end();
}

/// By their plain_name(). U and u share one, so the very spelling is a key too.
const std::map<std::string, std::string_view>& known_names() {
  static const auto known = [] {
    std::map<std::string, std::string_view> names = {
        {"synapsemodel", "synapse_model"}, {"synapsetype", "synapse_model"},
        {"synmodel", "syn_type"},          {"syntype", "syn_type"},
        {"receptor", "receptor_type"},     {"receptortype", "receptor_type"},
        {"rport", "receptor_type"}};
    const auto add = [&](std::string_view name, auto... /*its value*/) {
      names.emplace(plain_name(name), name);
      names[std::string(name)] = name;
    };
    std::ranges::for_each(edge_columns, add);
    std::ranges::for_each(foreign_parameters, add);
    for (const SynapseModel& model : synapse_models) for_each_parameter(model, add);
    return names;
  }();
  return known;
}

/// A word is a run of letters, and ends before a capital that follows a small letter.
std::vector<std::string_view> words_of(std::string_view text) {
  std::vector<std::string_view> words;
  const auto is_letter = [](unsigned char sign) { return sign >= 0x80 || std::isalpha(sign) != 0; };
  unsigned char before = 0;
  for (std::size_t at = 0; at < text.size(); before = text[at++]) {
    const unsigned char sign = text[at];
    if (!is_letter(sign)) continue;
    if (!is_letter(before) || (std::islower(before) != 0 && std::isupper(sign) != 0))
      words.push_back(text.substr(at, 0));
    words.back() = {words.back().data(), words.back().size() + 1};
  }
  return words;
}

/// Whether other words of the title give `name` a meaning of its own, as in p value.
bool means_something_else(std::string_view name, std::string_view title, const SynapseModel& model) {
  const auto has_meaning = [](std::string_view word) {
    return !is_unit(word) && !plain_name(word).starts_with("param");
  };
  return is_one_of(name, everyday_letters) && !synapse_parameter(model, name) &&
         std::ranges::count_if(words_of(title), has_meaning) > 1;
}

/// Tables add words to a parameter's name, as in params.U and U_x. The longest run of words that is one
/// counts.
EdgeTitle title_by_words(const std::string& text, const SynapseModel& model) {
  const std::vector<std::string_view> words = words_of(text);
  for (std::size_t length = most_words_of_a_name; length > 0; --length) {
    for (std::size_t first = 0; first + length <= words.size(); ++first) {
      const std::string_view name = known_name({words[first].begin(), words[first + length - 1].end()});
      if (name.empty() || is_one_of(name, edge_columns) || means_something_else(name, text, model)) continue;
      const auto rest = std::span(words).subspan(first + length);
      const auto unit = std::ranges::find_if(rest, is_unit);
      return {text, name, unit == rest.end() ? "" : plain_name(*unit)};
    }
  }
  return {text};
}

/// A unit stands in brackets or after a slash, or else it is a known one at the end.
EdgeTitle read_title(const std::string& text, const SynapseModel& model) {
  if (const std::string_view name = known_name(text); !name.empty()) return {text, name};
  if (const std::size_t opening = text.find_first_of("([/"); opening != std::string::npos) {
    const std::string_view name = known_name(text.substr(0, opening));
    if (!name.empty() && !means_something_else(name, text, model))
      return {text, name, plain_name(text.substr(opening))};
  }
  const std::string plain = plain_name(text);
  for (const std::string_view unit : units) {
    if (!plain.ends_with(unit) || plain.size() < unit.size() + 2) continue;
    if (const auto name = known_name(plain.substr(0, plain.size() - unit.size())); !name.empty())
      return {text, name, std::string(unit)};
  }
  return title_by_words(text, model);
}

}  // namespace

bool EdgeTitle::is_further() const { return !is_one_of(name, edge_columns); }

bool is_unit(std::string_view word) { return is_one_of(plain_name(word), units); }

std::string_view known_name(std::string_view text) {
  for (const std::string& key : {std::string(without_blanks(text)), plain_name(text)}) {
    if (const auto found = known_names().find(key); found != known_names().end()) return found->second;
  }
  return {};
}

EdgeTitle title_from(const std::string& text, const SynapseModel& model) {
  EdgeTitle title = read_title(text, model);
  const auto is_of_place = [](std::string_view word) { return is_one_of(plain_name(word), words_of_places); };
  if ((title.name == "x" || title.name == "y") && std::ranges::any_of(words_of(text), is_of_place))
    return {text};
  return title;
}

}  // namespace spikemux::sim
