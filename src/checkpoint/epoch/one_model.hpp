// A backup that is copied over another run's folder mixes two runs' files, of which each is intact. A run
// knows its own and refuses the others. A reader may not, so it refuses the mixture.
#pragma once

#include "checkpoint/files/names.hpp"

namespace spikemux::checkpoint {

/// The two may be one run's. One without an id fits any.
bool is_same_run(const StoredRun& one, const StoredRun& other);

/// Throws InputError for a file that is not of the `own` run.
void require_own_run(const StoredRun& own, const StoredRun& stored, const Path& file);

/// Throws InputError unless the mark and the intact segments among the record's `names` are of one run, and
/// gives that. Of many segments, it opens only some.
std::optional<StoredRun> require_one_record(Disk& disk, const Path& run_folder,
                                            const std::vector<std::string>& names);

/// That of any intact part in a checkpoint's folder.
std::optional<StoredRun> run_of_checkpoint(Disk& disk, const Path& parts);

}  // namespace spikemux::checkpoint
