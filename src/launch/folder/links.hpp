// DIR/checkpoints and DIR/record may be links to other disks.
#pragma once

#include "launch/folder/take_back.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Holds the path and inode of the folder, which may yet get such a link. By it, a copy knows that it is one.
/// It lies in DIR itself: model/ may take no files, and machines with several paths may share a linked
/// folder.
Path home_file(const Path& folder, std::uint64_t run);
void note_home(const Path& folder, std::uint64_t run);

/// A linked folder holds an empty file with its run's id, since the run may be long in saving anything there.
bool is_claim(std::string_view name);
/// Throws InputError if another run has claimed one.
void claim_linked_folders(const Path& folder, std::uint64_t run, EarlierFiles& earlier);
void release_linked_folders(const Path& folder, std::uint64_t run);

/// Throws InputError if it is a link, and leads nowhere.
void require_target(const Path& link);

/// Throws InputError if a link leads nowhere, or may lead to the files of a folder that this one is a copy
/// of.
void check_linked_folders(const Path& folder);

}  // namespace spikemux::launch
