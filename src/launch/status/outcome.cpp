#include "launch/status/outcome.hpp"

#include <new>

#include "launch/status/facts.hpp"
#include "launch/status/limited_wait.hpp"

namespace spikemux::launch {
namespace {

constexpr const char* interrupted = "stopped on request ";

}  // namespace

Interrupted::Interrupted(const std::string& when) : Fault(interrupted + when) {}

GaveUpSaving::GaveUpSaving(const std::string& missing_ranks)
    : Fault("asked to stop, and gave up without saving while waiting for " + missing_ranks) {}

void publish(const Outcome& outcome, StatusFile& status) {
  state_end(outcome);
  status.status().was_refused = outcome.exit_status == exit_bad_input;
  status.publish(outcome.state);
}

Outcome outcome_of(const std::exception& error) {
  const bool out_of_memory = dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
  std::string message =
      out_of_memory ? "out of memory; `spikemux plan` tells what a layout needs" : error.what();
  if (dynamic_cast<const OverQuota*>(&error) != nullptr)
    message +=
        "; make room, and give all that the folder may hold as --disk-budget (`spikemux plan` tells what it "
        "needs)";
  const int exit_status = exit_status_of(error);
  // Of another process's error, only the words arrive.
  const bool on_request = exit_status == exit_resumable && message.find(interrupted) != std::string::npos;
  const auto* missing = dynamic_cast<const MachinesMissing*>(&error);
  return {exit_status,
          on_request ? State::stopped : State::failed,
          message,
          dynamic_cast<const PeerAborted*>(&error) == nullptr,
          false,
          missing != nullptr ? missing->machines : std::vector<Machine>(),
          missing != nullptr || dynamic_cast<const PeerTimeout*>(&error) != nullptr ||
              dynamic_cast<const WaitedInVain*>(&error) != nullptr};
}

Outcome outcome_of(const Ending& ending) {
  return {ending.state == State::finished ? exit_finished : exit_resumable, ending.state, ending.summary,
          true, true};
}

}  // namespace spikemux::launch
