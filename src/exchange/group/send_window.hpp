// How much of a background stream may be under way to another machine. A narrow link with a long queue takes
// megabytes at once, and all else then waits behind them for many seconds. So the window begins small,
// doubles with each round trip that it limits, and shrinks while a round trip takes longer than a period.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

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
    const std::optional<Sequence> due = std::exchange(due_, first_unsent);
    is_late_ = due && is_after(*due, first_open);
    if (is_late_) bytes_ = std::max(bytes_ / 2, least_bytes);
  }

 private:
  static constexpr std::size_t least_bytes = 8 << 10;

  std::size_t bytes_ = 2 * least_bytes;
  std::optional<Sequence> due_;
  bool is_late_ = false;
};

}  // namespace spikemux::group
