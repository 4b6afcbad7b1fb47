// How far a script has come with its run.
#pragma once

#include <cstdint>

#include "spikemux/types.hpp"

namespace spikemux::launch {

struct ScriptPlace {
  std::uint64_t entries = 0;  ///< Of the log, whose requests are wholly answered.
  Step step = 0;              ///< It has the events up to this one.
};

}  // namespace spikemux::launch
