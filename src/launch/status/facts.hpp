// What a task tells the job script that started it, which sets SPIKEMUX_FACTS to ask for it. The facts go to
// standard error: that is of this very attempt, and needs neither the run's folder nor its network.
// docs/operators/slurm.md has the format. All functions are thread-safe, and only state_end() ever waits.
#pragma once

#include <span>

#include "spikemux/types.hpp"

namespace spikemux::launch {

struct Outcome;

/// The first call. Of the children that this process forks later, only starts, saves and requests to stop
/// are stated.
void state_beginning();
bool states_facts();

/// This task has passed its own checks, and so have all others.
void state_meeting();
/// Before the first interval. Any later step that the folder shows as saved is then this command's.
void state_start(Step step);
/// This command has saved a step beyond the one that it began at.
void state_save();
void state_request_to_stop();
/// The run stops by --stop-above, so another job would get no further.
void state_runaway();

/// Call one of these several times a second while this task waits: it is also its sign of life. The ranks
/// must ascend, and are none if it waits for something else.
void state_wait(std::span<const Rank> awaited);
/// For a collective call, which does not tell who is missing.
void state_wait_for_any_rank();

/// Only the first call counts.
void state_end(const Outcome& outcome);

}  // namespace spikemux::launch
