// Takes a launcher's part in the Agreement while its ranks run: for machines that come back, and for
// evictions. It has a process of its own, so that the launcher can always fork safely.
#pragma once

#include <sys/types.h>

#include "launch/agreement/agreement.hpp"
#include "launch/folder/host_options.hpp"
#include "launch/rank/job.hpp"
#include "launch/rank/rank_notes.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

struct AgreementProcess {
  const Job& job;
  const HostOptions& host_options;
  MemberState state;                              ///< With terms, and in the ranks' generation.
  std::span<RankNotes> notes;                     ///< Of the launcher's ranks.
  std::span<std::atomic<bool>> starved_machines;  ///< For those, by position in the generation.
  pid_t launcher_pid = 0;
  std::function<bool()> is_displaced;
  Vouching::SharesDisk shares_disk;  ///< True of this machine too.
  /// Called when it has been noted that the ranks have joined all others.
  std::function<void()> on_joining;

  /// Returns why this machine must leave, or no reason once the folder's history is in another generation.
  /// If that cannot be stored, it asks all machines to stop, until the launcher ends it.
  Dismissal serve(Transport& transport) const;
  /// For the launcher, once the process has ended. Notes a joining that it has missed, and whether the
  /// command has ended `in_order`, on all machines.
  void close(bool in_order) const;

  /// Gives `own` the ranks' last save, and their epoch, which is above the numbers of all that have joined.
  void refresh(MemberState& own) const;

  History stored_history() const;
  void store(const History& history) const;

 private:
  Dismissal take_part(Transport& transport) const;
  [[noreturn]] void stop_all(Transport& transport) const;
};

}  // namespace spikemux::launch
