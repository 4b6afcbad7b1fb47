// Keeps one machine's ranks alive until the run has an outcome, and lets none outlive it.
#pragma once

#include "launch/rank/monitor.hpp"

namespace spikemux::launch {

/// A rank that exits so ends the machine's others at once, and without a word to the other machines. It is
/// the outcome's status too.
inline constexpr int exit_to_rejoin = 9;

/// The functions run in forked children, which die with the supervisor.
struct Children {
  Path folder;
  const Machines& machines;
  Machine machine = 0;
  std::span<RankNotes> notes;  ///< By position.
  /// Runs a rank, given its position on the machine.
  std::function<Outcome(Rank position, const Monitor::EndNow& end_now)> rank;
  /// If set, runs beside the ranks, which end when it returns; see AgreementProcess::serve.
  std::function<std::optional<Outcome>()> agreement_process = {};
  /// Comes before the wait for the ranks to end, which their disk can hold up.
  std::function<void()> on_end_of_generation = [] {};
};

/// Passes SIGINT, SIGTERM and SIGUSR1 on to the ranks. The caller must have no other thread.
/// Gives no outcome if the agreement process calls for another generation.
std::optional<Outcome> supervise(const Children& children);

}  // namespace spikemux::launch
