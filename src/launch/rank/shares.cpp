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
/// With less, a rank can seem three times as fast as it is, so it is trusted with an equal share at most.
constexpr double least_telling_share = 0.3;
/// A machine gets neurons back if it seems able to do this multiple of its work, which is well above noise.
constexpr double least_return = 1.3;
/// Each return makes the next wait this many times as long.
constexpr double patience_growth = 4;
/// Shares that have lasted for more periods were no misjudgement.
constexpr unsigned periods_on_trial = 20;

/// A difference that has lasted so long, and cost this part of the time, is taken to stay ...
constexpr double lasting_s = 15;
constexpr double lasting_loss = 0.15;
/// ... unless the last move is more recent than so many times its cost. That bounds what wrong guesses take.
constexpr double rest_between_moves = 10;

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

void add(std::span<Capacity> sums, std::span<const Capacity> period) {
  for (Rank rank = 0; rank < sums.size(); ++rank)
    sums[rank] = {sums[rank].cost + period[rank].cost, period[rank].largest_share};
}

double middle_cost(std::span<const Capacity> ranks) {
  std::vector<Capacity> sorted(ranks.begin(), ranks.end());
  std::ranges::sort(sorted, {}, &Capacity::cost);
  return sorted[(sorted.size() - 1) / 2].cost;
}

/// Machines that are about as fast as the middle one keep equal shares beside a slow one.
void level_the_usual(std::span<Capacity> ranks, double margin = noise) {
  const double usual = middle_cost(ranks);
  for (Capacity& rank : ranks) {
    if (std::abs(rank.cost - usual) <= margin * usual) rank.cost = usual;
  }
}

/// Some seconds tell of the slowest machines, but not whether the lesser differences will last.
std::vector<Capacity> with_clear_differences(const Machines& machines, std::span<const Capacity> ranks) {
  std::vector<Capacity> evened = evened_by_machine(machines, ranks);
  const double excess = std::ranges::max(evened, {}, &Capacity::cost).cost / middle_cost(evened) - 1;
  level_the_usual(evened, std::min(excess, 1.0) / 2);
  return evened;
}

/// The most that each rank computes within `time`.
Shares shares_within(double time, std::span<const Capacity> ranks) {
  Shares shares;
  for (const Capacity& rank : ranks) {
    const double share = (time / rank.cost - fixed_work) / (1 - fixed_work);
    shares.push_back(std::clamp(share, smallest_share, rank.largest_share));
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

bool is_period_over(Duration age, std::uint64_t intervals, Duration move_time) {
  // So that a slow machine shows within seconds.
  constexpr std::chrono::seconds longest(4);
  // A comparison costs at most as much as an interval, and far less than a long one.
  if (age >= longest) return intervals >= 20;
  return intervals >= 250 && age >= move_time / 2;
}

std::optional<MoveJudge::Move> MoveJudge::note(std::span<const Period> ranks, double periods_left) {
  ++periods_;
  std::vector<Capacity> latest;
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    latest.push_back({std::max(ranks[rank].compute_s, 1e-9) / work_of(present_[rank]),
                      present_[rank] < least_telling_share ? 1 : ranks[rank].largest_share});
  }
  const Shares fitted = sums_.empty() ? present_ : balance(machines_, sums_, hubs_);
  const Shares returned = with_returns(fitted);
  const double time_s = slowest_time(present_, latest);
  // A return takes the same part from all others, so their noise cancels and its gain needs no margin.
  const double return_gain_s = time_s - slowest_time(returned, latest);
  const double gain_s = (1 - noise) * (time_s - std::max(0.0, return_gain_s)) - slowest_time(fitted, latest);
  lost_without_return_s_ = std::max(0.0, lost_without_return_s_ + return_gain_s);
  lost_s_ = std::max(0.0, lost_s_ + gain_s);
  const double wall_s = std::max(time_s, std::ranges::max(ranks, {}, &Period::wall_s).wall_s);
  age_s_ += wall_s;
  if (periods_ > 1) remember({latest, wall_s});  // The first has the machines' warm-up.
  if (lost_s_ == 0) sums_.assign(ranks.size(), {0, 1});
  add(sums_, latest);

  const auto is_due = [&](const Shares& shares, double lost_so_far_s, double gain_per_period_s, bool lasts) {
    double move_s = 0;
    double sending_s = 0;
    for (Rank rank = 0; rank < ranks.size(); ++rank) {
      move_s = std::max(move_s, ranks[rank].move_s * work_of(shares[rank]) / work_of(present_[rank]));
      sending_s = std::max(sending_s, ranks[rank].sending_s * std::abs(shares[rank] / present_[rank] - 1));
    }
    const bool is_repaid = gain_per_period_s * (periods_left - sending_s / wall_s) >= move_s;
    const bool is_rested = !has_moved_ || age_s_ >= rest_between_moves * move_s;
    return (lost_so_far_s >= move_s || (lasts && is_rested)) && gain_per_period_s > 0 && is_repaid;
  };
  const double patience = periods_ > periods_on_trial ? 1 : patience_;
  if (lost_s_ > 0) {
    if (Shares better = balance(machines_, sums_, hubs_); is_due(better, lost_s_, gain_s, false))
      return Move{std::move(better), patience};
  }
  if (auto better = for_lasting_difference();
      better && is_due(*better, 0, clear_gain_s(*better, latest), true))
    return Move{std::move(*better), patience};
  if (!is_due(returned, lost_without_return_s_ / patience_, return_gain_s, false)) return {};
  return Move{returned, patience_ * patience_growth};
}

void MoveJudge::remember(Recent period) {
  recent_s_ += period.wall_s;
  recent_.push_back(std::move(period));
  for (; recent_s_ - recent_.front().wall_s >= lasting_s; recent_.pop_front())
    recent_s_ -= recent_.front().wall_s;
}

double MoveJudge::clear_gain_s(const Shares& shares, std::span<const Capacity> ranks) const {
  return (1 - noise) * slowest_time(present_, ranks) - slowest_time(shares, ranks);
}

// Only the recent periods count, or a small loss of the minutes before would hide a large new one.
std::optional<Shares> MoveJudge::for_lasting_difference() const {
  if (recent_s_ < lasting_s) return {};
  std::vector<Capacity> sums(present_.size(), {0, 1});
  for (const Recent& period : recent_) add(sums, period.ranks);
  Shares better = balance(machines_, with_clear_differences(machines_, sums), hubs_);
  double gain_s = 0;
  for (const Recent& period : recent_) {
    const double own_s = clear_gain_s(better, period.ranks);
    if (own_s <= 0) return {};
    gain_s += own_s;
  }
  if (gain_s < lasting_loss * recent_s_) return {};
  return better;
}

Shares MoveJudge::with_returns(const Shares& fitted) const {
  // Equal shares are fitted to no noise, so they need no margin either.
  if (hubs_.empty() && fitted == equal_shares(machines_.processes())) return fitted;
  Shares shares = present_;
  double given = 0;
  double others = 0;
  for (Rank rank = 0; rank < shares.size(); ++rank) {
    const double share = std::min(fitted[rank], 1.0);
    const bool is_hub = std::ranges::find(hubs_, machines_.of(rank)) != hubs_.end();
    if (!is_hub && work_of(share) > least_return * work_of(present_[rank])) {
      shares[rank] = share;
      given += share - present_[rank];
    } else {
      others += present_[rank];
    }
  }
  for (Rank rank = 0; rank < shares.size(); ++rank) {
    if (shares[rank] == present_[rank]) shares[rank] *= 1 - given / others;
  }
  return shares;
}

}  // namespace spikemux::launch
