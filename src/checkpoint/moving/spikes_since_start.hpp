// The logs behind SpikesSinceStart.
#pragma once

#include <deque>

#include "checkpoint/epoch/spike_log.hpp"
#include "spikemux/live_move.hpp"

namespace spikemux {

struct SpikesSinceStart::Impl {
  Rank rank = 0;
  Step last = 0;
  /// One for each placement in turn. Each ends at the next one's anchor.
  std::deque<checkpoint::SpikeLog> logs = {};
};

}  // namespace spikemux
