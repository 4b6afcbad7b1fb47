// A part of a file.
#pragma once

#include <cstdint>

namespace spikemux::sim {

struct ByteRange {
  std::uint64_t first = 0;
  std::uint64_t size = 0;
};

}  // namespace spikemux::sim
