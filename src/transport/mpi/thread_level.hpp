// Which of MPI's levels of thread support the transport can trust.
#pragma once

#include <string_view>

namespace spikemux {

int provided_thread_level();

/// Whether the library with this MPI_Get_library_version, when asked for MPI_THREAD_SERIALIZED, tells UCX
/// that there is only one thread. UCX then skips a flush of its writes to an InfiniBand device, which can
/// corrupt messages (open-mpi/ompi, pull request 12577).
bool hides_threads_from_ucx(std::string_view library_version);

/// Throws UsageError unless the running MPI can take calls from several threads, one at a time.
void check_thread_level();

}  // namespace spikemux
