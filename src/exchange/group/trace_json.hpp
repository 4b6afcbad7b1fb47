// From all processes' traced events to the Trace Event Format.
#pragma once

#include "spikemux/machines.hpp"
#include "spikemux/trace.hpp"

namespace spikemux {

/// The ranks' clocks may disagree a little: a frame that seems to come before its sending is shown to come
/// just after it. Empty if there are no ranks.
std::string trace_json(std::vector<std::vector<Trace::Event>> by_rank, const Machines& machines);

}  // namespace spikemux
