// Small tools for building tables on several workers.
#pragma once

#include <atomic>
#include <cstddef>

#include "spikemux/workers.hpp"

namespace spikemux::tables {

/// Calls `job(i)` for every i below `count`, each on whichever worker is free.
template <class Job>
void for_each_index(Workers& workers, std::size_t count, Job&& job) {
  std::atomic<std::size_t> next{0};
  workers.run([&](Worker) {
    for (std::size_t index = next++; index < count; index = next++) job(index);
  });
}

}  // namespace spikemux::tables
