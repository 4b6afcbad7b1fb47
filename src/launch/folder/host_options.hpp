// DIR/machine-N.json: a machine's place in --hosts, kept for `resume`.
#pragma once

#include <optional>
#include <string>

#include "launch/folder/take_back.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// --hosts, --host-index and --secret-file. Without --hosts, the run is on this machine alone.
struct HostOptions {
  std::string hosts;
  std::optional<Machine> index;
  Path secret_file;
};

/// `given`, completed with what the folder remembers. If nothing is given, a folder that several machines
/// wrote, or that other machines' folders were copied into, goes on alone.
HostOptions recall_host_options(const Path& folder, HostOptions given);

/// Also forgets the files of other lists of machines.
void remember_host_options(const Path& folder, const HostOptions& host_options, EarlierFiles& earlier);

}  // namespace spikemux::launch
