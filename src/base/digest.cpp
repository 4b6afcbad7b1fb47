#include "spikemux/digest.hpp"

#include "base/wide_checksum.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace spikemux {

Digest checksum(ByteView bytes, Digest seed) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return wide_checksum(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace spikemux
