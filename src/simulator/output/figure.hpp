// Lays out the plot of a run.
#pragma once

#include "simulator/output/curves.hpp"
#include "simulator/output/picture.hpp"

namespace spikemux::sim {

/// Where the wall time went. There are no phases before a run has ended.
struct WallTime {
  std::vector<std::pair<std::string, double>> phases_s;
  double real_time_factor = 0;
};

Picture draw_figure(const PlottedActivity& activity, std::span<const CurvePanel> panels,
                    const WallTime& time);

}  // namespace spikemux::sim
