#pragma once

#include "spikemux/types.hpp"

namespace spikemux {

/// For work that any number of threads can do: one for each core, as far as the address space allows. Login
/// nodes often have many cores and a small `ulimit -v`.
Worker affordable_threads();

}  // namespace spikemux
