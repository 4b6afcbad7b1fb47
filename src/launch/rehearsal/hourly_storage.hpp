// What an hour of a run asks of its disks. journal/shared-folder.md compares it with reports.
#pragma once

#include "launch/rehearsal/disk_need.hpp"

namespace spikemux::launch {

/// Over all disks, in an hour of wall time.
struct HourlyStorage {
  double real_time_factor = 1;
  double written_bytes = 0;
  double metadata_calls = 0;
};

HourlyStorage hourly_storage(const sim::Model& model, const Settings& settings, const sim::Plan& plan,
                             const DiskUse& use, double real_time_factor);

}  // namespace spikemux::launch
