#include "simulator/model/by_source.hpp"

#include <cfloat>
#include <utility>

#include "simulator/model/projection_space.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

/// With fewer, a target could not choose among enough candidates.
constexpr std::uint32_t fewest_sources = 32;
/// Below it, a spike would visit thousands of tiles for each synapse.
constexpr double least_density = 1e-6;
/// The others are drawn again at every spike.
constexpr double fewest_good_tries = 0.1;
/// With far more, nearly every tile would have a tie between marks.
constexpr std::uint64_t largest_indegree = 1000000;

/// The mean number of synapses of a pair, or 0 if the rule cannot be drawn by source.
double density_of(const Projection& projection) {
  const double per_source = static_cast<double>(projection.count) / projection.sources.size;
  if (projection.rule == Rule::fixed_indegree) return projection.count <= largest_indegree ? per_source : 0;
  if (projection.rule == Rule::fixed_total_number) return per_source / projection.targets.size;
  return projection.rule == Rule::pairwise_bernoulli ? projection.probability : 0;
}

bool is_plain(const Distribution& distribution) {
  return !distribution.expression && !distribution.draws &&
         share_of_good_tries(distribution) >= fewest_good_tries;
}

/// A delay out of range would otherwise stop the run at some spike, and not at its start.
bool has_safe_delays(const Model& model, const Projection& projection) {
  const ValueRange delays_ms = range_of(projection.delay_ms);
  return delay_in_steps(delays_ms.low, model.step_ms) >= 1 &&
         delay_in_steps(delays_ms.high, model.step_ms) <= max_delay_steps;
}

/// A drawn lognormal is a power of 2 times its scale, and each of the two is a float32.
bool fits_float32(Distribution distribution) {
  if (distribution.kind != Distribution::Kind::lognormal) return true;
  const double scale = std::abs(std::exchange(distribution.scale, 1));
  const ValueRange powers = range_of(distribution);
  return scale == 0 || (scale >= FLT_MIN && scale <= FLT_MAX && powers.high <= 0x1p127 &&
                        (powers.low >= 0x1p-125 || scale <= 1));
}

bool can_be_drawn(const Model& model, const Projection& projection) {
  if (projection.sources.size < fewest_sources || projection.gaps || is_uneven(projection) ||
      has_trace(model.synapse_types[projection.type]))
    return false;
  const double density = density_of(projection);
  return density >= least_density && density <= (may_repeat_pairs(projection) ? 1 : 0.5) &&
         is_plain(projection.weight_before_gain) && is_plain(projection.delay_ms) &&
         has_safe_delays(model, projection);
}

}  // namespace

void wire_by_source(Model& model) {
  for (Projection& projection : model.projections) {
    const bool fits = fits_float32(projection.weight_before_gain) && fits_float32(projection.delay_ms);
    projection.by_source =
        can_be_drawn(model, projection) && (fits || model.quirks.has(Quirk::clamped_lognormals));
    if (projection.by_source) note_set_weights(model, projection);  // which refuses any
  }
}

}  // namespace spikemux::sim
