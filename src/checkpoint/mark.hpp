// Reads and moves the mark that says how far a run is saved.
//
// A mark says so twice: in its name, which appears at once, and in its checksummed content. Either may be
// damaged. Intact content counts; otherwise the name does, unless it claims a step that no file has.
#pragma once

#include "checkpoint/names.hpp"

namespace spikemux::checkpoint {

/// The mark that counts, if there is any.
std::optional<Mark> newest_mark(Disk& disk, const Path& run_folder);
/// The same for a caller that has listed the record's folder, and needs a mark that fits those `names`.
std::optional<Mark> newest_mark(Disk& disk, const Path& run_folder, const std::vector<std::string>& names);

/// Durable on return. Removes the marks that it outdates.
void put_mark(Disk& disk, const Path& run_folder, const Mark& mark, ByteView attendance = {});

/// The attendance in the newest mark or probe that has one, unchecked. Empty if there is none.
Bytes last_attendance_in(Disk& disk, const Path& run_folder);

/// Comes before a folder's first segment or checkpoint, so that a reader can take those without a mark for
/// damage. It also means that a mark which stands alone is durable, or says that nothing is saved.
void ensure_mark(Disk& disk, const Path& run_folder);

}  // namespace spikemux::checkpoint
