// A rank that mpirun or srun started. It has no launcher, so it does a launcher's preparations itself.
#pragma once

#include "launch/start/members/task_environment.hpp"
#include "launch/start/session/request.hpp"

namespace spikemux::launch {

int run_as_task(Request request, TaskEnvironment task);

}  // namespace spikemux::launch
