// Keeps a rank's workers on their cores, but only while nothing else wants those.
//
// All workers meet several times in each interval. One that is bound to a core with another program on it
// makes all wait for whole time slices, which is tens of times slower than letting the system move it.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "launch/system/open_files.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

class Binding {
 public:
  /// A core for each worker, or none at all. Call it on a thread that is not yet bound.
  explicit Binding(std::span<const unsigned> cores);

  /// Binds the worker. Call it on the worker's own thread, before it writes to its memory.
  void enrol(Worker worker);
  /// Unbinds all workers if one had to queue for its core, and binds them again after a calm while. Call it
  /// several times a second, from any thread.
  void review(TimePoint now);
  bool holds() const;

  struct Crowding {
    Duration queued{};            ///< How long the workers have had to queue for a core, in sum.
    std::vector<unsigned> taken;  ///< The cores on which they did, when they were last unbound.
  };
  /// As of the last review.
  Crowding crowding() const;
  /// Unbinds and forgets the workers. Others may then enrol for these cores.
  void start_over(std::span<const unsigned> cores);

 private:
  struct BoundWorker {
    pid_t thread = 0;
    unsigned core = 0;
    Descriptor statistics;
    Duration queued{};
  };

  void apply(const BoundWorker& bound) const;

  std::vector<unsigned> cores_;
  std::vector<unsigned> allowed_;
  mutable std::mutex mutex_;
  std::vector<BoundWorker> workers_;
  bool holds_;
  Crowding crowding_;
  TimePoint reviewed_ = std::chrono::steady_clock::now();
  TimePoint calm_since_;
};

/// One of the cores for each other thread that keeps them busy for so long. Looking takes 20 ms, and goes on
/// while it finds some.
std::vector<unsigned> find_taken(std::span<const unsigned> cores, Duration lasting);

/// How long a core has been idle since the machine started, or 0 if the kernel does not tell.
Duration time_idle(unsigned core);

}  // namespace spikemux::launch
