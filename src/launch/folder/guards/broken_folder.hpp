// A name whose inode or block the file system calls corrupt can be neither removed nor replaced, and may bar
// all that lies below it. The folder that holds it can still be renamed. So one of several machines sets its
// whole folder aside, and the others treat it as a lost disk.
#pragma once

#include "launch/status/status_file.hpp"

namespace spikemux::launch {

/// Whether the file system has found its own structures corrupt. Unlike a failed read, that does not pass.
bool tells_of_corruption(const DiskError& error);

/// For the ranks of a job, which have no files of machines: keeps in their folder whether it is one of
/// several. It throws only if it cannot withdraw that.
void note_other_disks(const Path& folder, bool has_others, Disk& disk);

/// For a process that has met such an error. False if the folder cannot or must not be set aside.
bool note_broken_folder(const Path& folder, Role role);

/// If that was noted, or if a name that the run cannot do without is corrupt, puts a folder with only the
/// user's files in its place. It removes nothing, and leaves alone a folder that is shared or in use.
/// Only for a command of several members, and all that share the folder may call it at once.
bool set_aside_if_broken(const Path& folder, Role role);

}  // namespace spikemux::launch
