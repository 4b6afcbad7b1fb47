#include "launch/rank/move_plan.hpp"

#include <algorithm>

#include "launch/rank/gather.hpp"

namespace spikemux::launch {

Turnover Turnover::between(const Placement& from, const Placement& to, Rank rank) {
  const std::uint32_t before = from.count_on(rank);
  std::uint32_t staying = 0;
  for (std::uint32_t index = 0; index < before; ++index)
    staying += to.rank_of(from.source_at(rank, index)) == rank ? 1 : 0;
  const double whole = static_cast<double>(from.sources()) / from.processes();
  return {(before - staying) / whole, (to.count_on(rank) - staying) / whole};
}

void WeightCosts::take_worst(Communicator& communicator) {
  sending_s = std::ranges::max(gather(communicator, sending_s));
  replay_s = std::ranges::max(gather(communicator, replay_s));
}

}  // namespace spikemux::launch
