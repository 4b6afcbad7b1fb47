// The arithmetic of --shares auto: which shares suit machines of given speeds, and when a move repays itself.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// Each rank's part of the neurons, with a mean of 1.
using Shares = std::vector<double>;

Shares equal_shares(Rank processes);

/// What a machine's memory and disk allow --shares auto, as multiples of an equal share.
struct LargestShare {
  double own = 1;     ///< For each of its ranks.
  double of_any = 1;  ///< For all ranks of the run, since its disk may get their copies.
};

/// What one rank can do.
struct Capacity {
  double cost = 1;           ///< Its computing time with a share of 1, in a unit that all ranks use.
  double largest_share = 1;  ///< That its memory allows. At least 1.
};

/// What to expect of a rank before it has computed.
inline Capacity capacity_of(Worker workers, double largest_share) { return {1.0 / workers, largest_share}; }

/// The computing time for `share`, as a multiple of that for a share of 1.
double work_of(double share);

/// Whether to relay by way of hubs, given this machine's workers, and the time of a barrier and of an
/// interval's computing. See journal/balancing.md.
bool hubs_pay(Machine machines, std::size_t workers_here, Duration barrier, Duration compute);

/// With these, all ranks compute equally long, as far as their memory allows. Ranks of one machine get the
/// same. All are 1 unless the machines clearly differ. Only then do `hubs` get time to relay.
Shares balance(const Machines& machines, std::span<const Capacity> ranks, std::span<const Machine> hubs = {});

/// Whether the ranks should compare their times, so long and so many intervals after they last did.
bool is_period_over(Duration age, std::uint64_t intervals, Duration move_time);

/// Follows a run's computing times, period by period, and says when to move to other shares.
///
/// Speeds drift, so shares are judged only on a period that came after those they were fitted to. A move is
/// due once staying has cost as much as moving would, if the rest of the run repays it too. A passing
/// slowness therefore moves nothing, and a lasting one costs about twice the least that it could. Where moves
/// are dear, a clear difference moves after a quarter of a minute, but such moves take a tenth of the time at
/// most.
///
/// A *return* gives a machine that has recovered up to an equal share, or equal machines equal ones. Among
/// many machines it gains less than their noise, so its gain is counted apart. A small share tells little of
/// a machine's speed, so a return is a trial, and the next one must wait until staying has cost `patience`
/// moves.
class MoveJudge {
 public:
  /// One rank's part in a period.
  struct Period {
    double compute_s = 0;
    double move_s = 0;  ///< How long this rank would stand to save, build and load its present share.
    double largest_share = 1;
    double wall_s = 0;
    double sending_s = 0;  ///< What its present share would take to cross the network before that.
  };

  struct Move {
    Shares shares;
    double patience = 1;  ///< For the judge of these shares.
  };

  MoveJudge(const Machines& machines, Shares present, std::vector<Machine> hubs = {}, double patience = 1,
            bool has_moved = false)
      : machines_(machines),
        present_(std::move(present)),
        hubs_(std::move(hubs)),
        patience_(patience),
        has_moved_(has_moved) {}

  /// `periods_left` is the rest of the run, as a multiple of this period.
  std::optional<Move> note(std::span<const Period> ranks, double periods_left);

 private:
  struct Recent {
    std::vector<Capacity> ranks;
    double wall_s = 0;
  };

  void remember(Recent period);
  /// What `shares` would have gained in a period, beyond its noise.
  double clear_gain_s(const Shares& shares, std::span<const Capacity> ranks) const;
  /// Shares that would have gained in each recent period, and much in all.
  std::optional<Shares> for_lasting_difference() const;
  /// The present shares after a return to each machine that `fitted` gives clearly more.
  Shares with_returns(const Shares& fitted) const;

  const Machines& machines_;
  Shares present_;
  std::vector<Machine> hubs_;
  double patience_;
  bool has_moved_;
  unsigned periods_ = 0;
  double age_s_ = 0;
  std::deque<Recent> recent_;  // the fewest that cover the time for which a clear difference must last
  double recent_s_ = 0;
  std::vector<Capacity> sums_;  // over the periods since `lost_s_` was last 0
  double lost_s_ = 0;           // beyond what a return would have gained
  double lost_without_return_s_ = 0;
};

}  // namespace spikemux::launch
