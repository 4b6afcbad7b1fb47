#include "launch/rank/share_room.hpp"

#include <algorithm>

#include "simulator/engine/plan/fullest.hpp"

namespace spikemux::launch {
namespace {

constexpr int most_trials = 16;
/// A taker that is too full takes at least this part less, since shares must change by a shard to act.
constexpr double least_cut = 0.2;

/// The ranks that give neurons away keep that `amount` of them.
void leave_with_givers(double amount, const Shares& present, Shares& wanted) {
  double given = 0;
  for (Rank rank = 0; rank < wanted.size(); ++rank) given += std::max(0.0, present[rank] - wanted[rank]);
  for (Rank rank = 0; rank < wanted.size(); ++rank)
    wanted[rank] += std::max(0.0, present[rank] - wanted[rank]) * std::min(1.0, amount / given);
}

}  // namespace

Shares within_room(const sim::Model& model, const Placement& equal, double growth, const Shares& present,
                   Shares wanted, const PlacementFor& placement_for) {
  const double limit = growth * std::ranges::max(sim::learned_doubles_by_rank(model, equal));
  if (limit == 0 || wanted == present) return wanted;
  // An eviction may have left a rank more than that.
  const std::vector<double> held = sim::learned_doubles_by_rank(model, placement_for(present));
  for (int trial = 0; trial < most_trials; ++trial) {
    const std::vector<double> weights = sim::learned_doubles_by_rank(model, placement_for(wanted));
    bool fits = true;
    double refused = 0;
    for (Rank rank = 0; rank < wanted.size(); ++rank) {
      if (weights[rank] <= std::max(limit, held[rank])) continue;
      fits = false;
      const double part = std::clamp((weights[rank] - limit) / (weights[rank] - held[rank]), least_cut, 1.0);
      const double cut = part * std::max(0.0, wanted[rank] - present[rank]);
      wanted[rank] -= cut;
      refused += cut;
    }
    if (fits) return wanted;
    if (refused == 0) break;
    leave_with_givers(refused, present, wanted);
  }
  return present;
}

}  // namespace spikemux::launch
