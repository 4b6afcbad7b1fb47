// What the titles in an edge file's header mean.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulator/neurons/neuron_model.hpp"

namespace spikemux::conversion {

/// Empty for a parrot's.
std::string_view unit_of(sim::WeightEffect effect);
/// Empty if the title is not "weight" with one of those units.
std::optional<sim::WeightEffect> weight_effect_in(std::string_view title);

/// For a header that was split at spaces: joins the words of one title, as of "weight (pA)".
std::vector<std::string> join_words(const std::vector<std::string>& words);

enum class TitleMatch { none, same, in_another_unit };

/// Whether a title names a synapse's parameter, in any letter case and with or without a unit.
TitleMatch match_parameter(std::string_view title, std::string_view parameter);

/// Whether it has letters of another script than the Latin one, which letters_of() leaves out.
bool has_other_script(std::string_view title);
/// The same for kana, wide letters, and the East Asian signs that hold a whole unit.
bool has_unit_symbol(std::string_view title);

}  // namespace spikemux::conversion
