// Reads and moves the mark that says how far a run is saved.
#pragma once

#include "checkpoint/names.hpp"

namespace spikemux::checkpoint {

/// The mark that counts among the names in a record's folder.
std::optional<Mark> newest_mark(const std::vector<std::string>& names);

/// Durable on return. Removes the marks that it outdates.
void put_mark(Disk& disk, const Path& run_folder, const Mark& mark, ByteView attendance = {});

/// The newest epoch that all ranks have worked in, as far as a folder shows.
struct LastEpoch {
  Epoch epoch = 0;
  Bytes attendance = {};  ///< From its mark or probe, unchecked. Empty if there is none.
};

/// `begun` is from newest_epochs_in().
LastEpoch last_epoch_in(Disk& disk, const Path& run_folder, Epoch begun);

/// Comes before a folder's first segment, so that a reader can take segments without a mark for damage.
void ensure_mark(Disk& disk, const Path& run_folder);

}  // namespace spikemux::checkpoint
