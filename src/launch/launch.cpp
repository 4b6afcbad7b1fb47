#include "launch/launch.hpp"

#include "launch/serving/client.hpp"
#include "launch/start/launcher/launcher.hpp"
#include "launch/start/members/status_keeper.hpp"
#include "launch/start/task.hpp"
#include "launch/system/signals.hpp"
#include "spikemux/core_set.hpp"

namespace spikemux::launch {

int simulate(Request request) {
  reserve_standard_streams();
  if (request.slice_steps > 0) Client::require_socket();
  hold_signals();
  CoreSet::for_new_threads().bind_this_thread();  // some library may have brought OpenMP in
  allow_many_descriptors();
  const TaskEnvironment task = read_task_environment();
  if (request.transport == TransportChoice::mpi && !request.host_options.hosts.empty()) {
    throw InputError("--hosts is for TCP; with --transport mpi, mpirun or srun places the ranks");
  }
  if (!request.interface.empty() &&
      (request.transport == TransportChoice::mpi || !request.host_options.hosts.empty())) {
    throw InputError(
        "--interface is for TCP under mpirun or srun; MPI chooses its own network, and with --hosts their "
        "addresses do");
  }
  // A single task of srun, one of mpirun that is asked for more processes, and one for each machine with
  // --hosts are launchers like any other.
  const bool wants_more =
      request.options.contains("processes") && settings_from(request.options).processes > 1;
  const bool is_task = task.size > 1 || (task.by_mpirun && !wants_more);
  const bool is_rank =
      request.transport == TransportChoice::mpi || (is_task && request.host_options.hosts.empty());
  const StatusKeeper keeper(task);
  const int exit_status =
      is_rank ? run_as_task(std::move(request), task) : run_as_launcher(std::move(request));
  if (exit_status == 0) keeper.dismiss();
  return hand_to_starter(exit_status);
}

}  // namespace spikemux::launch
