// Compares two records' samples by what they measure, however the recorders group and name them.
#pragma once

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

struct SampleComparison {
  bool agree = false;
  std::string remark;  ///< The first difference, or how many samples have no partner. Empty if all are equal.
};

/// Of all samples up to `last_step`, with those of a branch's origins. Runs that have samples but share none
/// do not agree.
SampleComparison compare_samples(const Selection& first_run, const Selection& second_run, Step last_step);

}  // namespace spikemux::sim
