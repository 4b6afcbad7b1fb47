// DIR/machine-N.json: a machine's place in --hosts and its own options, kept for `resume`.
#pragma once

#include <optional>
#include <string>

#include "launch/folder/files/options.hpp"
#include "launch/folder/files/take_back.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// --hosts, --host-index and --secret-file. Without --hosts, the run is on this machine alone.
struct HostOptions {
  std::string hosts;
  std::optional<Machine> index;
  Path secret_file;
  bool is_secret_recalled = false;  ///< The folder has named it, and not the command.
};

/// Throws InputError unless they have all that a list of `count` machines needs.
void require_whole(const HostOptions& host_options, Machine count);

/// `given`, completed with what the folder remembers. If nothing is given, a folder that several machines
/// wrote goes on alone. Throws InputError in place of taking another user's list or secret.
HostOptions recall_host_options(const Path& folder, HostOptions given);

/// For a command without --hosts. Throws InputError if the folder has lost the file that would give them.
void refuse_forgotten_list(const Path& folder);

bool has_machine_file(const Path& folder, Machine index);
/// MachineCommand::begun, of this machine or else of any. 0 if no file tells it.
Epoch recall_begun(const Path& folder, const HostOptions& host_options);

/// Those that may differ between machines, for which a shared run.json has only one place.
Options recall_own_options(const Path& folder, const HostOptions& host_options);

/// For a folder that has proved to be this machine's alone, whatever it was copied from.
void forget_other_machines(const Path& folder, const HostOptions& host_options, EarlierFiles& earlier,
                           Disk& disk);

/// What a machine's file keeps of its command.
struct MachineCommand {
  HostOptions host_options;
  Options options;
  Epoch begun = 0;  ///< See MemberState. It may be later than the folder's mark.
};

/// Also forgets the files of other lists of machines.
void remember_host_options(const Path& folder, const MachineCommand& command, EarlierFiles& earlier,
                           Disk& disk);

}  // namespace spikemux::launch
