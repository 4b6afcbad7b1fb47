#include "launch/start/launcher/stand_in.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "launch/start/launcher/doorman.hpp"
#include "launch/system/child_process.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

StandIn::StandIn(const std::function<std::unique_ptr<Transport>()>& connect)
    : child_(fork_child([&] {
        Doorman doorman(connect);
        try {
          for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
            if (!is_stopped(getppid())) doorman.turn();
          }
        } catch (const std::exception&) {  // The machine is then silent until its next generation.
        }
      })) {}

StandIn::~StandIn() {
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
}

}  // namespace spikemux::launch
