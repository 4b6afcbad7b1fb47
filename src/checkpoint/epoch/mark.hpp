// Reads and moves the mark that says how far a run is saved.
//
// A mark says so twice: in its name, and in its checksummed content. Either may be
// damaged. Intact content counts; otherwise the name does, unless it claims a step that no file has.
#pragma once

#include <array>

#include "checkpoint/files/segment_list.hpp"

namespace spikemux::checkpoint {

/// What a mark holds beside its name.
struct MarkContent {
  StoredRun run = {};
  Digest label = 0;
  Machine disks = 1;  ///< Of its epoch. 0 if that is not known.
  Bytes attendance = {};
  Whereabouts whereabouts = {};
  SegmentLists lists = {};     ///< As it is read, there is at least that of the original series.
  bool awaits_record = false;  ///< The folder is to keep the record, whose first segment is on its way.
  std::optional<RecordFacts> record = {};
};

struct MarkFile {
  Path path;
  Mark mark;
  std::uint32_t format = 0;  ///< 0 unless it is intact.
  MarkContent content = {};
  std::string failure = {};  ///< Why it could not be read.
};

/// The names in the record's folder. A long listing can miss a mark that is replaced meanwhile; this does
/// not.
std::vector<std::string> list_record(Disk& disk, const Path& run_folder);

/// The last step of any checkpoint, or segment among `names`.
Step last_step_with_a_file(Disk& disk, const Path& run_folder, const std::vector<std::string>& names);

/// The mark that counts, if there is any, among the `names` in the record's folder.
std::optional<MarkFile> newest_mark_file(Disk& disk, const Path& run_folder,
                                         const std::vector<std::string>& names);
/// The same, for a caller that has not listed that folder and needs only the name.
std::optional<Mark> newest_mark(Disk& disk, const Path& run_folder);

/// The mark that counts for readers and branches. It is the newest, unless two copies of the run's folder
/// were merged: one that was resumed by itself has a later epoch, though it may not have come as far.
std::optional<MarkFile> furthest_mark_file(Disk& disk, const Path& run_folder,
                                           const std::vector<std::string>& names);

/// Durable on return. Removes the marks that it outdates. A caller that knows the `only_earlier` one spares
/// it the listing of the folder.
void put_mark(Disk& disk, const Path& run_folder, const Mark& mark, const MarkContent& content = {},
              const std::optional<Mark>& only_earlier = {});

/// The attendance in the newest mark or probe that has one, unchecked. Empty if there is none.
Bytes last_attendance_in(Disk& disk, const Path& run_folder);

/// What ensure_mark() puts into a folder that has files, and so has lost its mark. It does not show that
/// they were never saved.
constexpr Mark mark_after_loss{.recoveries = 1};

/// Comes before a folder's first segment or checkpoint, so that a reader can take those without a mark for
/// damage. It also means that a mark which stands alone is durable, or says that nothing is saved.
void ensure_mark(Disk& disk, const Path& run_folder, const StoredRun& run);

}  // namespace spikemux::checkpoint
