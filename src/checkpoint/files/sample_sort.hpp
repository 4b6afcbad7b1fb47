#pragma once

#include <span>
#include <vector>

#include "spikemux/sample.hpp"

namespace spikemux::checkpoint {

/// Takes linear time for what applications usually give: runs of one step and recorder, for most of a range
/// of sources, with each source's indices ascending.
void sort_samples(std::vector<Sample>& samples);

/// Throws a UsageError if two of the sorted samples differ only in their value. `before` precedes them.
void check_distinct(const Sample& before, std::span<const Sample> samples);

}  // namespace spikemux::checkpoint
