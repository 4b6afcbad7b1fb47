#include "spikemux/digest.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace spikemux {

Digest checksum(ByteView bytes, Digest seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace spikemux
