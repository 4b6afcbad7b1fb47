// Tells the stored runs that got wrong weights or shared numbers from releases up to 0.7.1. Each function
// takes the model of a run that such a release began, with its `origin` if it is a branch.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::conversion {

/// Of the projections whose gain in the origin is a script's.
using Positions = std::set<std::size_t>;

/// Whether a projection's weights depend on whether its gain `before` was a script's or a plain one.
bool replaces_gain(const sim::Model& model, std::size_t projection, const sim::Gain& before);

/// For a branch of a script's run: whether it divided learned weights by a gain that had never multiplied
/// them.
bool divided_by_an_idle_gain(const sim::Model& model, const Positions& of_script);

/// For a branch of a script's run: whether its gain undid static weights that the script had set.
bool undid_a_scripts_weights(const sim::Model& model, const Positions& of_script);

/// Whether it has a `rescale` for its own time that does not act.
bool ignores_a_rescale(const sim::Model& model);

/// Whether two populations draw the same numbers.
bool shares_random_numbers(const sim::Model& model);

/// Whether a gain of its own or of an origin lists a pair less often than that has connections. It draws
/// those.
bool missed_multapses(const sim::Model& model);

/// Whether some static weight has digits below the plain grid. It draws the weights that may, and says yes if
/// they are too many to try.
bool rounded_small_weights(const sim::Model& model);

}  // namespace spikemux::conversion
