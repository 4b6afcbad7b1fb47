// Sections that take the same random numbers, through their `draws`.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

inline bool draws_pairs(Rule rule) {
  return rule != Rule::all_to_all && rule != Rule::one_to_one && rule != Rule::from_file;
}

/// Whether it is a Poisson stimulus whose train depends on a delay: its own, or an earlier twin's.
bool is_drawn_by_arrival(const Stimulus& stimulus);

/// The first step, not before `from`, for which it draws spikes. Past max_step if there is none.
std::int64_t first_drawing_step(const StimulusSignal& signal, std::int64_t from = 0);

/// The twin with the lowest decides the train. The digest is of its delays.
using TwinsTurn = std::tuple<std::int64_t, bool, Step, Digest>;
TwinsTurn turn_of(const Model& model, const Stimulus& twin);

/// Refuses a section whose position is the stream of another one's `draws`, since it has not asked to be a
/// twin. Gives Poisson twins with different delays their Stimulus::earlier_twins.
void match_twins(const Table& document, Model& model);

}  // namespace spikemux::sim
