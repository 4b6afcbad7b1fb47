// Gives sources other processes without a replay of the stored slices, and sends their state beside the run.
//
// The sources that leave are copied at one step, and go from memory to memory while all simulate on. Once
// they have arrived, the application stops the run, builds for the new placement, and calls run() again. That
// replays only the arrivals, and only from the step of their copy. A move stores nothing and removes nothing:
// if anything comes between, the run recovers from its disks as usual.
//
// Early in a run, it is cheaper to send nothing, and to replay the arrivals from step 0: see from_start().
//
// Until the next run() has started, a process holds the replayable state of the sources that leave or arrive
// a second time, and that of the others too unless the application keeps it.
#pragma once

#include <memory>

#include "spikemux/run.hpp"

namespace spikemux {

/// The spikes of a process's sources from step 0 on, in about 2 bytes each. It lasts through moves.
class SpikesSinceStart {
 public:
  SpikesSinceStart(const Placement& placement, Rank rank);
  ~SpikesSinceStart();

  /// In each later connect().
  void go_on_with(const Placement& placement);
  /// After each advance(), with Replayer::fired(). False if the run has gone back, which ends its use.
  [[nodiscard]] bool add(Interval interval, std::span<const Spike> fired);
  std::uint64_t bytes() const;

 private:
  friend class LiveMove;
  struct Impl;

  std::unique_ptr<Impl> impl_;
};

class LiveMove {
 public:
  /// Collective, when `simulation` has advanced to `step`. Its Replayer must have slices, and know
  /// Past::has_stayed. Null if any process lacks the memory, or would both gain and lose sources. It takes
  /// Channel::checkpoint until end_sending().
  static std::unique_ptr<LiveMove> begin(Communicator& communicator, Simulation& simulation, Step step,
                                         const Placement& from, const Placement& to, bool has_memory);
  /// The same for a move that sends nothing, and so has arrived at once. All processes must have their
  /// `spikes`, and go on adding to them. The Replayer must need nothing that Replayer::keep_since() asks for.
  static std::unique_ptr<LiveMove> from_start(Communicator& communicator,
                                              std::shared_ptr<const SpikesSinceStart> spikes,
                                              const Placement& from, const Placement& to);
  ~LiveMove();

  /// After each further advance(), with Replayer::fired().
  void add(std::span<const Spike> fired);
  /// Whether this process has sent and received all. Stop the run once all have.
  bool has_arrived() const;
  /// In Simulation::close(). What has not arrived by then never does.
  void end_sending();
  /// When run() has stopped at `step`, and before anything is built anew. After a fault it does nothing.
  void set_aside(Simulation& simulation, Step step);
  /// In place of that, if the application keeps the replayable state of the sources that stay by itself.
  void stop_at(Step step);
  /// Collective, in the next connect(). Gives the move back if all processes have one that leads to
  /// `placement`.
  static std::unique_ptr<LiveMove> confirm(Communicator& communicator, std::unique_ptr<LiveMove> move,
                                           const Placement& placement);

  class Impl;
  /// For the library's own layers.
  Impl& impl() { return *impl_; }

 private:
  explicit LiveMove(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux
