// Takes a launcher's part in the Agreement while its ranks run: for machines that come back, and for
// evictions. It has a process of its own, so that the launcher can always fork safely.
#pragma once

#include <sys/types.h>

#include "launch/agreement/agreement.hpp"
#include "launch/agreement/rank_watch.hpp"
#include "launch/rank/job.hpp"
#include "launch/start/launcher/launcher_memory.hpp"
#include "launch/status/outcome.hpp"
#include "spikemux/tcp_transport.hpp"

namespace spikemux::launch {

struct AgreementProcess {
  const Job& job;
  MemberState state;  ///< With terms, and in the ranks' generation.
  LauncherMemory& memory;
  std::span<RankNotes> notes;                     ///< Of the launcher's ranks.
  std::span<std::atomic<bool>> starved_machines;  ///< For those, by position in the generation.
  pid_t launcher_pid = 0;
  std::function<bool()> is_displaced;
  std::function<bool(Machine)> shares_disk;

  /// Returns why this machine must leave, or nothing once `memory` is in another generation.
  std::optional<Outcome> serve(Transport& transport) const;
  /// With all that the ranks and any earlier agreement process have learned since `state`.
  MemberState present_state() const;

 private:
  RankWatch watch_ranks() const;
  RankHealth look(RankWatch& watch) const;
  void pass_on(const Agreement& agreement) const;
  std::string explain(const Agreement& agreement, const Machines& machines) const;
};

}  // namespace spikemux::launch
