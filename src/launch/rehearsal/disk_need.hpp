// The room that a run's folder needs. journal/disk-budget.md compares it with measured peaks.
#pragma once

#include "launch/folder/files/options.hpp"
#include "simulator/engine/plan/plan.hpp"

namespace spikemux::launch {

struct DiskUse {
  Machine machines = 1;
  Machine disks = 1;  ///< A folder that machines share is one.
  bool is_branch = false;
  double rate_hz = 0;
  bool is_script = false;  ///< One that changes what is learned, or how.
};

/// One copy of the model's edge files, as a run stores them.
double stored_edge_bytes(const sim::Model& model);

/// On the fullest disk, until the model's last step. It is a number of three digits and then zeros.
double disk_need(const sim::Model& model, const Settings& settings, const sim::Plan& plan,
                 const DiskUse& use);

}  // namespace spikemux::launch
