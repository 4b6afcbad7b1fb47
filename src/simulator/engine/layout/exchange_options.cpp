#include "simulator/engine/layout/exchange_options.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/layout/input_geometry.hpp"
#include "simulator/engine/layout/share.hpp"
#include "simulator/model/projection_space.hpp"
#include "simulator/numerics/expression.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// Shared rows need a chunk for each worker and open queue. With very long delays and many workers those are
/// mostly empty, and take more memory than the process's synapses.
bool affords_chunks(double chunks, double synapses) {
  constexpr double chunk_bytes = 1300;  // the smallest
  constexpr double synapse_bytes = 6;
  constexpr double negligible_bytes = 256e6;
  return chunks * chunk_bytes <= std::max(negligible_bytes, synapses * synapse_bytes);
}

/// The processes must name the same sharing, whatever their cores, so this cost steers it.
double handover_cost(const InputGeometry::Process& process, double synapses, double mean_delay,
                     const InputGrid& grid, const DeliveryLimits& limits) {
  constexpr double prohibitive = 1e9;
  // A worker that appends to more queues loses their pages from its TLB.
  constexpr double most_cheap_queues = 2048;
  // Where no ring fits, every delivery is queued anyway, and only a way to another cache is extra.
  constexpr double workers_per_cache = 8;
  const double of_queued_delivery = 0.4 * std::max(0.0, 1 - workers_per_cache / process.workers);
  const bool is_queued = !process.ring_fits(grid, limits) &&
                         process.open_queues(process.longest_delay, grid, limits) <= most_cheap_queues;
  return std::min(prohibitive, (is_queued ? of_queued_delivery : 1) +
                                   lane_cost(process, synapses, mean_delay, grid, limits));
}

}  // namespace

double lane_cost(const InputGeometry::Process& process, double synapses, double mean_delay,
                 const InputGrid& grid, const DeliveryLimits& limits) {
  const double chunks = process.workers * process.open_queues(2 * mean_delay, grid, limits);
  if (!process.may_share_rows() || !affords_chunks(chunks, synapses)) return infinity;
  // In each interval a tile reads one lane of each worker, however few deliveries that holds.
  constexpr double of_lane = 130;
  const double lanes = process.workers * process.open_queues(1, grid, limits);
  const double deliveries = usual_activity * std::max(1.0, synapses) * process.interval_steps;
  return of_lane * lanes / deliveries;
}

Step delay_bound(const Model& model) {
  Step bound = 0;
  for (const Projection& projection : model.projections)
    bound = std::max(bound, bounds_of(model, projection).max_delay);
  return bound;
}

Step delay_reached(const Model& model, double processes) {
  Step reached = 0;
  for (const Projection& projection : model.projections) {
    const Distribution& delay = projection.delay_ms;
    const ProjectionBounds bounds = bounds_of(model, projection);
    const bool is_lognormal = delay.kind == Distribution::Kind::lognormal;
    // So many synapses for each process leave none without one.
    const double enough = 10 * processes;
    if (projection.targets.size < processes || projection.gaps || is_uneven(projection) ||
        bounds.expected_connections < enough)
      continue;
    double steps =
        bounds.max_delay - (bounds.max_delay - bounds.min_delay) * enough / bounds.expected_connections;
    if (projection.rule == Rule::from_file) {
      const std::vector<Step>& delays = projection.file.long_delays;
      steps = delays[std::min<std::size_t>(std::ilogb(enough) + 1, delays.size() - 1)];
    } else if (delay.expression) {
      steps = bounds.min_delay;
    } else if (is_lognormal || delay.kind == Distribution::Kind::normal) {
      // The largest of n normal draws lies about 0.5 below the root.
      const double z = std::sqrt(2 * std::log1p(bounds.expected_connections / processes)) - 1.5;
      const double drawn = delay.mean + z * delay.std;
      steps = (is_lognormal ? std::exp(drawn) : drawn) * delay.scale / model.step_ms;
    }
    reached =
        std::max(reached, static_cast<Step>(std::clamp<double>(steps, bounds.min_delay, bounds.max_delay)));
  }
  return reached;
}

double mean_delay_steps(const Model& model, const Projection& projection) {
  const Distribution& delay = projection.delay_ms;
  const ProjectionBounds bounds = bounds_of(model, projection);
  if (projection.rule == Rule::from_file || delay.kind == Distribution::Kind::uniform) {
    return (bounds.min_delay + bounds.max_delay) / 2.0;
  }
  if (delay.expression) return delay.expression->sample().mean / model.step_ms;
  const double ms = delay.kind == Distribution::Kind::lognormal
                        ? std::exp(delay.mean + delay.std * delay.std / 2)
                        : delay.mean;
  return std::clamp<double>(ms * delay.scale / model.step_ms, bounds.min_delay, bounds.max_delay);
}

Thread even_threads(const EngineOptions& options, Worker workers) {
  if (options.compression == Compression::off || options.threads < workers) return options.threads;
  return options.threads / workers * workers;
}

ExchangeOptions exchange_options(const Model& model, const Placement& placement, Worker workers,
                                 const RowTypes& row_types, const EngineOptions& options) {
  double connections = 0;
  double delay_steps = 0;  // summed over connections
  for (const Projection& projection : model.projections) {
    const double own = bounds_of(model, projection).expected_connections;
    connections += own;
    if (own > 0) delay_steps += own * mean_delay_steps(model, projection);
  }
  const double synapses = connections / placement.processes();
  const Thread threads = even_threads(options, workers);
  const InputGeometry::Process process = {Share::largest(placement.largest_count(), 1, threads, workers),
                                          workers, model.interval_steps, delay_bound(model),
                                          PortCounts(model)};
  return {.placement = placement,
          .threads = threads,
          .synapse_types = row_types.size(),
          .compression = options.compression,
          .sharing = options.sharing,
          .expected_connections = static_cast<std::uint64_t>(synapses),
          .fewest_early_deliveries = options.fewest_early_deliveries,
          .handover_cost = handover_cost(process, synapses, delay_steps / std::max(1.0, connections),
                                         InputGrid(model), options.delivery),
          .hubs = options.hubs,
          // Drawing waits for the last spike, and is slower in several passes.
          .pulls_in_parts = !has_drawn_synapses(model)};
}

}  // namespace spikemux::sim
