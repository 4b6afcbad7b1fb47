// Refuses an id that is out of range.
#pragma once

#include <fmt/format.h>

#include "spikemux/errors.hpp"

namespace spikemux::tables {

/// `kind` is such as "worker".
inline void check_id(const char* kind, std::size_t id, std::size_t count) {
  if (id >= count) throw UsageError(fmt::format("there is no {} {}: the exchange has {}", kind, id, count));
}

}  // namespace spikemux::tables
