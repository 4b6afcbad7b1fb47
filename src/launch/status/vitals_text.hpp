// Vital signs in words.
#pragma once

#include <string>

#include "simulator/model/vitals.hpp"

namespace spikemux::launch {

/// For the progress line. Of many populations it names the fastest, and of many projections the one with the
/// largest share at its bounds.
std::string summary_of(const sim::Vitals& vitals, const sim::VitalsLegend& legend);

/// For `status`: lines with the same choice, but of twenty each.
std::string table_of(const sim::Vitals& vitals, const sim::VitalsLegend& legend);

}  // namespace spikemux::launch
