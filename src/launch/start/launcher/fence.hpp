// The ranks' part in the rules of base/rivals.hpp. They note each generation and epoch in the folder,
// and judge the folders again when a new one joins a running command. No launcher sees all that do so, but
// the ranks do, since an epoch needs all of them.
#pragma once

#include "launch/folder/checks/machine_note.hpp"
#include "launch/folder/files/host_options.hpp"
#include "launch/rank/job.hpp"
#include "launch/start/launcher/launcher_memory.hpp"

namespace spikemux::launch {

struct Fence {
  const Job& job;
  const HostOptions& host_options;
  LauncherMemory& memory;
  Machine listed = 0;
  History history;  ///< The ranks work in its latest generation.
  SecretTraces secret;
  bool is_unjudged = false;  ///< See Session.
  bool has_other_disks = false;
  std::function<bool(Machine)> is_on_own_disk;  ///< True of this machine too.
  MachineNote machine_note;
  Recollection recollection;  ///< See Session.
  Disk* disk = nullptr;       ///< Of the one rank that calls before_joining().

  /// See Job.
  void before_joining(Disk& own_disk);
  /// Likewise. Throws Fault if a start with these folders would be refused.
  void on_join(Communicator& communicator) const;
};

}  // namespace spikemux::launch
