#include "base/affordable_threads.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <cstdint>

#include "spikemux/core_set.hpp"

namespace spikemux {

Worker affordable_threads() {
  // A thread's stack and heap reserve about 70 MB, and a command may have several pools.
  constexpr std::uint64_t address_space_a_thread = 1 << 30;
  std::uint64_t count = CoreSet::for_new_threads().cores().size();
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) == 0)
    count = std::min<std::uint64_t>(count, limit.rlim_cur / address_space_a_thread);
  return static_cast<Worker>(std::max<std::uint64_t>(count, 1));
}

}  // namespace spikemux
