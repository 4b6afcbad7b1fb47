// Messages that are given in parts, and the rules for sending one.
#pragma once

#include <algorithm>

#include "spikemux/transport.hpp"

namespace spikemux {

inline std::size_t total_size(std::span<const ByteView> parts) {
  std::size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  return size;
}

/// Fills `out` from the concatenated parts, starting `skip` bytes in.
inline void copy_from_parts(std::span<const ByteView> parts, std::size_t skip, std::span<std::byte> out) {
  for (const ByteView part : parts) {
    const std::size_t skipped = std::min(skip, part.size());
    const std::size_t size = std::min(part.size() - skipped, out.size());
    if (size > 0) std::memcpy(out.data(), part.data() + skipped, size);
    skip -= skipped;
    out = out.subspan(size);
  }
}

/// The size of a message that `transport` may send. Throws UsageError for any other.
inline std::size_t checked_size(const Transport& transport, Rank to, std::span<const ByteView> parts) {
  if (to == transport.rank() || to >= transport.machines().processes()) {
    throw UsageError("a message must go to another rank of the run, not to " + std::to_string(to));
  }
  const std::size_t size = total_size(parts);
  if (size <= max_message_bytes) return size;
  throw UsageError("a message of " + std::to_string(size) + " bytes is too long for a transport");
}

}  // namespace spikemux
