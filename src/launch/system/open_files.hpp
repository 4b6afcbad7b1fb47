// This process's open files.
#pragma once

#include <string_view>

#include "base/descriptor.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Returns a system call's result, or throws an Error that says "cannot `action`" and why.
int checked(int result, std::string_view action);

/// For reading and writing. It follows no link.
Descriptor open_or_create(const Path& file);

/// Opens /dev/null for a standard stream that is closed. A run's file would otherwise get its number, and the
/// messages with it.
void reserve_standard_streams();

/// Raises the limit on open files as far as allowed: the usual 1,024 is too few for a large run.
void allow_many_descriptors();

}  // namespace spikemux::launch
