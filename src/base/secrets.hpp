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

/// Whether the other disks would be enough for that among themselves.
inline bool are_absent_ones_enough(std::size_t staying, std::size_t disks) {
  return staying < disks && are_enough_to_stay(disks - staying, disks);
}

/// A newcomer works in an empty, old or copied folder. A lone disk needs no new secret until it takes one in.
inline bool needs_new_secret(std::size_t staying, std::size_t disks, bool has_newcomers) {
  return (staying > 1 && are_absent_ones_enough(staying, disks)) ||
         (has_newcomers && !are_enough_to_stay(staying, disks));
}

}  // namespace spikemux
