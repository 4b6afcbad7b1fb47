// Checksums and digests. They detect accidents, not forgery.
#pragma once

#include <cstdint>

#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

using Digest = std::uint64_t;

/// XXH3. To cover several pieces, pass each result as the next seed.
Digest checksum(ByteView bytes, Digest seed = 0);

/// A bijection that spreads every input bit over all output bits. The sum of mixed elements is a digest
/// of a multiset: it depends neither on their order nor on which process added them.
constexpr Digest mix(std::uint64_t x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

/// One spike's term in a record's digest.
constexpr Digest digest_of(Spike spike) { return mix(std::uint64_t{spike.step} << 32 | spike.source); }

}  // namespace spikemux
