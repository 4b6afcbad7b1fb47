// A rank that mpirun or srun started. It has no launcher, so it does a launcher's preparations itself.
#pragma once

#include "launch/start/request.hpp"
#include "launch/start/task_environment.hpp"

namespace spikemux::launch {

int run_as_task(Request request, TaskEnvironment task);

}  // namespace spikemux::launch
