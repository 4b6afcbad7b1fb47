// The transport over MPI, in the optional library spikemux::mpi, whose users get SPIKEMUX_HAVE_MPI defined.
#pragma once

#include <mpi.h>

#include <memory>
#include <mutex>
#include <string>

#include "spikemux/transport.hpp"

namespace spikemux {

/// What to ask MPI_Init_thread for: MPI_THREAD_SERIALIZED, or MPI_THREAD_MULTIPLE from Open MPI before 4.1.7
/// and 5.0.4, where the lower level is not safe with UCX.
int mpi_thread_level();

/// After MPI_Init_thread: a sentence for the user if the thread level has cost MPI its fast network, or else
/// nothing. At MPI_THREAD_MULTIPLE, Open MPI drops a UCX that was built without threads, and up to 4.1.6 says
/// nothing of it.
std::string mpi_network_warning();

/// Collective. Ranks are those of `communicator`, which is duplicated, so the application's messages never
/// mix with the library's. Throws Fault when an MPI call fails, here or later.
///
/// The transport calls MPI from several threads, one at a time, and so throws UsageError at a level
/// that is not safe for that. A Communicator uses it in the background: an application that makes MPI calls
/// of its own before leave() needs MPI_THREAD_MULTIPLE, or must hold `calls` for them, blocking ones too.
/// Below that level the transport holds it for each of its own, except while it is made or destroyed, and
/// transports that are used at once must share it.
///
/// Destroy it on all ranks, or leave its end to MPI_Finalize. Either waits a few seconds at most for the
/// others to do the same. If they do not, requests stay open, and the job should end with MPI_Abort.
std::unique_ptr<Transport> make_mpi_transport(
    MPI_Comm communicator, std::shared_ptr<std::mutex> calls = std::make_shared<std::mutex>());

}  // namespace spikemux
