// The user may put other machines' folders up to two levels inside a run's. Their files are taken into the
// folder here, and nothing else looks below it.
#pragma once

#include <optional>

#include "launch/folder/guards/folder_lock.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// Those that are known to hold the folder's run.
std::vector<Path> copied_folders_in(const Path& folder);
/// Those that are known to hold any run, for a folder that has yet to learn its own.
std::vector<Path> folders_of_runs_in(const Path& folder);
/// Those that have saved or recorded a step of any run, but for a branch's `origin` and what lies in that.
std::vector<Path> folders_with_steps_in(const Path& folder, const Path& origin);
/// Whether any may hold `run`, if only by files without a run.json.
bool may_have_gathered(const Path& folder, std::uint64_t run);

struct Intake {
  bool accepts_lost_steps = false;  ///< Or else a file that cannot be read, and is needed, is a DiskError.
  bool keeps_options = false;       ///< As when the machines have agreed on them.
};

/// For a command that holds the folder's lock, while no rank is at work in it. Takes in each subfolder once,
/// with its options if they are later and it has come as far, and leaves the subfolder as it is.
void take_in_subfolders(const Path& folder, Disk& disk, Intake intake = {});
/// Whether one that is known to hold the folder's run has never been taken in as it is now.
bool has_new_subfolder(const Path& folder);
/// If the folder was resumed without one that has come further, only a recovery can catch up. This gives that
/// one's last step, and else 0.
Step step_of_later_subfolder(const Path& folder);
/// The newest that a mark can have which was taken in.
Epoch newest_epoch_of_subfolders(const Path& folder);

enum class Needed { state, state_and_record };

/// For a reader of the last saved step. It takes the lock and changes the folder only if that lacks some of
/// what is needed, and no run is at work in it. Throws InputError if a subfolder still has more steps.
void take_in_for_reading(const Path& folder, Needed needed, const FolderLock::Patience& patience = {});

/// For the other readers, which never change the folder. If the run has got further in a subfolder, this says
/// so, and gives the furthest.
std::optional<Path> mention_later_subfolder(const Path& folder);

}  // namespace spikemux::launch
