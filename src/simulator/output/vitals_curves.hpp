// What a plot shows of a run's vital signs.
#pragma once

#include "simulator/model/vitals.hpp"
#include "simulator/output/curves.hpp"

namespace spikemux::sim {

/// The rates of populations that the record lacks, the mean weights of each learning synapse type, and the
/// shares at their bounds. A panel has the curves that change most.
std::vector<CurvePanel> vitals_panels(const VitalsCourse& course, const PlottedActivity& activity);

}  // namespace spikemux::sim
