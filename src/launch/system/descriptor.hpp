// This process's open files, and locks that end with their holder, however it dies.
#pragma once

#include <cstdint>

#include "base/descriptor.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Returns a system call's result, or throws an Error that says "cannot `action`" and why.
int checked(int result, std::string_view action);

/// For reading and writing.
Descriptor open_or_create(const Path& file);

/// Locks belong to the opened file, so a forked child shares them. A length of 0 has no end.
struct LockRange {
  std::int64_t first = 0;
  std::int64_t length = 1;
};
enum class LockMode { shared, exclusive };

bool try_lock(const Descriptor& file, LockRange range, LockMode mode);
void unlock(const Descriptor& file, LockRange range);
bool locked_by_another(const Descriptor& file, LockRange range);

/// Opens /dev/null for a standard stream that is closed. A run's file would otherwise get its number, and the
/// messages with it.
void reserve_standard_streams();

/// Raises the limit on open files as far as allowed: the usual 1,024 is too few for a large run.
void allow_many_descriptors();

}  // namespace spikemux::launch
