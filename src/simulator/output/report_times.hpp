// The times of a SONATA report's frames.
#pragma once

#include <array>
#include <cstdint>

namespace spikemux::sim {

/// Start, stop and step in ms, from which both BMTK and libsonata count `frames`. BMTK divides and rounds
/// down. libsonata adds up steps, and the rounding errors of many would give it a frame too many, or
/// wrong times: the step then changes, by less than the last digit of the stop.
std::array<double, 3> report_times(double first_ms, double interval_ms, std::uint64_t frames);

}  // namespace spikemux::sim
