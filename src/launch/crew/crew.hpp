// The machines of a script on a cluster. Each has one `spikemux crew`, which lives as long as the script.
//
// The first machine runs the script, and its crew process is the *chief*. The others are *members*: they ask
// the chief again and again what to do, and start a launcher for each of the script's runs. Only the chief
// decides, so there is nothing to agree on. Within a run, faults are the launchers' business, as in any run.
// So are spares, and machines of its list that come back. One that the list lacks waits for the next run.
// See journal/one-script-many-machines.md.
#pragma once

#include "launch/start/session/request.hpp"

namespace spikemux::launch {

struct CrewOptions {
  bool keeps_runs = false;  ///< Otherwise a member removes each of its runs, and at the end their folder.
  bool shows_progress = false;
  int memory = -1;  ///< The descriptor of a file that a chief leaves to the next, if it is killed.
};

/// A member's runs are in the request's folder. Returns the exit status.
int join_crew(const Request& request, const CrewOptions& options);

}  // namespace spikemux::launch
