// Locks that end with their holder, however it dies.
#pragma once

#include <cstdint>
#include <optional>

#include "base/descriptor.hpp"

namespace spikemux::launch {

/// Locks belong to the opened file, so a forked child shares them. A length of 0 has no end.
struct LockRange {
  std::int64_t first = 0;
  std::int64_t length = 1;
};
enum class LockMode { shared, exclusive };

bool try_lock(const Descriptor& file, LockRange range, LockMode mode);
void unlock(const Descriptor& file, LockRange range);
bool locked_by_another(const Descriptor& file, LockRange range);
/// Where one such lock begins, which may be before `range`.
std::optional<std::int64_t> lock_of_another(const Descriptor& file, LockRange range);

}  // namespace spikemux::launch
