// Keeps one machine's ranks alive until the run has an outcome, and lets none outlive it.
#pragma once

#include "launch/rank/monitor.hpp"

namespace spikemux::launch {

/// The functions run in forked children, which die with the supervisor.
struct Crew {
  Path folder;
  const Machines& machines;
  Machine machine = 0;
  /// Takes the rank's position on the machine.
  std::function<Outcome(Rank position, const Monitor::EndNow& end_now)> rank;
  /// If set, it runs beside the ranks. Its return ends them; see Deputy::serve.
  std::function<bool()> deputy = {};
};

/// Passes SIGINT, SIGTERM and SIGUSR1 on to the ranks. The caller must have no other thread.
/// Gives no outcome if the deputy calls for another generation.
std::optional<Outcome> supervise(const Crew& crew);

}  // namespace spikemux::launch
