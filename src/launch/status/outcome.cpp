#include "launch/status/outcome.hpp"

#include <new>

namespace spikemux::launch {
namespace {

constexpr const char* interrupted = "stopped on request ";

}  // namespace

Interrupted::Interrupted(const std::string& when) : Fault(interrupted + when) {}

Evicted::Evicted()
    : Fault(
          "this machine was evicted, and the run has gone on without it; it can take part again when the run "
          "is next resumed on all machines") {}

Outcome outcome_of(const std::exception& error) {
  const bool out_of_memory = dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
  const std::string message =
      out_of_memory ? "out of memory; `spikemux plan` tells what a layout needs" : error.what();
  const int exit_status = exit_status_of(error);
  // Of another process's error, only the words arrive.
  const bool on_request = exit_status == exit_resumable && message.find(interrupted) != std::string::npos;
  return {exit_status, on_request ? State::stopped : State::failed, message,
          dynamic_cast<const PeerAborted*>(&error) == nullptr};
}

Outcome outcome_of(const Ending& ending) {
  return {ending.state == State::finished ? exit_finished : exit_resumable, ending.state, ending.summary,
          true, true};
}

}  // namespace spikemux::launch
