#include "simulator/model/values/names.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <span>

namespace spikemux::sim {
namespace {

constexpr std::size_t longest_shown = 60;
constexpr std::size_t most_listed = 20;

/// What NEST's users are likely to ask for.
constexpr std::string_view unsupported_names =
    " parrot_neuron_ps izhikevich ignore_and_fire spike_train_injector siegert_neuron"
    " stdp_dopamine_synapse stdp_pl_synapse_hom_hpc"
    " static_synapse_hpc static_synapse_hom_w tsodyks_synapse_hom quantal_stp_synapse"
    " bernoulli_synapse clopath_synapse cont_delay_synapse gap_junction"
    " ac_generator sinusoidal_poisson_generator"
    " poisson_generator_ps pulsepacket_generator mip_generator"
    " voltmeter weight_recorder"
    " symmetric_pairwise_bernoulli pairwise_poisson exponential"
    " make_symmetric mask positions delta rho frozen"
    " std_mod frequency phase origin precise_times allow_offgrid_times spike_weights spike_multiplicities ";
constexpr std::string_view unsupported_families[] = {"iaf_cond_", "iaf_psc_exp_", "iaf_psc_alpha_", "aeif_",
                                                     "hh_",       "glif_",        "iaf_psc_delta_", "gif_"};

bool is_unsupported_nest_feature(std::string_view name) {
  return unsupported_names.find(fmt::format(" {} ", name)) != std::string_view::npos ||
         std::ranges::any_of(unsupported_families, [&](auto family) { return name.starts_with(family); });
}

/// What NEST, PyNN or habit call a thing that has another name here, where `known` is among the choices.
struct Advice {
  std::string_view names;  ///< Between spaces, as plain() spells them.
  std::string_view known;
  std::string_view text = {};  ///< If `known` is not simply the other name.
};

constexpr Advice advice[] = {{" taum ", "g_L", "this model takes g_L = C_m / tau_m, in nS"},
                             {" gl ", "tau_m", "this model takes tau_m = C_m / g_L, in ms"},
                             {" cm ", "C_m", "did you mean 'C_m'? It is in pF"},
                             {" ioffset ", "I_e", "did you mean 'I_e'? It is in pA"},
                             {" vrest ", "E_L"},
                             {" vthresh vthreshold theta ", "V_th"},
                             {" vinit ", "V_m"},
                             {" tauref taurefrac ", "t_ref"},
                             {" tausyne tauex ", "tau_syn_ex"},
                             {" tausyni tauin ", "tau_syn_in"},
                             {" ereve ", "E_ex"},
                             {" erevi ", "E_in"},
                             {" amplitudes ", "amplitude_values"},
                             {" rates ", "rate_values"},
                             {" params ", "start", "its keys stand in the section itself"},
                             {" recordto ", "record_from", "samples always go to the run's record"},
                             {" spikerecorder ", "multimeter", "spikes are recorded without one"},
                             {" duration simtime ", "duration_ms"},
                             {" resolution dt step ", "step_ms"},
                             {" rngseed ", "seed"},
                             {" synapsemodel ", "synapse_type"},
                             {" sigma ", "std"},
                             {" low ", "min"},
                             {" high ", "max"}};

/// In lower case and without underscores.
std::string plain(std::string_view name) {
  std::string letters;
  for (const unsigned char letter : name) {
    if (letter != '_') letters += static_cast<char>(std::tolower(letter));
  }
  return letters;
}

/// Whether one letter is added, lost or replaced, or two neighbours are swapped.
bool is_one_slip_apart(std::string_view a, std::string_view b) {
  for (; !a.empty() && b.starts_with(a.front()); b.remove_prefix(1)) a.remove_prefix(1);
  for (; !a.empty() && b.ends_with(a.back()); b.remove_suffix(1)) a.remove_suffix(1);
  return std::max(a.size(), b.size()) <= 1 || (a.size() == 2 && b == std::string{a[1], a[0]});
}

/// Only a slip in a word counts. In a symbol, another letter is another quantity, as in g_ex and E_ex.
bool is_misspelling(std::string_view name, std::string_view known) {
  constexpr std::size_t shortest_word = 4;
  if (plain(name) == plain(known)) return true;
  const std::size_t slip = std::ranges::mismatch(name, known).in2 - known.begin();
  const std::size_t first = slip == 0 ? 0 : known.rfind('_', slip - 1) + 1;
  const std::string_view word = known.substr(first, known.find('_', first) - first);
  return word.size() >= shortest_word && is_one_slip_apart(name, known);
}

/// Empty unless it is clear what was meant, since whoever follows a wrong hint gets a run without a warning.
std::string hint_for(std::string_view name, const Names& known) {
  const auto ask = [](std::string_view meant) { return "did you mean " + in_quotes(meant) + "?"; };
  for (const Advice& each : advice) {
    if (each.names.find(fmt::format(" {} ", plain(name))) != std::string_view::npos &&
        std::ranges::count(known, each.known) > 0)
      return each.text.empty() ? ask(each.known) : std::string(each.text);
  }
  const auto fits = [&](std::string_view candidate) { return is_misspelling(name, candidate); };
  return std::ranges::count_if(known, fits) == 1 ? ask(*std::ranges::find_if(known, fits)) : "";
}

}  // namespace

std::string describe_unknown(std::string_view kind, std::string_view name, const Names& known) {
  const std::span listed = std::span(known).first(std::min(known.size(), most_listed));
  const std::string choices =
      fmt::format(" (known here: {}{})", known.empty() ? "none" : fmt::to_string(fmt::join(listed, ", ")),
                  listed.size() < known.size() ? ", ..." : "");
  if (is_unsupported_nest_feature(name)) {
    return fmt::format("NEST's {} is not supported as a {}{}", in_quotes(name), kind, choices);
  }
  const std::string hint = hint_for(name, known);
  return fmt::format("unknown {} {}{}{}{}", kind, in_quotes(name), hint.empty() ? "" : "; ", hint, choices);
}

std::string in_quotes(std::string_view text) {
  std::string shown;
  for (const unsigned char byte : text) {
    const bool starts_character = (byte & 0xc0) != 0x80;
    if (shown.size() >= longest_shown + (starts_character ? 0 : 3)) return "'" + shown + "...'";
    shown += std::iscntrl(byte) ? fmt::format("\\x{:02x}", byte) : std::string(1, static_cast<char>(byte));
  }
  return "'" + shown + "'";
}

}  // namespace spikemux::sim
