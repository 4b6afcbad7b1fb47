#pragma once

#include <string_view>

namespace spikemux::sim {

/// How NEST's ASCII files begin. More columns may follow. NEST's tools skip the three lines by count.
inline constexpr std::string_view nest_header =
    "# NEST version: 3.10.0-compatible, written by spikemux\n"
    "# RecordingBackendASCII version: 2\n"
    "sender\ttime_ms";

}  // namespace spikemux::sim
