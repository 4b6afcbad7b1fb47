// What a rank's moves to other shares have cost, for the report.
#pragma once

#include <optional>
#include <utility>

#include "launch/rank/histogram.hpp"

namespace spikemux::launch {

class MoveTimes {
 public:
  /// After each interval that weights travel beside, with the time since the one before.
  void on_sending(Duration interval) {
    intervals_.add(interval);
    sending_ += interval;
  }
  void on_stop(TimePoint now) { stopped_at_ = now; }
  /// `is_live` if no stored weights had to be replayed.
  void on_going_on(TimePoint now, bool is_live) {
    standing_ += now - std::exchange(stopped_at_, {}).value_or(now);
    live_moves_ += is_live ? 1 : 0;
  }

  bool stands() const { return stopped_at_.has_value(); }
  std::uint64_t live_moves() const { return live_moves_; }
  Duration sending() const { return sending_; }
  Duration standing() const { return standing_; }
  const Histogram& intervals() const { return intervals_; }

 private:
  std::optional<TimePoint> stopped_at_;
  std::uint64_t live_moves_ = 0;
  Duration sending_{};
  Duration standing_{};
  Histogram intervals_;
};

}  // namespace spikemux::launch
