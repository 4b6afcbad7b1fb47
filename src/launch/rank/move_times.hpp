// What a rank's moves have cost, for the judge and the report.
#pragma once

#include <optional>
#include <utility>

#include "launch/rank/histogram.hpp"
#include "launch/rank/move_judge.hpp"

namespace spikemux::launch {

class MoveTimes {
 public:
  /// `pace` is in intervals a second, as the run has gone so far.
  void on_decision(TimePoint now, double pace) { move_ = {now, now, pace}; }
  /// After each interval from then on until the stop.
  void on_interval(TimePoint now, bool is_sending) {
    if (!move_) return;
    const Duration interval = now - std::exchange(move_->advanced, now);
    ++move_->intervals;
    if (!is_sending) return;
    intervals_.add(interval);
    sending_ += interval;
  }
  void on_stop() {
    if (move_) move_->has_stopped = true;
  }
  /// At the start of each epoch. One that a fault has begun before the stop ends the move.
  void on_connect() {
    if (!stands()) move_.reset();
  }
  struct Measured {
    Duration standing;
    MoveCost cost;
  };
  /// After the first interval that follows the stop. `is_live` if no stored weights had to be replayed.
  Measured on_going_on(TimePoint now, bool is_live) {
    const Move move = std::exchange(move_, {}).value();
    const Duration standing = now - move.advanced;
    const double sending_s = to_seconds(move.advanced - move.decided);
    standing_ += standing;
    live_moves_ += is_live ? 1 : 0;
    return {standing,
            {to_seconds(standing) + std::max(0.0, sending_s - move.intervals / move.pace), sending_s}};
  }

  bool stands() const { return move_ && move_->has_stopped; }
  std::uint64_t live_moves() const { return live_moves_; }
  Duration sending() const { return sending_; }
  Duration standing() const { return standing_; }
  const Histogram& intervals() const { return intervals_; }

 private:
  struct Move {
    TimePoint decided;
    TimePoint advanced;
    double pace;
    double intervals = 0;
    bool has_stopped = false;
  };

  std::optional<Move> move_;
  std::uint64_t live_moves_ = 0;
  Duration sending_{};
  Duration standing_{};
  Histogram intervals_;
};

}  // namespace spikemux::launch
