// The vectorised steps of drawing connections. Each may write up to max_lanes elements past its count.
#pragma once

#include <span>

#include "simulator/model/model.hpp"
#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

/// Consecutive connections onto one target. A projection numbers each target's from 0: that is the counter.
struct TargetRun {
  std::uint32_t position;
  SourceId neuron;
  std::uint32_t first_counter;
  std::uint32_t count;
  std::uint32_t base;  ///< A connection's rank, or the limit of its rank, is base + slope * counter.
};

inline RandomKey wiring_key(const Model& model, const Projection& projection, Purpose purpose) {
  return RandomKey{model.seed, purpose, projection.stream}.with_draws(projection.draws);
}

using Words = std::array<Column<std::uint32_t>, 4>;

/// One element of each output for each connection of the runs.
void expand_runs(std::span<const TargetRun> runs, std::uint32_t slope, Sites& sites,
                 Column<std::uint32_t>& ranks, std::uint32_t* positions);

/// Replaces each limit by a rank below it: the whole part of limit * fraction, where words 0 and 3 are the
/// fraction. With 64 bits, no rank's probability is off by more than 2^-64, so none need be drawn again.
void pick_ranks(std::size_t size, const Words& words, Column<std::uint32_t>& ranks);

/// With `skip_self`, the pools lack their own target.
void ranks_to_sources(const Sites& sites, const Column<std::uint32_t>& ranks, SourceId first_source,
                      bool skip_self, SourceId* sources);

/// The failures before a success, where `log_failure` is the logarithm of a failure's probability. They are
/// still to be rounded down, and at most 2^32.
void draw_gaps(const RandomKey& key, const Sites& sites, double log_failure, Column<double>& gaps);

void to_weights(std::size_t size, const Column<double>& values, float* weights);

/// delay_in_steps(). False if any is outside 1 ... max_delay_steps.
bool to_delays(std::size_t size, const Column<double>& delays_ms, double step_ms, Step* delays);

}  // namespace spikemux::sim
