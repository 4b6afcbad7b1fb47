// The releases that read or simulated some model differently from the one before.
#pragma once

#include <cstdint>

namespace spikemux::conversion {

/// 0.3.0 and 0.4.0 differ in nothing that a safe run has met, so `v0_4` stands for both.
enum class Release : std::uint8_t { v0_2, v0_4, v0_5, v0_5_1 };

}  // namespace spikemux::conversion
