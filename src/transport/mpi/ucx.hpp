// What can be learnt of the UCX below Open MPI without linking to it.
#pragma once

namespace spikemux {

/// Whether some component of Open MPI uses UCX. It unloads those that it has not chosen.
bool is_ucx_loaded();

enum class UcxBuild { not_tried, with_threads, without_threads, too_old_to_tell };

/// How the UCX that MPI_Init_thread has tried was built, also if it then dropped it.
UcxBuild tried_ucx_build();

}  // namespace spikemux
