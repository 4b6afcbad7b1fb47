// Once the proxy of MPICH 4.0's mpirun has passed on a signal, it reports 0 for each task that it collects
// after all output has closed. It does keep the status of a task that has ended when more output comes. So a
// child holds this task's output open, and writes a line end to it when the task has ended.
#pragma once

#include <sys/types.h>

#include "launch/start/members/task_environment.hpp"

namespace spikemux::launch {

class StatusKeeper {
 public:
  /// Does nothing but in the first task of such an mpirun. No other thread may be running.
  explicit StatusKeeper(const TaskEnvironment& task);

  /// For a command that has succeeded, and so has no status to lose.
  void dismiss() const;

 private:
  pid_t child_ = 0;
};

}  // namespace spikemux::launch
