#include "checkpoint/recovery/sending_pace.hpp"

#include <algorithm>
#include <utility>

#include "checkpoint/epoch/streaming.hpp"

namespace spikemux::checkpoint {
namespace {

using namespace std::chrono_literals;

constexpr int used_percent = 85;
/// A probe sends at full speed for so long ...
constexpr Duration probe_time = 500ms;
/// ... and so often, since a busy core or disk may have slowed an earlier one.
constexpr Duration probe_period = 20s;
/// A task that has waited for a core makes up for so long a time at once.
constexpr Duration longest_burst = 10ms;

}  // namespace

void SendingPace::before_chunk() {
  const TimePoint now = scheduler_.now();
  if (!chunk_time_ || now >= next_probe_) return time_chunk(now);
  unpaced_chunks_ = 0;
  last_chunk_ = std::max(last_chunk_ + *chunk_time_ * 100 / used_percent, now - longest_burst);
  if (last_chunk_ > now) scheduler_.sleep(last_chunk_ - now);
}

void SendingPace::time_chunk(TimePoint now) {
  const Duration time = now - std::exchange(last_chunk_, now);
  // Only once the window is full does the link set the pace.
  if (++unpaced_chunks_ <= static_cast<std::uint64_t>(ChunkWindow::full_speed)) return;
  probed_time_ += time;
  ++probed_chunks_;
  if (probed_time_ < probe_time) return;
  const Duration mean = std::exchange(probed_time_, {}) / std::exchange(probed_chunks_, 0);
  chunk_time_ = std::min(mean, chunk_time_.value_or(mean));
  next_probe_ = now + probe_period;
}

}  // namespace spikemux::checkpoint
