#include "paused_trial.hpp"

#include <algorithm>

namespace spikemux::bench {

PausedTrial::PausedTrial(Workload workload, Setting setting, std::uint32_t turns) : turns_left_(turns) {
  workload.intervals = 1 + turns * intervals_per_turn;
  setting.after_interval = [this](const Measurement& interval) { note(interval); };
  thread_ = std::thread([=] { measure(workload, setting); });
  paused_.acquire();
}

PausedTrial::~PausedTrial() {
  while (turns_left_ > 0) take_turn();
  resumed_.release();
  thread_.join();
}

void PausedTrial::note(const Measurement& interval) {
  intervals_.push_back(interval);
  if (intervals_.size() % intervals_per_turn != 1) return;
  std::this_thread::sleep_for(std::chrono::milliseconds(3));  // until its workers have stopped spinning
  paused_.release();
  resumed_.acquire();
}

Measurement PausedTrial::take_turn() {
  --turns_left_;
  resumed_.release();
  paused_.acquire();
  std::vector<Measurement> timed(intervals_.end() - intervals_per_turn / 2, intervals_.end());
  const auto median_by = [&](double Measurement::*time) {
    std::sort(timed.begin(), timed.end(), [&](const auto& a, const auto& b) { return a.*time < b.*time; });
    return timed[timed.size() / 2].*time;
  };
  Measurement result = latest();
  result.frames_ns = median_by(&Measurement::frames_ns);
  result.deliver_ns = median_by(&Measurement::deliver_ns);
  return result;
}

}  // namespace spikemux::bench
