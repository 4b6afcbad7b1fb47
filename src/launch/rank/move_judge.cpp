#include "launch/rank/move_judge.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

namespace spikemux::launch {
namespace {

/// Of the wall time, for all moves but the first.
constexpr double budget = 0.05;
constexpr double shortest_stretch_s = 15;
/// Other programs' load often ends within a minute. So a move must come early enough to pay within that, or
/// wait until the difference has outlasted it.
constexpr double longest_early_stretch_s = 30;
constexpr double trusted_stretch_s = 80;
/// A rank's cost is the middle one of a stretch's parts, so a passing load does not count.
constexpr std::size_t parts = 5;
/// Less is within the rounding of shares to shards.
constexpr double least_saving = 0.005;
/// In a short stretch, loads that take turns can seem to offer less.
constexpr double least_young_saving = 0.1;
constexpr double least_telling_share = 0.5;
/// This multiple of a rank's work makes a move a return.
constexpr double least_return = 1.3;
/// What sending costs the run, with the copy before and the replay after, as a part of its guessed time.
constexpr double loss_by_sending = 0.4;
constexpr double patience_growth = 4;
/// Beyond so many, older periods are merged.
constexpr std::size_t most_periods = 64;

double middle_of(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

void divide_by_middle(std::vector<double>& costs) {
  const double usual = middle_of(costs);
  for (double& cost : costs) cost /= usual;
}

/// The middle one of a stretch's costs, as far as the others bear it out. It is at most twice as far from 1
/// as the `whole` stretch's, the first, the last, and all but one of the rest are.
double lasting_cost(const std::vector<double>& costs, double whole) {
  const double middle = middle_of(costs) - 1;
  if (middle == 0) return 1;
  const auto borne_out = [&](double cost) { return std::clamp(2 * (cost - 1) / middle, 0.0, 1.0); };
  std::vector<double> by_parts(costs.size());
  std::ranges::transform(costs, by_parts.begin(), borne_out);
  const double by_all = std::min({borne_out(whole), by_parts.front(), by_parts.back()});
  std::ranges::sort(by_parts);
  return 1 + middle * std::min(by_all, by_parts[1]);
}

/// With a small share, a rank can seem three times as fast as it is. If it seems slow even so, its share
/// grows only as far as its time has room. Otherwise it is trusted with an equal one.
double trusted_share(double share, double cost) {
  return cost > least_return ? share * std::max(1.0, 1 / (cost * work_of(share))) : 1;
}

/// Among many machines, one holds the others up only in its slowest intervals. This is their mean.
double slow_time(std::vector<float> samples, Machine machines) {
  const std::size_t count = std::clamp<std::size_t>(
      std::max(2 * samples.size() / machines, samples.size() / 10), 1, samples.size());
  std::ranges::sort(samples, std::greater());
  return std::accumulate(samples.begin(), samples.begin() + static_cast<std::ptrdiff_t>(count), 1e-9) /
         static_cast<double>(count);
}

/// Over all samples, the time of the slowest rank, if each took its `factor` as long.
double sum_of_slowest(std::span<const std::vector<float>> own_s, const std::function<double(Rank)>& factor) {
  std::vector<float> slowest(own_s.front().size());
  for (Rank rank = 0; rank < own_s.size(); ++rank) {
    const auto own = static_cast<float>(factor(rank));
    for (std::size_t i = 0; i < slowest.size(); ++i) slowest[i] = std::max(slowest[i], own * own_s[rank][i]);
  }
  return std::accumulate(slowest.begin(), slowest.end(), 0.0);
}

template <class Range, class Value>
double sum_of(const Range& range, const Value& value) {
  double sum = 0;
  for (const auto& each : range) sum += std::invoke(value, each);
  return sum;
}

}  // namespace

// Gathering the figures costs at most as much as an interval.
bool is_period_over(Duration age, std::uint64_t intervals) {
  return intervals >= (age >= std::chrono::seconds(3) ? 5 : 250) && age >= std::chrono::seconds(1);
}

std::optional<MoveJudge::Move> MoveJudge::note(Period period, double intervals_left) {
  const double wall_s = std::ranges::max(period.ranks, {}, &Figures::wall_s).wall_s;
  book(period, wall_s);
  remember(std::move(period), wall_s);
  double stretch_s = 0;
  double next_s = shortest_stretch_s;
  for (std::size_t periods = 1; periods <= past_.size(); ++periods) {
    stretch_s += past_[past_.size() - periods].wall_s;
    if (periods < parts || stretch_s < (periods == past_.size() ? shortest_stretch_s : next_s)) continue;
    next_s = stretch_s < trusted_stretch_s ? std::min(1.4 * stretch_s, trusted_stretch_s) : 1.4 * stretch_s;
    const Stretch stretch = newest(periods);
    const Shares best = fitted_to(stretch, true);
    if (auto move = move_for(stretch, best, intervals_left)) return move;
    if (machines_.count() == 1 || !is_return(best)) continue;
    // A slow machine must not wait for the trial of another.
    if (auto move = move_for(stretch, fitted_to(stretch, false), intervals_left)) return move;
  }
  return {};
}

void MoveJudge::book(const Period& period, double wall_s) {
  MoveCost measured;
  for (const Figures& rank : period.ranks) {
    if (rank.measured.lost_s > measured.lost_s) measured = rank.measured;
  }
  if (measured.lost_s > 0) ledger_.last = measured;
  if (ledger_.moves > 1) ledger_.lost_s += measured.lost_s;
  ledger_.wall_s += wall_s + std::max(measured.lost_s, measured.sending_s);
  if (ledger_.moves > 0)
    ledger_.earned_s += static_cast<double>(period.intervals) / ledger_.pace_before - wall_s;
}

void MoveJudge::remember(Period period, double wall_s) {
  latest_ = std::move(period.ranks);
  Past& past = past_.emplace_back();
  past.wall_s = wall_s;
  past.intervals = static_cast<double>(period.intervals);
  past.own_s = std::move(period.own_s);
  past.slowest_s = sum_of_slowest(past.own_s, [](Rank) { return 1; });
  for (Rank rank = 0; rank < latest_.size(); ++rank) {
    past.costs.push_back(slow_time(past.own_s[rank], machines_.count()) / work_of(present_[rank]));
    past.change.push_back(machines_.count() == 1 ? 1 - std::abs(latest_[rank].saved_by_cores) : 1);
  }
  divide_by_middle(past.costs);
  if (past_.size() > most_periods) thin_out();
}

// Of the older half, the two neighbours that are shortest together become one.
void MoveJudge::thin_out() {
  const auto length = [](const Past& first) { return first.wall_s + (&first)[1].wall_s; };
  const auto first = std::ranges::min_element(past_.begin(), past_.begin() + most_periods / 2, {}, length);
  Past& second = first[1];
  const double wall_s = first->wall_s + second.wall_s;
  for (Rank rank = 0; rank < present_.size(); ++rank)
    second.costs[rank] = (first->costs[rank] * first->wall_s + second.costs[rank] * second.wall_s) / wall_s;
  second.weight *= wall_s / second.wall_s;
  second.wall_s = wall_s;
  second.intervals += first->intervals;
  past_.erase(first);
}

MoveJudge::Stretch MoveJudge::newest(std::size_t periods) const {
  Stretch stretch;
  std::span<const Past> rest = std::span(past_).last(periods);
  for (std::size_t left = parts; left > 1; --left) {
    const double part_s = sum_of(rest, &Past::wall_s) / static_cast<double>(left);
    std::size_t count = 1;
    for (double seconds = rest[0].wall_s; rest.size() - count >= left; seconds += rest[count++].wall_s) {
      if (seconds + rest[count].wall_s / 2 > part_s) break;
    }
    stretch.push_back(rest.first(count));
    rest = rest.subspan(count);
  }
  stretch.push_back(rest);
  return stretch;
}

std::vector<double> MoveJudge::costs_in(std::span<const Past> periods) {
  std::vector<double> costs(periods.front().costs.size());
  for (const Past& past : periods) {
    for (Rank rank = 0; rank < costs.size(); ++rank) costs[rank] += past.costs[rank] * past.wall_s;
  }
  divide_by_middle(costs);
  return costs;
}

Shares MoveJudge::fitted_to(const Stretch& stretch, bool may_return) const {
  if (machines_.count() == 1) return present_;
  const std::vector<double> whole = costs_in({stretch.front().begin(), stretch.back().end()});
  std::vector<std::vector<double>> by_parts(parts);
  std::ranges::transform(stretch, by_parts.begin(), costs_in);
  std::vector<Capacity> ranks;
  for (Rank rank = 0; rank < present_.size(); ++rank) {
    std::vector<double> costs(parts);
    for (std::size_t part = 0; part < parts; ++part) costs[part] = by_parts[part][rank];
    const double share = present_[rank];
    const double cost = lasting_cost(costs, whole[rank]);
    const double largest =
        share < least_telling_share ? trusted_share(share, cost) : latest_[rank].largest_share;
    const bool stays_small = !may_return && least_return * work_of(share) < work_of(1);
    ranks.push_back({cost, stays_small ? share : largest});
  }
  return balance(machines_, ranks, hubs_);
}

bool MoveJudge::is_return(const Shares& shares) const {
  if (machines_.count() == 1)
    return std::ranges::none_of(latest_, [](const Figures& rank) { return rank.saved_by_cores > 0; });
  for (Rank rank = 0; rank < shares.size(); ++rank) {
    if (work_of(std::min(shares[rank], 1.0)) > least_return * work_of(present_[rank])) return true;
  }
  return false;
}

double MoveJudge::saving(std::span<const Past> periods, const Shares& shares) const {
  const auto saved_s = [&](const Past& past) {
    const auto factor = [&](Rank rank) {
      return past.change[rank] * work_of(shares[rank]) / work_of(present_[rank]);
    };
    return past.weight * (past.slowest_s - sum_of_slowest(past.own_s, factor));
  };
  return sum_of(periods, saved_s) / sum_of(periods, &Past::wall_s);
}

double MoveJudge::lasting_saving(const Stretch& stretch, const Shares& shares) const {
  const double latest = saving(stretch.back(), shares);
  if (latest < least_saving) return 0;
  std::vector<double> savings;
  for (const std::span<const Past> part : std::span(stretch).first(parts - 1))
    savings.push_back(saving(part, shares));
  savings.push_back(latest);
  // A burst in one part must not pay for the move, nor may its loss be overlooked.
  const double usual = std::min(middle_of(savings), std::reduce(savings.begin(), savings.end()) / parts);
  const auto is_lacking = [&](double own) { return own < usual / 2; };
  const bool lasts =
      !is_lacking(savings.front()) && !is_lacking(latest) && std::ranges::count_if(savings, is_lacking) <= 1;
  return lasts ? usual : 0;
}

MoveCost MoveJudge::cost_of(const Shares& shares) const {
  MoveCost cost;
  for (Rank rank = 0; rank < shares.size(); ++rank) {
    const MoveCost& whole = latest_[rank].guessed;
    cost.lost_s = std::max(cost.lost_s, whole.lost_s * work_of(shares[rank]) / work_of(present_[rank]));
    cost.sending_s = std::max(cost.sending_s, whole.sending_s * std::abs(shares[rank] / present_[rank] - 1));
  }
  const MoveCost& last = ledger_.last;
  // The last move may have had less to send than this one.
  const double more_sending_s = std::max(0.0, cost.sending_s - last.sending_s);
  return {(last.lost_s > 0 ? last.lost_s : cost.lost_s) + loss_by_sending * more_sending_s,
          last.sending_s + more_sending_s};
}

std::optional<MoveJudge::Move> MoveJudge::move_for(const Stretch& stretch, Shares shares,
                                                   double intervals_left) const {
  const bool returns = is_return(shares);
  const MoveCost cost = cost_of(shares);
  const double paid_moves = (ledger_.moves > 0 ? 1 : 0) + (returns && ledger_.moves > 0 ? 1 : 0);
  if (ledger_.lost_s + paid_moves * cost.lost_s > budget * ledger_.wall_s) return {};

  MoveLedger next = ledger_;
  if (next.earned_s >= next.last.lost_s)
    (next.was_return != 0 ? next.patience_of_returns : next.patience) = 1;
  const std::span<const Past> periods(stretch.front().begin(), stretch.back().end());
  const double stretch_s = sum_of(periods, &Past::wall_s);
  const double pace = sum_of(periods, &Past::intervals) / stretch_s;
  const bool is_young = stretch_s < trusted_stretch_s;
  // The first move is risked, since an early one is the cheapest, and gains longest.
  const bool is_doubted = is_young && ledger_.moves > 0;
  const double patience =
      std::max({next.patience, returns ? next.patience_of_returns : 1, is_doubted ? patience_growth : 1});
  const double expected_s = (is_young ? std::min(stretch_s, longest_early_stretch_s) : stretch_s) / patience;
  const double paying_s = std::min(expected_s, intervals_left / pace) - cost.sending_s;
  if (paying_s < cost.lost_s) return {};
  const double saves = lasting_saving(stretch, shares);
  if (saves < (is_young ? least_young_saving : least_saving) || saves * paying_s < cost.lost_s) return {};

  ++next.moves;
  next.pace_before = pace;
  next.earned_s = 0;
  next.was_return = returns ? 1 : 0;
  (returns ? next.patience_of_returns : next.patience) *= patience_growth;
  return Move{std::move(shares), next, stretch_s, saves, cost};
}

}  // namespace spikemux::launch
