#pragma once

#include <cstddef>
#include <cstdint>

namespace spikemux {

/// checksum() in half the time. On x86 it needs AVX2.
std::uint64_t wide_checksum(const void* bytes, std::size_t size, std::uint64_t seed);

}  // namespace spikemux
