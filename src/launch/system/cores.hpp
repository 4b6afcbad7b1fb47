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

/// One of the `allowed` cores, which are hardware threads, for each of at most as many workers. They are
/// spread over NUMA nodes and caches with neighbours side by side, and share a physical core only if they
/// must. Empty if the workers need at most half of the physical cores: the system keeps such small runs
/// apart.
std::vector<unsigned> cores_to_bind(const std::vector<unsigned>& allowed, unsigned workers);

class Cores {
 public:
  /// Reserves the cores_to_bind(). If another run has reserved one of them, the workers stay unbound.
  Cores(CoreSharers sharers, Thread threads, Worker forced_workers);

  Worker workers() const { return workers_; }
  /// Whether a waiting process may keep its core busy.
  bool plentiful() const { return plentiful_; }
  /// The reserved cores, by worker. `rank` counts from CoreSharers::first.
  std::span<const unsigned> of(Rank rank) const;

 private:
  Worker workers_ = 1;
  bool plentiful_ = false;
  std::vector<unsigned> cores_;
  std::vector<Descriptor> reservations_;
};

}  // namespace spikemux::launch
