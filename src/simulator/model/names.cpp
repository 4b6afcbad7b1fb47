#include "simulator/model/names.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <numeric>

namespace spikemux::sim {
namespace {

constexpr std::size_t longest_shown = 60;
constexpr std::size_t most_listed = 16;

/// What NEST's users are likely to ask for.
constexpr std::string_view unsupported_names =
    " parrot_neuron_ps izhikevich ignore_and_fire spike_train_injector mat2_psc_exp siegert_neuron"
    " stdp_synapse stdp_synapse_hom stdp_triplet_synapse stdp_dopamine_synapse stdp_pl_synapse_hom_hpc"
    " static_synapse_hpc static_synapse_hom_w tsodyks_synapse tsodyks_synapse_hom quantal_stp_synapse"
    " bernoulli_synapse clopath_synapse cont_delay_synapse vogels_sprekeler_synapse gap_junction"
    " ac_generator sinusoidal_poisson_generator"
    " poisson_generator_ps pulsepacket_generator mip_generator"
    " voltmeter spike_recorder weight_recorder"
    " fixed_outdegree symmetric_pairwise_bernoulli pairwise_poisson exponential"
    " receptor_type make_symmetric mask positions delta rho frozen"
    " std_mod frequency phase origin precise_times allow_offgrid_times spike_weights spike_multiplicities ";
constexpr std::string_view unsupported_families[] = {"iaf_cond_", "iaf_psc_exp_", "iaf_psc_alpha_", "aeif_",
                                                     "hh_",       "glif_",        "iaf_psc_delta_", "gif_"};

bool is_unsupported_nest_feature(std::string_view name) {
  return unsupported_names.find(fmt::format(" {} ", name)) != std::string_view::npos ||
         std::ranges::any_of(unsupported_families, [&](auto family) { return name.starts_with(family); });
}

/// The edit distance, without regard to letter case.
std::size_t distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : a) {
    std::size_t diagonal = row[0]++;
    for (std::size_t j = 0; j < b.size(); ++j) {
      const bool differs = std::tolower(letter) != std::tolower(static_cast<unsigned char>(b[j]));
      const std::size_t best = std::min({diagonal + differs, row[j] + 1, row[j + 1] + 1});
      diagonal = row[j + 1];
      row[j + 1] = best;
    }
  }
  return row.back();
}

std::string_view nearest(std::string_view name, const Names& known) {
  name = name.substr(0, longest_shown);
  return std::ranges::min(known, {}, [&](std::string_view candidate) {
    const bool extends = candidate.starts_with(name) || name.starts_with(candidate);
    return distance(name, candidate.substr(0, longest_shown)) * (extends ? 1 : 3);
  });
}

}  // namespace

std::string describe_unknown(std::string_view kind, std::string_view name, const Names& known) {
  const std::string choices =
      known.size() > most_listed
          ? ""
          : fmt::format(" (known here: {})", known.empty() ? "none" : fmt::to_string(fmt::join(known, ", ")));
  if (is_unsupported_nest_feature(name)) {
    return fmt::format("NEST's {} is not supported as a {}{}", in_quotes(name), kind, choices);
  }
  const std::string guess = known.empty() ? "" : "; did you mean " + in_quotes(nearest(name, known)) + "?";
  return fmt::format("unknown {} {}{}{}", kind, in_quotes(name), guess, choices);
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
