#include "launch/rank/shares.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace spikemux::launch {
namespace {

/// The part of an equal share's time that goes to each spike received, however few neurons a rank owns.
constexpr double fixed_work = 0.2;
/// This share is so small that most sources have no target on the rank, and their spikes cost it nothing.
constexpr double smallest_share = 0.02;
/// A hub computes for a fifth of the others' time.
constexpr double weight_of_hub = 5;
/// Equal machines differ by so much from one measurement to the next.
constexpr double noise = 0.1;

/// A machine's ranks differ by chance only, so each gets their mean cost and their least memory.
std::vector<Capacity> evened_by_machine(const Machines& machines, std::span<const Capacity> ranks) {
  std::vector<Capacity> evened(ranks.size());
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    const std::span<const Rank> here = machines.ranks_on(machine);
    Capacity common{0, ranks[here.front()].largest_share};
    for (const Rank rank : here) {
      common.cost += ranks[rank].cost / static_cast<double>(here.size());
      common.largest_share = std::min(common.largest_share, ranks[rank].largest_share);
    }
    for (const Rank rank : here) evened[rank] = common;
  }
  return evened;
}

double middle_cost(std::span<const Capacity> ranks) {
  std::vector<Capacity> sorted(ranks.begin(), ranks.end());
  std::ranges::sort(sorted, {}, &Capacity::cost);
  return sorted[(sorted.size() - 1) / 2].cost;
}

/// Machines that are about as fast as the middle one keep equal shares beside a slow one.
void level_the_usual(std::span<Capacity> ranks) {
  const double usual = middle_cost(ranks);
  for (Capacity& rank : ranks) {
    if (std::abs(rank.cost - usual) <= noise / 2 * usual) rank.cost = usual;
  }
}

/// The most that each rank computes within `time`.
Shares shares_within(double time, std::span<const Capacity> ranks) {
  Shares shares;
  for (const Capacity& rank : ranks) {
    const double share = (time / rank.cost - fixed_work) / (1 - fixed_work);
    shares.push_back(std::min(std::max(share, smallest_share), rank.largest_share));
  }
  return shares;
}

double slowest_time(const Shares& shares, std::span<const Capacity> ranks) {
  double time = 0;
  for (Rank rank = 0; rank < ranks.size(); ++rank)
    time = std::max(time, ranks[rank].cost * work_of(shares[rank]));
  return time;
}

/// The shortest within which the ranks compute all neurons.
double least_time(std::span<const Capacity> ranks) {
  double too_short = 0;
  double enough = slowest_time(equal_shares(ranks.size()), ranks);
  for (int halving = 0; halving < 30; ++halving) {
    const double time = (too_short + enough) / 2;
    const Shares shares = shares_within(time, ranks);
    const bool all_placed = std::reduce(shares.begin(), shares.end()) >= static_cast<double>(ranks.size());
    (all_placed ? enough : too_short) = time;
  }
  return enough;
}

}  // namespace

Shares equal_shares(Rank processes) {
  Shares shares(processes, 1);
  return shares;
}

double work_of(double share) { return fixed_work + (1 - fixed_work) * share; }

bool hubs_pay(Machine machines, std::size_t workers_here, Duration barrier, Duration compute) {
  constexpr Machine fewest_machines = 64;
  // A faster network spends no computing time to speak of on a message.
  constexpr std::chrono::milliseconds shortest_barrier(1);
  // A machine of several workers sends its messages beside the computing, and as a hub would idle them all.
  if (workers_here > 1) return false;
  // Hubs save about a quarter of an exchange, and the others take over their neurons.
  return machines >= fewest_machines && barrier >= shortest_barrier &&
         barrier / 4 > compute / std::sqrt(machines);
}

Shares balance(const Machines& machines, std::span<const Capacity> ranks, std::span<const Machine> hubs) {
  std::vector<Capacity> evened = evened_by_machine(machines, ranks);
  Shares equal = equal_shares(machines.processes());
  if (least_time(evened) >= (1 - noise) * slowest_time(equal, evened)) return equal;
  level_the_usual(evened);
  for (const Machine hub : hubs) {
    for (const Rank rank : machines.ranks_on(hub)) evened[rank].cost *= weight_of_hub;
  }
  return shares_within(least_time(evened), evened);
}

}  // namespace spikemux::launch
