// How much of a background stream may be under way to another machine. A narrow link with a long queue takes
// megabytes at once, and all else then waits behind them for many seconds. So the window begins small,
// doubles with each round trip that it limits, and shrinks while a round trip takes longer than usual.
// Usual is a period, or what the smallest window has taken: that delay is the path's, or other traffic's.
#pragma once

#include <algorithm>
#include <optional>

#include "exchange/group/wire.hpp"

namespace spikemux::group {

class SendWindow {
 public:
  std::size_t bytes() const { return bytes_; }

  /// For what is acknowledged while the window is full.
  void widen(std::size_t acknowledged, std::size_t most) {
    if (!is_late_) bytes_ = std::min(bytes_ + acknowledged, most);
  }

  /// Call it a few times a second, with the first fragment that is not acknowledged. If the window is full,
  /// also give the first that is not sent.
  void on_period(Sequence first_open, std::optional<Sequence> first_unsent) {
    if (due_ && is_after(*due_, first_open)) {
      is_late_ = ++periods_ > usual_periods_;
      if (is_late_) bytes_ = std::max(bytes_ / 2, least_bytes);
      return;
    }
    if (was_least_ && periods_ > 0) usual_periods_ = std::clamp(periods_ + 1, usual_periods_, most_periods);
    due_ = first_unsent;
    periods_ = 0;
    was_least_ = bytes_ == least_bytes;
    is_late_ = false;
  }

 private:
  static constexpr std::size_t least_bytes = 8 << 10;
  static constexpr int most_periods = 8;

  std::size_t bytes_ = 2 * least_bytes;
  std::optional<Sequence> due_;
  int periods_ = 0;  // for which `due_` has stayed open
  int usual_periods_ = 0;
  bool was_least_ = false;  // when `due_` was set
  bool is_late_ = false;
};

}  // namespace spikemux::group
