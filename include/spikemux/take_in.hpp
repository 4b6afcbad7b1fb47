// A run reads only its own folder. The files of machines that have left must first be brought into it.
#pragma once

#include <string>
#include <vector>

#include "spikemux/disk.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

/// What the caller knows about the other folder.
enum class Kinship {
  same_run,  ///< It is another machine's folder of this run, or a copy of one.
  unknown    ///< Only its state and record are taken, and only if they have the folder's own digest and id.
};

struct TakenIn {
  std::size_t files = 0;
  std::vector<std::string> damage;  ///< Why files were left out, for the user.
};

/// All else has been taken.
struct UnreadFiles : BrokenFile {
  using BrokenFile::BrokenFile;
};

/// Links or copies the intact files of `other` that `folder` lacks or holds damaged, and leaves `other` as it
/// is. It never takes the steps of `folder` back. No run may be at work in `folder`. After a crash, call it
/// again. Throws InputError, and changes nothing, if `other` is said to be of the same run but was saved for
/// another model. If a file or folder of `other` cannot be read, it takes the rest and then throws
/// UnreadFiles. After any other DiskError, it may have left readable files behind.
TakenIn take_in(Disk& disk, const Path& folder, const Path& other, Kinship kinship = Kinship::same_run);

/// Like stored_steps(), but by the files that take_in() could read.
StoredSteps readable_steps(Disk& disk, const Path& other);

}  // namespace spikemux
