#pragma once

#include <functional>
#include <span>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// For a call on each member's file. A file server takes a millisecond for one, but answers many at once.
/// So a long list is shared by threads, in no order. The first error ends the work, and is rethrown.
void for_many_files(std::span<const Path> files, const std::function<void(const Path&)>& work);

}  // namespace spikemux::launch
