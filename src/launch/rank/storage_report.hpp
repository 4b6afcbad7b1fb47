// What a command has asked of its disks, so that a user can tell a computing centre.
#pragma once

#include "launch/folder/guards/disk_watch.hpp"
#include "launch/status/report_file.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// Collective, once the `report` has its times.
void add_storage(Report& report, Communicator& communicator, const DiskWatch& watch);

}  // namespace spikemux::launch
