// A wait for other processes that is neither silent nor endless, where there is no Agreement to see to that.
#pragma once

#include "launch/status/console.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::launch {

struct WaitedInVain : Fault {
  using Fault::Fault;
};

class LimitedWait {
 public:
  /// Of the many ranks that wait for the same, few need to speak.
  LimitedWait(Duration limit, bool speaks) : limit_(limit), speaks_(speaks) {}

  /// Call it several times a second. Throws WaitedInVain once the limit has passed.
  void go_on(std::string_view awaited);
  /// After news.
  void start_anew();
  /// Without this process's own pauses.
  Duration waited() const { return waited_; }

 private:
  Duration limit_;
  bool speaks_;
  Duration waited_{};
  TimePoint last_look_ = std::chrono::steady_clock::now();
  Reminder next_complaint_{std::chrono::seconds(2)};
};

}  // namespace spikemux::launch
