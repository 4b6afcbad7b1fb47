// A measurement that runs a few intervals at a time, so that several can take turns within milliseconds.
// Whatever disturbs the machine for longer than that then hits them alike.
#pragma once

#include <semaphore>
#include <thread>
#include <vector>

#include "measure.hpp"

namespace spikemux::bench {

class PausedTrial {
 public:
  /// Of these, the first half only brings the tables back into the caches.
  static constexpr std::uint32_t intervals_per_turn = 32;

  /// Builds the tables, and pauses.
  PausedTrial(Workload workload, Setting setting, std::uint32_t turns);
  /// Runs the turns that are left, and checks the input.
  ~PausedTrial();

  /// Of the last interval so far.
  const Measurement& latest() const { return intervals_.back(); }
  /// Returns its median times.
  Measurement take_turn();

 private:
  void note(const Measurement& interval);

  std::vector<Measurement> intervals_;
  std::uint32_t turns_left_;
  std::binary_semaphore resumed_{0};
  std::binary_semaphore paused_{0};
  std::thread thread_;
};

}  // namespace spikemux::bench
