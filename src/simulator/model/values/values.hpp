// Reads numbers that may be distributions or expressions, and times.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {

/// The names that an expression may use beside its functions.
using Inputs = std::span<const ExpressionInput>;

Distribution read_distribution(const Field& field, Inputs inputs = {});
Distribution read_weight(const Field& field, Inputs inputs = {});
Distribution read_delay(const Field& field, double step_ms, Inputs inputs = {});
/// Of a field that is text.
std::shared_ptr<const Expression> read_expression(const Field& field, Inputs inputs);
/// Of an array that has so many `values`.
void require_one_for_each(const Field& field, std::size_t values, std::uint32_t neurons);
/// A number, or a table with `from` and `to`.
Gain read_gain(const Field& field);
Rescaling read_rescaling(const Field& field, double step_ms);
/// The `draws` of a section or a distribution. Only a stimulus's has a `start`, and so needs `step_ms`.
std::optional<Draws> read_draws(const Table& owner, std::optional<double> step_ms = {});
/// A time on the grid, from 0 to max_step.
Step read_time(const Field& field, double step_ms);

/// A section's `start` and `stop`.
std::pair<Step, Step> read_window(const Table& table, double step_ms);

/// The share of the draws that are less than `value`. For an expression it is 0 unless all are.
double share_below(const Distribution& distribution, double value);
/// The smallest delay that its `min` allows.
Step shortest_delay(const Distribution& delay_ms, double step_ms);

}  // namespace spikemux::sim
