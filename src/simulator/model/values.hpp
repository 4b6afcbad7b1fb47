// Reads numbers that may be distributions, and times.
#pragma once

#include "simulator/model/fields.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

Distribution read_distribution(const Field& field);
Distribution read_weight(const Field& field);
Distribution read_delay(const Field& field, double step_ms);
/// A number, or a table with `from` and `to`.
Gain read_gain(const Field& field);
Rescaling read_rescaling(const Field& field, double step_ms);
/// The `draws` of a section or a distribution. Only a stimulus's has a `start`, and so needs `step_ms`.
std::optional<Draws> read_draws(const Table& owner, std::optional<double> step_ms = {});
/// A time on the grid, from 0 to max_step.
Step read_time(const Field& field, double step_ms);

/// A section's `start` and `stop`.
std::pair<Step, Step> read_window(const Table& table, double step_ms);

/// The share of the draws that are less than `value`.
double share_below(const Distribution& distribution, double value);
/// The smallest delay that its `min` allows.
Step shortest_delay(const Distribution& delay_ms, double step_ms);

}  // namespace spikemux::sim
