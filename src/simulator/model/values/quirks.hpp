// Departures from the manual that a model can ask for: NEST's, for a script, and those of earlier releases,
// so that their runs open as they were stored. See journal/quirks.md.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace spikemux::sim {

/// Wherever one changes a result, the model without it is refused or has another digest.
enum class Quirk : std::uint8_t {
  biased_redraws,
  inexact_powers,
  shared_port_draws,
  clamped_lognormals,
  nest_masks,
  undelayed_twins,
  shared_streams,
  weights_of_either_sign,
  redrawn_populations,
  ignored_streams,
  // Not so these, since only drawn values show whether they matter. A stored run's judgement draws them.
  missed_multapses,
  rounded_weights,
  nest_alpha_charge,
  loose_series,
  lowered_reset,
};

struct QuirkText {
  Quirk quirk;
  std::string_view name;
  std::string_view effect;  ///< On a run that it matters to.
};

inline constexpr QuirkText quirk_texts[] = {
    {Quirk::biased_redraws, "biased_redraws", "a redraw that holds another gave biased values"},
    {Quirk::inexact_powers, "inexact_powers", "a power such as 2**x was not exact for a whole x"},
    {Quirk::shared_port_draws, "shared_port_draws",
     "expressions with a position drew the same random numbers for all ports"},
    {Quirk::clamped_lognormals, "clamped_lognormals",
     "a lognormal with an extreme mean or scale was cut off when it was drawn by source"},
    {Quirk::nest_masks, "nest_masks",
     "a mask that wraps around may have missed neurons, or have made multapses that were not allowed"},
    {Quirk::undelayed_twins, "undelayed_twins",
     "Poisson stimuli with equal draws arrived together although their delays differ"},
    {Quirk::shared_streams, "shared_streams", "a section got the random numbers of another one's draws"},
    {Quirk::weights_of_either_sign, "weights_of_either_sign",
     "weights that learn may have begun with the other sign than their Wmax"},
    {Quirk::redrawn_populations, "redrawn_populations",
     "a population's old position as its stream did not keep its random parameters"},
    {Quirk::ignored_streams, "ignored_streams",
     "a section with draws got no new random numbers from its stream"},
    {Quirk::missed_multapses, "missed_multapses", "a gain that lists a pair set only one of its connections"},
    {Quirk::rounded_weights, "rounded_weights", "the smallest of its static weights may have lost digits"},
    {Quirk::nest_alpha_charge, "nest_alpha_charge",
     "an alpha-shaped current gave too much charge with a very long tau_m"},
    {Quirk::loose_series, "loose_series",
     "the errors of a conductance that lasts less than two steps may have passed their bound"},
    {Quirk::lowered_reset, "lowered_reset", "an aeif neuron adapted to a lower potential than its V_reset"},
};

class Quirks {
 public:
  constexpr Quirks() = default;
  constexpr Quirks(std::initializer_list<Quirk> quirks) {
    for (const Quirk quirk : quirks) add(quirk);
  }

  constexpr void add(Quirk quirk) { bits_ |= bit_of(quirk); }
  constexpr bool has(Quirk quirk) const { return (bits_ & bit_of(quirk)) != 0; }
  constexpr bool has_all(Quirks others) const { return with(others) == *this; }
  constexpr Quirks with(Quirks others) const {
    others.bits_ |= bits_;
    return others;
  }
  constexpr Quirks without(Quirks others) const {
    others.bits_ = bits_ & ~others.bits_;
    return others;
  }
  constexpr bool operator==(const Quirks&) const = default;

 private:
  static constexpr std::uint32_t bit_of(Quirk quirk) { return 1U << static_cast<unsigned>(quirk); }

  std::uint32_t bits_ = 0;
};

/// A script gets NEST's connections and charges, and numbers the steps of its draws itself.
inline constexpr Quirks script_quirks = {Quirk::nest_masks, Quirk::undelayed_twins,
                                         Quirk::weights_of_either_sign, Quirk::nest_alpha_charge};

}  // namespace spikemux::sim
