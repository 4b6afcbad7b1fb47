// The releases that read or simulate some model differently from the one before.
#pragma once

#include <cstdint>

namespace spikemux::sim {

enum class Release : std::uint8_t { up_to_0_3, v0_4, v0_5, v0_5_1, current = v0_5_1 };

}  // namespace spikemux::sim
