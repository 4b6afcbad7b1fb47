// DIR/machine-N.json: a machine's place in --hosts, its own options and its folder's standing, kept for
// `resume`.
#pragma once

#include <optional>
#include <string>

#include "base/rivals.hpp"
#include "launch/agreement/generation.hpp"
#include "launch/folder/files/options.hpp"
#include "launch/folder/files/take_back.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// --hosts, --host-index and --secret-file. Without --hosts, the run is on this machine alone.
struct HostOptions {
  std::string hosts;
  std::optional<Machine> index;
  Path secret_file;
};

/// Throws InputError unless they have all that a list of `count` machines needs.
void require_whole(const HostOptions& host_options, Machine count);

/// `given`, completed with what the folder remembers. If nothing is given, a folder that several machines
/// wrote goes on alone.
HostOptions recall_host_options(const Path& folder, HostOptions given);

/// For a command without --hosts. Throws InputError if the folder has lost the file that would give them.
void refuse_forgotten_list(const Path& folder);

/// The list that the folder remembers, if any.
std::string recall_hosts(const Path& folder);

/// Those that may differ between machines, for which a shared run.json has only one place.
Options recall_own_options(const Path& folder, const HostOptions& host_options);

/// For a folder that has proved to be this machine's alone, whatever it was copied from.
void forget_other_machines(const Path& folder, const HostOptions& host_options, EarlierFiles& earlier,
                           Disk& disk);

/// What a machine's file keeps of its command.
struct MachineCommand {
  HostOptions host_options;
  Options options;
  SecretTraces secret;
};

/// Also forgets the files of other lists of machines. The folder keeps the standing that the command has
/// `found` until it has a mark of another epoch.
void remember_host_options(const Path& folder, const MachineCommand& command, const Standing& found,
                           EarlierFiles& earlier, Disk& disk);

/// Before this machine joins the latest generation of `history`, and when it has `joined` a meeting.
void remember_generations(Disk& disk, const Path& folder, const HostOptions& host_options, Machine listed,
                          const History& history, const Meeting* joined = nullptr);
/// As much of it as these files tell, if the folder's mark has that `epoch`.
Standing recall_standing(const Path& folder, Epoch epoch);

}  // namespace spikemux::launch
