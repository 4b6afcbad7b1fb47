// Keeps an export from taking the place of a run's own file.
#pragma once

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Throws InputError if writing `file` would write a file of any run's folder, by whatever links. `read` is
/// the run that the command reads, if any. Its files count also where its own links have put them.
void refuse_run_file(const Path& file, const Path& read = {});

}  // namespace spikemux::launch
