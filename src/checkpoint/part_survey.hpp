// Which checkpoints the disks hold, and who has an intact file of each part.
#pragma once

#include <set>

#include "checkpoint/search_path.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Collective. Those that have a folder on any disk, newest first.
std::vector<CheckpointId> list_checkpoints(const Context& context, const SearchPath& folders);

/// Equal on all processes, but for `supplied`.
struct PartSurvey {
  std::vector<Rank> missing;  ///< The parts that no disk holds intact. If there are any, the rest is unset.
  Step needs_record_through = 0;
  /// Every process has its own part at hand, and so has a second site where there is one.
  bool in_place = false;
  std::vector<Path> supplied;  ///< Over all processes, one file for each part.
};

/// Collective. Reads every file of the checkpoint but the `distrusted`, and changes nothing.
PartSurvey survey_parts(const Context& context, const SearchPath& folders, const CheckpointId& id,
                        const std::set<Path>& distrusted, RunObserver& observer);

}  // namespace spikemux::checkpoint
