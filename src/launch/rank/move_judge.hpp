// The one judge that may stop a run to make it faster. All ranks give it the same figures, and so agree.
//
// A *move* changes the shares on several machines, and the workers' cores on one. journal/one-judge.md has
// the reasons and the measurements.
#pragma once

#include <optional>

#include "launch/rank/shares.hpp"

namespace spikemux::launch {

/// Whether the ranks should give the judge their figures, so long and so many intervals after they last did.
bool is_period_over(Duration age, std::uint64_t intervals);

struct MoveCost {
  double lost_s = 0;     ///< The pause, and what the sending beside the run takes from that.
  double sending_s = 0;  ///< From the decision to the pause.
};

/// What a run's moves have cost and earned. It goes from each judge to the next.
struct MoveLedger {
  std::uint64_t moves = 0;
  double wall_s = 0;
  double lost_s = 0;  ///< To all moves but the first.
  MoveCost last = {};
  double pace_before = 0;  ///< In intervals a second, before the last move.
  double earned_s = 0;     ///< By the pace since then.
  /// These grow with each move that does not earn what it has cost.
  double patience = 1;
  double patience_of_returns = 1;
  std::uint64_t was_return = 0;  ///< A flag that leaves no padding.
};

/// A difference that has lasted for some time is taken to last as long again. So a move is due if it would
/// have repaid itself over a stretch that ends now, and that showed the difference at both of its ends. The
/// rest of the run must repay it too, and all moves but the first take at most 5% of the time.
///
/// A *return* gives a rank clearly more work, or a core back. That is a trial, since a slow machine can look
/// fast while it has little to do. So it needs time for a second move, which would undo it.
class MoveJudge {
 public:
  /// One rank's part in a period.
  struct Figures {
    double wall_s = 0;
    double largest_share = 1;
    /// Of moving all of its share. It counts until a move has been measured.
    MoveCost guessed = {};
    MoveCost measured = {};  ///< In the first period after a move.
    /// The part of its time that it would save on other cores. It is negative if that takes a core back.
    double saved_by_cores = 0;
  };
  struct Period {
    std::vector<Figures> ranks;
    std::vector<std::vector<float>> own_s;  ///< By rank, equally many samples: see OwnTimes.
    std::uint64_t intervals = 0;
  };

  struct Move {
    Shares shares;
    MoveLedger ledger;  ///< For the judge of these shares.
    double stretch_s = 0;
    double saves = 0;  ///< That part of the time.
    MoveCost cost;
  };

  MoveJudge(const Machines& machines, Shares present, std::vector<Machine> hubs = {}, MoveLedger ledger = {})
      : machines_(machines), present_(std::move(present)), hubs_(std::move(hubs)), ledger_(ledger) {}

  std::optional<Move> note(Period period, double intervals_left);
  const MoveLedger& ledger() const { return ledger_; }

 private:
  /// One period, or several older ones of which it keeps a sample.
  struct Past {
    double wall_s = 0;
    double intervals = 0;
    double weight = 1;  // its time, as a multiple of that of the samples
    std::vector<std::vector<float>> own_s;
    double slowest_s = 0;        // the sum of the samples' maxima
    std::vector<double> costs;   // by rank, for a share of 1, as a multiple of the middle rank's
    std::vector<double> change;  // by rank, the factor of its time on other cores
  };
  /// Consecutive periods, in parts of about equal time.
  using Stretch = std::vector<std::span<const Past>>;

  void book(const Period& period, double wall_s);
  void remember(Period period, double wall_s);
  void thin_out();
  Stretch newest(std::size_t periods) const;
  static std::vector<double> costs_in(std::span<const Past> periods);
  Shares fitted_to(const Stretch& stretch, bool may_return) const;
  bool is_return(const Shares& shares) const;
  /// The part of the time that `shares` would have saved. 0 unless that has lasted.
  double lasting_saving(const Stretch& stretch, const Shares& shares) const;
  double saving(std::span<const Past> periods, const Shares& shares) const;
  MoveCost cost_of(const Shares& shares) const;
  std::optional<Move> move_for(const Stretch& stretch, Shares shares, double intervals_left) const;

  const Machines& machines_;
  Shares present_;
  std::vector<Machine> hubs_;
  MoveLedger ledger_;
  std::vector<Figures> latest_;
  std::vector<Past> past_;  // oldest first
};

}  // namespace spikemux::launch
