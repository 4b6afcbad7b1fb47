// What all ranks on a machine are to do.
#pragma once

#include <functional>

#include "launch/folder/files/consent.hpp"
#include "launch/folder/files/manifest.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/run.hpp"

namespace spikemux::launch {

struct Job {
  Path folder;
  Manifest manifest;
  Settings settings;
  sim::Model model;
  bool is_served = false;    ///< A script drives the run, and says where it ends.
  double largest_share = 1;  ///< That --shares auto may give a rank here, as a multiple of an equal one.
  Launchers launchers = {};
  bool can_evict = false;  ///< The launcher then decides when to give up, and the ranks never do.
  /// Whether the others may be able to evict this machine, and to do without its disk.
  std::function<bool()> is_disk_dispensable = [] { return false; };
  std::vector<LeftOutMachine> evicted = {};
  Consent consent = {};
  WitnessOptions witness = {};  ///< Without `consent` and `memory`.
  Step gathered_step = 0;       ///< See step_of_later_subfolder(). No mark tells the recovery of it.
  std::string misfit = {};      ///< Why the ranks do not fit into this machine without those.
  /// Throws DiskError if `folder` no longer names the run's. Call it before changing anything there.
  std::function<void()> check_folder = [] {};
  /// See make_guarded_disk(). It may end the rank.
  std::function<void(const DiskError&)> on_failed_creation = {};
  /// See MachineNote::write. One rank of the machine calls it before it simulates in an epoch.
  std::function<void(Epoch begun, Epoch in_folder)> note_epochs = [](Epoch, Epoch) {};
  /// That rank calls it before it joins the others.
  std::function<void(Disk&)> before_joining = [](Disk&) {};
  /// That rank calls it when it has first joined all others.
  std::function<void()> on_first_join = [] {};
  /// All ranks call it in every epoch, before the recovery.
  std::function<void(Communicator&)> on_join = [](Communicator&) {};
  /// It also tells whether the run has several disks, since only then is a save noted.
  std::shared_ptr<MachineMemory> memory = {};
  /// Whether others that share the folder have begun a later epoch there, as when this machine has slept.
  std::function<bool(Epoch)> has_gone_on_since = [](Epoch) { return false; };
};

}  // namespace spikemux::launch
