#include "launch/status/limited_wait.hpp"

#include <fmt/format.h>

namespace spikemux::launch {

void LimitedWait::go_on(std::string_view awaited) {
  const TimePoint now = std::chrono::steady_clock::now();
  waited_ += std::min<Duration>(now - std::exchange(last_look_, now), std::chrono::seconds(1));
  if (waited_ > limit_) throw WaitedInVain(fmt::format("waited {} for {}", time_text(waited_), awaited));
  if (speaks_ && next_complaint_.due(waited_))
    mention(fmt::format("waiting for {}, {} so far", awaited, time_text(waited_)));
}

void LimitedWait::start_anew() {
  waited_ = {};
  last_look_ = std::chrono::steady_clock::now();
  next_complaint_.reset();
}

}  // namespace spikemux::launch
