// Records what a process did in its last intervals, and whose frames it waited for, for viewers such as
// Perfetto.
//
// Name a Trace in CommunicatorOptions, and call gather() after the run.
#pragma once

#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "spikemux/scheduler.hpp"

namespace spikemux {

class Communicator;

class Trace {
 public:
  /// Keeps the last `intervals`, at about 600 bytes each. `scheduler` is the communicator's.
  Trace(Scheduler& scheduler, std::size_t intervals) : scheduler_(scheduler), most_intervals_(intervals) {}

  /// Collective. On rank 0, returns all processes' traces in the Trace Event Format, which is JSON. Clocks
  /// are aligned by barriers, so to within about one exchange.
  std::string gather(Communicator& communicator) const;

  /// The rest is for the library, from any thread.
  enum class Kind : std::uint32_t {
    compute,  ///< Worker 0 begins one of these three phases.
    deliver,
    wait,
    begin,     ///< An exchange does, of the interval that ends with the step `value`.
    sent,      ///< A frame, to the rank `value`.
    received,  ///< From it.
  };
  struct Event {
    std::int64_t time_ns;
    Kind kind;
    std::uint32_t value;
  };

  void add(Kind kind, std::uint32_t value = 0);
  /// Adds a phase, and returns the one that it ends.
  Kind enter(Kind phase);

 private:
  Scheduler& scheduler_;
  std::size_t most_intervals_;
  Kind phase_ = Kind::compute;
  std::mutex mutex_;
  std::deque<std::vector<Event>> intervals_;  // each starts with its `begin`
};

}  // namespace spikemux
