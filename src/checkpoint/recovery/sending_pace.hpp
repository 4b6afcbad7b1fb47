// Keeps a recovery's copies just below the speed of the link, which the replay and the spikes share.
//
// At full speed, each of their messages waits behind all chunks that are under way. A small window avoids
// that too, but beside busy cores it leaves most of the link idle.
#pragma once

#include <optional>

#include "spikemux/scheduler.hpp"

namespace spikemux::checkpoint {

class SendingPace {
 public:
  explicit SendingPace(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// May wait.
  void before_chunk();
  void begin_file() { unpaced_chunks_ = 0; }

 private:
  void time_chunk(TimePoint now);

  Scheduler& scheduler_;
  std::optional<Duration> chunk_time_;  // the least that the link has taken in a probe
  TimePoint next_probe_;
  TimePoint last_chunk_;              // when it was sent, or was due
  std::uint64_t unpaced_chunks_ = 0;  // in a row, of this file
  Duration probed_time_{};
  std::int64_t probed_chunks_ = 0;
};

}  // namespace spikemux::checkpoint
