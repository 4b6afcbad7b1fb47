#pragma once

#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::checkpoint {

/// By step and source: a radix sort that skips the digits in which all spikes agree.
void sort_spikes(std::vector<Spike>& spikes);

}  // namespace spikemux::checkpoint
