// Made-up machines on a made-up clock, which make each move that their judge asks for.
#pragma once

#include <cmath>
#include <functional>

#include "launch/rank/move_judge.hpp"
#include "launch/rank/own_times.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::launch {

inline Machines machines_of(Machine count, Rank processes) {
  return Machines::in_blocks(std::vector<std::string>(count), processes);
}

struct MadeUpCluster {
  Machine machines = 4;
  double interval_s = 0.04;  ///< Of the computing, for an equal share.
  double network_s = 0.01;
  double fixed_work = 0.05;  ///< The part of the time that any share takes, whatever the judge assumes.
  double largest_share = 1.5;
  double noise = 0.03;  ///< Of an interval's logarithm. It grows with a machine's slowness.
  MoveCost move = {2, 0};
  double guessed_part = 1;  ///< Of that cost.
  double length_s = 1e9;    ///< That the judge is told of.
  std::vector<Machine> hubs = {};
  Shares first = {};
  bool judges = true;
  std::uint64_t seed = 1;
};

class JudgedRun {
 public:
  /// How many times as long a machine takes, at that second and with that share.
  using Slowness = std::function<double(Machine, double now_s, double share)>;

  explicit JudgedRun(MadeUpCluster cluster)
      : shares(cluster.first.empty() ? equal_shares(cluster.machines) : cluster.first),
        cluster_(std::move(cluster)),
        machines_(machines_of(cluster_.machines, cluster_.machines)),
        draws_(mix(cluster_.seed)),
        judge_(std::in_place, machines_, shares, cluster_.hubs) {}

  /// Returns the intervals a second.
  double go_on(double seconds, const Slowness& slowness) {
    const double began_s = now_s, before = intervals;
    while (now_s < began_s + seconds) {
      const double period_began_s = now_s;
      MoveJudge::Period period = simulate_period(slowness);
      if (!cluster_.judges) continue;
      const double left = (cluster_.length_s - now_s) / (now_s - period_began_s) * period.intervals;
      if (const auto move = judge_->note(std::move(period), left)) make(*move, slowness);
    }
    return (intervals - before) / (now_s - began_s);
  }

  /// Normally distributed, roughly.
  double draw() {
    double sum = 0;
    const std::uint64_t bits = mix(++draws_);
    for (int part = 0; part < 4; ++part) sum += static_cast<double>(bits >> (16 * part) & 0xffff) / 0x10000;
    return (sum - 2) * std::sqrt(3.0);
  }

  Shares shares;
  double now_s = 0;
  double intervals = 0;
  std::vector<double> moves_s;  ///< When each was decided.

 private:
  static Duration duration(double seconds) { return Duration(std::llround(seconds * 1e9)); }

  std::vector<double> simulate_interval(const Slowness& slowness) {
    std::vector<double> times;
    for (Machine machine = 0; machine < shares.size(); ++machine) {
      const double slow = slowness(machine, now_s, shares[machine]);
      const double work = cluster_.fixed_work + (1 - cluster_.fixed_work) * shares[machine];
      const double noise = cluster_.noise * std::clamp(slow, 1.0, 2.5);
      times.push_back(cluster_.interval_s * slow * work * std::exp(noise * (draw() - noise / 2)));
    }
    now_s += std::ranges::max(times) + cluster_.network_s;
    ++intervals;
    return times;
  }

  MoveJudge::Period simulate_period(const Slowness& slowness) {
    const double began_s = now_s;
    MoveJudge::Period period;
    std::vector<OwnTimes> own(shares.size(), OwnTimes(cluster_.machines, {}));
    std::vector<Duration> totals(shares.size());
    while (!is_period_over(duration(now_s - began_s), period.intervals)) {
      const std::vector<double> times = simulate_interval(slowness);
      for (Rank rank = 0; rank < shares.size(); ++rank) {
        totals[rank] += duration(times[rank]);
        own[rank].count([&] { return totals[rank]; });
      }
      ++period.intervals;
    }
    const MoveCost guessed{cluster_.guessed_part * cluster_.move.lost_s, cluster_.move.sending_s};
    period.ranks.assign(shares.size(), {now_s - began_s, cluster_.largest_share, guessed, measured_});
    for (Rank rank = 0; rank < shares.size(); ++rank) period.own_s.push_back(own[rank].take(totals[rank]));
    measured_ = {};
    return period;
  }

  void make(const MoveJudge::Move& move, const Slowness& slowness) {
    moves_s.push_back(now_s);
    while (now_s < moves_s.back() + cluster_.move.sending_s) simulate_interval(slowness);
    now_s += cluster_.move.lost_s;
    measured_ = cluster_.move;
    shares = move.shares;
    judge_.emplace(machines_, shares, cluster_.hubs, move.ledger);
  }

  MadeUpCluster cluster_;
  Machines machines_;
  std::uint64_t draws_;
  std::optional<MoveJudge> judge_;
  MoveCost measured_;
};

}  // namespace spikemux::launch
