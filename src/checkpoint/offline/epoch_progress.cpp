// How far a folder has come in the epoch of its mark.
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/part.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

EpochProgress progress_in_last_epoch(Disk& disk, const Path& run_folder) {
  using namespace checkpoint;
  const std::vector<std::string> names = list_record(disk, run_folder);
  const MarkFile file = newest_mark_file(disk, run_folder, names).value_or(MarkFile());
  const Mark& mark = file.mark;
  Step stored = mark.reached();
  for (const SegmentId& id : parse_all<SegmentId>(names)) {
    if (id.epoch >= mark.epoch) stored = std::max(stored, id.range.last);
  }
  for (const StateKind kind : all_state_kinds) {
    for (const Path& states : states_and_copies_in(run_folder, kind)) {
      for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk, states))) {
        if (id.epoch >= mark.epoch) stored = std::max(stored, id.step);
      }
    }
  }
  return {mark.saved, stored, is_copied(disk, file.path, file.content.identity)};
}

}  // namespace spikemux
