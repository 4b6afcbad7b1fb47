// How many workers each rank gets, and where they run.
#pragma once

#include <span>
#include <vector>

#include "launch/system/open_files.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

/// The ranks that share the caller's allowed cores. The caller provides for `count` of them, from `first`.
struct CoreSharers {
  Rank first = 0;
  Rank count = 1;
  Rank total = 1;
};

/// The fewest workers that serve `threads` in as few turns as `cores` allow: 24 for 48 threads on 32 cores.
/// `forced` is the user's choice, or 0.
Worker workers_for(Thread threads, unsigned cores, Worker forced);

class Cores {
 public:
  /// Reserves a core for each worker if the run needs most of the allowed ones and no other run has reserved
  /// them. Otherwise the workers stay unbound, and the system keeps small runs apart.
  Cores(CoreSharers sharers, Thread threads, Worker forced_workers);

  Worker workers() const { return workers_; }
  /// Whether a waiting process may keep its core busy.
  bool plentiful() const { return plentiful_; }
  /// The reserved ones, by worker. `rank` counts from CoreSharers::first.
  std::span<const unsigned> of(Rank rank) const;

 private:
  Worker workers_ = 1;
  bool plentiful_ = false;
  std::vector<unsigned> cores_;
  std::vector<Descriptor> reservations_;
};

}  // namespace spikemux::launch
