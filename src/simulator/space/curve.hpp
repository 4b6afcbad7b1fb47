// An order of points in which any stretch is a compact patch.
#pragma once

#include "simulator/space/layer.hpp"

namespace spikemux::sim {

/// Their places, along a Hilbert curve through cells of a few points each.
std::vector<std::uint32_t> along_curve(const Points& points);

}  // namespace spikemux::sim
