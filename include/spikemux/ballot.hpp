// What processes tell each other with every interval's frames, so that agreeing costs no round of its own.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

namespace spikemux {

/// Every process casts one and gets the same tally back. Merging one twice changes nothing.
struct Ballot {
  std::uint32_t any = 0;                                            ///< Bits that any process set.
  std::uint32_t least = std::numeric_limits<std::uint32_t>::max();  ///< The smallest value cast.

  void merge(const Ballot& other) {
    any |= other.any;
    least = std::min(least, other.least);
  }
  friend bool operator==(const Ballot&, const Ballot&) = default;
};

}  // namespace spikemux
