// A backup that is copied over another run's folder mixes two models' files, of which each is intact. A run
// knows its digest and refuses the others. A reader may not, so it refuses the mixture.
#pragma once

#include "checkpoint/names.hpp"

namespace spikemux::checkpoint {

/// Throws InputError unless all intact segments among the record's `names` have one digest, and gives that.
std::optional<Digest> require_one_record(Disk& disk, const Path& run_folder,
                                         const std::vector<std::string>& names);

/// The digest of the folder's own segments and checkpoints, if any is intact. Throws InputError if they
/// differ.
std::optional<Digest> digest_of_files(Disk& disk, const Path& run_folder);

}  // namespace spikemux::checkpoint
