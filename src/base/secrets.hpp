// What the library and the launchers both go by when they demand a new secret.
#pragma once

#include "spikemux/digest.hpp"

namespace spikemux {

/// For places that every user can see. So few bits cannot confirm a guessed secret.
inline Digest few_bits_of(ByteView secret) { return checksum(secret) & 0xffff; }

/// Whether so many of an epoch's disks may take in others under the same secret.
inline bool are_enough_to_stay(std::size_t staying, std::size_t disks) {
  return staying > 1 && 2 * staying > disks;
}

/// Whether the disks that are left out would be enough for that among themselves. A lone disk needs a new
/// secret as soon as it takes in another.
inline bool leaves_rivals(std::size_t staying, std::size_t disks) {
  return staying > 1 && staying < disks && are_enough_to_stay(disks - staying, disks);
}

}  // namespace spikemux
