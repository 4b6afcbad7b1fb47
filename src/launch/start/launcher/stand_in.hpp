// Answers the other launchers between two generations, while this one waits for its old ranks to end and for
// its disk. Like the Doorman that it runs, it has no vote. It is a process, so that the launcher can fork.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "spikemux/transport.hpp"

namespace spikemux::launch {

class StandIn {
 public:
  explicit StandIn(const std::function<std::unique_ptr<Transport>()>& connect);
  StandIn(const StandIn&) = delete;
  /// Frees the port.
  ~StandIn();

 private:
  pid_t child_;
};

}  // namespace spikemux::launch
