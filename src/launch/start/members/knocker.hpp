// Tells whether another machine can be reached, also while no process of the run listens there.
#pragma once

#include <functional>

#include "spikemux/tcp_transport.hpp"

namespace spikemux::launch {

/// A CutWatch::Knock. It never blocks, but may have a thread for as long as it lives.
std::function<bool(Machine)> make_knocker(std::vector<Endpoint> launchers);

}  // namespace spikemux::launch
