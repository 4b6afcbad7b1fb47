// Once the proxy of MPICH 4.0's mpirun has passed on a signal, it reports 0 for each task that it collects
// after all output has closed. It does keep the status of a task that has ended when more output comes. So a
// child holds this task's output open, and writes a line end to it when the task has ended.
//
// A task in a container with its own process ids has no child that outlives it. It has mpirun abort the job
// with its status instead, which also ends any script around the tasks.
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

/// For the other tasks to write their last status, and for all last words to reach mpirun.
inline constexpr Duration time_before_abort = std::chrono::seconds(2);

/// Whether this is a task of MPICH that has a socket to the proxy, but cannot see it.
bool is_contained_task();
[[noreturn]] void abort_contained_job(int exit_status);
/// Whether only an abort would bring this status to mpirun. MPI must then not be left, which closes the way.
bool needs_abort(int exit_status);
/// Call it last before the command exits with `exit_status`, which it returns.
int hand_to_starter(int exit_status);

}  // namespace spikemux::launch
