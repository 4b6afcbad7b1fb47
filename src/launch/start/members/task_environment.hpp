// What mpirun or srun tell a process that they started.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "spikemux/digest.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

struct TaskEnvironment {
  Rank rank = 0;
  Rank size = 1;
  Rank size_here = 1;  ///< Tasks on this machine; an even share if that is not told.
  bool one_machine = true;
  bool offers_mpi = false;
  bool by_mpirun = false;
  Digest job =
      0;  ///< Equal for the tasks that were started together; 0 if they are told nothing of the kind.
  /// Where MPICH's mpirun listens, which names no job. Good enough to pass on a stop, not to refuse a rank.
  std::string control_port;
  int child_of_proxy = 0;  ///< The process that it has started, if this one can see that.
  int socket_to_proxy = -1;
  Duration began{};  ///< By the calendar.
  std::optional<Thread> threads;
  std::string host_name;
  std::string starter;  ///< What to put before a command to start it like this one.
};

using EnvironmentLookUp = std::function<const char*(const char* name)>;

TaskEnvironment read_task_environment(const EnvironmentLookUp& variable = std::getenv);

}  // namespace spikemux::launch
