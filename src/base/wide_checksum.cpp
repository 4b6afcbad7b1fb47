// On x86, the build compiles this file for AVX2. It must hold no inline function that another file has too.
#include "base/wide_checksum.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

std::uint64_t spikemux::wide_checksum(const void* bytes, std::size_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}
