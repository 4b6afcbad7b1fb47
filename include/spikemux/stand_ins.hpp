// Plays all other processes of a run, so that one machine can time one rank of it.
//
// The rank has its real plan, and reads, relays and sends real frames. What it sends is dropped, and its
// collectives return its own value. Frames hold what the rank and the processes beyond it have subscribed to.
//
//   StandIns others(machines, rank);
//   Communicator communicator(others.transport(), scheduler, {.stand_ins = &others});
//
// After Exchange::connect(), each exchange needs prepare(), as early as the application likes, and then
// release(). Compression::off is not supported.
#pragma once

#include <memory>
#include <span>

#include "spikemux/communicator.hpp"
#include "spikemux/placement.hpp"

namespace spikemux {

/// Not for use while a call of the communicator is under way.
class StandIns {
 public:
  /// The sources whose spikes another rank wants. Without it, each wants all.
  using Wishes = std::function<std::vector<SourceRange>(Rank)>;

  StandIns(Machines machines, Rank rank, Wishes wishes = {});
  ~StandIns();

  Transport& transport();

  /// False only if no spike of these sources would reach the rank, so that prepare() need not get them.
  bool may_reach(SourceRange sources) const;
  /// Packs and keeps the frames of the next exchange. Spikes of the rank's own sources are left out. Or,
  /// if it `replaces_own`, the rank sends and receives those in place of the ones that it gives to the
  /// exchange.
  void prepare(Interval interval, std::span<const Spike> fired, bool replaces_own = false);
  /// Of the frames that are kept.
  std::size_t prepared_bytes() const;
  /// Lets the frames of all exchanges up to `step` arrive. An exchange without frames throws UsageError.
  void release(Step step);
  /// Counted as the stand-ins' Communicator::traffic() would.
  Traffic traffic() const;

  class Impl;
  /// For the library's own layers.
  Impl& impl() { return *impl_; }

 private:
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux
