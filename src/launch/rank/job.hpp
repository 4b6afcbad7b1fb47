// What all ranks on a machine are to do.
#pragma once

#include <atomic>
#include <functional>

#include "launch/folder/files/consent.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/folder/files/script_place.hpp"
#include "launch/rank/shares.hpp"
#include "launch/system/secret.hpp"
#include "launch/system/shared_array.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/run.hpp"

namespace spikemux::launch {

/// A script that was started again, and has had the stored answers up to that `place`.
struct ScriptsReturn {
  ScriptsReturn(ScriptPlace at, std::uint64_t asked) : place(at), asked_entries(asked) {}

  ScriptPlace place;
  std::uint64_t asked_entries;  ///< One more than were answered, within an advance. 0 if it lacks the files.
  /// Once the log ends there. It outlives the ranks, since a later cut would take the script's new changes.
  SharedArray<std::atomic<bool>> is_over{1};
};

struct Job {
  Path folder;
  Manifest manifest;
  Settings settings;
  sim::Model model;
  bool is_served = false;  ///< A script drives the run, and says where it ends.
  Step reported_step = 0;  ///< With --stop-above: where the report ended that this command has found.
  LargestShare largest_share = {};
  double largest_live_share =
      0;                      ///< Of a rank, whose learned weights the memory holds twice, for a LiveMove.
  bool is_temporary = false;  ///< Its script does not keep it.
  std::shared_ptr<ScriptsReturn> scripts_return = {};
  std::uint64_t launch = random_id();  ///< Of this command, whose recoveries trust each other's LogSeal.
  Launchers launchers = {};
  bool can_evict = false;       ///< The launcher then decides when to give up, and the ranks never do.
  bool can_be_evicted = false;  ///< Enough others are left for that.
  std::vector<LeftOutMachine> evicted = {};
  Consent consent = {};
  WitnessOptions witness = {};  ///< Without `consent` and `memory`.
  std::string misfit = {};      ///< Why the ranks do not fit into this machine without those.
  /// Throws DiskError if `folder` no longer names the run's. Call it before changing anything there.
  std::function<void()> check_folder = [] {};
  /// See make_guarded_disk(). It may end the rank.
  std::function<void(const DiskError&)> on_failed_creation = {};
  /// One rank of the machine calls it when it has first joined all others.
  std::function<void()> on_first_join = [] {};
  /// Likewise, when it has first loaded its state.
  std::function<void()> on_first_start = [] {};
  std::shared_ptr<MachineMemory> memory = {};
  /// Whether others that share the folder have begun a later epoch there, as when this machine has slept.
  std::function<bool(Epoch)> has_gone_on_since = [](Epoch) { return false; };
};

}  // namespace spikemux::launch
