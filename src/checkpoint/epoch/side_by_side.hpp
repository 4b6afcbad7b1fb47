// Calls on many files at once. A file server takes a millisecond for one, but answers many side by side.
#pragma once

#include <functional>

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

/// Calls `work` for each number below `count`, in no order, on up to so many `threads` with the caller's.
/// The first error ends the work, and is rethrown.
void share_among_threads(const Context& context, std::size_t count, std::size_t threads,
                         const std::function<void(std::size_t)>& work);

/// For work on `count` folders that only waits for the disk, and so needs no cores.
void for_each_folder(const Context& context, std::size_t count, const std::function<void(std::size_t)>& work);

}  // namespace spikemux::checkpoint
