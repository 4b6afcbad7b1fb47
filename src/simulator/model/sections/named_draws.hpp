// With `draws = "by-name"`, a section's random numbers go by its name and by the place in its population, so
// that no other section bears on them. This spells that out as streams and Draws, which all simulators obey.
// Each function leaves other models alone. See journal/draws-by-name.md.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

bool asks_for_draws_by_name(const Table& document);

/// Before its values are read. `model` has the earlier populations.
void name_draws(const Table& section, const Model& model, Population& population);
void name_draws(const Table& section, const Model& model, Stimulus& stimulus);
/// Refuses one that draws for the neurons of several populations.
void name_draws(const Table& section, const Model& model, Projection& projection);

/// Makes the `first_id` of these draws a place in the population.
void count_within(const Population& population, const Model& model, std::optional<Draws>& draws);

}  // namespace spikemux::sim
