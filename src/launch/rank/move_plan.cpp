#include "launch/rank/move_plan.hpp"

#include "launch/rank/gather.hpp"

namespace spikemux::launch {

Turnover Turnover::between(const Placement& from, const Placement& to, Rank rank) {
  const std::uint32_t before = from.count_on(rank);
  std::uint32_t staying = 0;
  for (std::uint32_t index = 0; index < before; ++index)
    staying += to.rank_of(from.source_at(rank, index)) == rank ? 1 : 0;
  const double whole = std::max(before, 1U);
  return {(before - staying) / whole, (to.count_on(rank) - staying) / whole};
}

WeightCosts::WeightCosts(const Replayer& host, const LiveMove& from_start, Rank ranks, Turnover turnover)
    : sending_s(turnover.leaving * static_cast<double>(host.replayable_bytes()) * sending_s_per_byte),
      replay_s(turnover.arriving * to_seconds(host.replay_time().value()) +
               static_cast<double>(from_start.logged_bytes() * ranks) * sending_s_per_byte) {}

void WeightCosts::take_worst(Communicator& communicator) {
  sending_s = std::ranges::max(gather(communicator, sending_s));
  replay_s = std::ranges::max(gather(communicator, replay_s));
}

}  // namespace spikemux::launch
