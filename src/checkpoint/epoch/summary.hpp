// The counts of a run that finished without a checkpoint, so that a resume need not compute them again.
#pragma once

#include "checkpoint/epoch/search_path.hpp"
#include "checkpoint/files/counts.hpp"

namespace spikemux::checkpoint {

/// Replaces earlier summaries. `counts` are the whole run's. Durable with the next mark.
void put_summary(const Context& context, Step step, const Counts& counts);

struct Summary {
  Step step = 0;
  Counts counts;
};

/// Collective. Of a run that has finished at `step`, if any of the sites' `folders` has it. One that has
/// ended before this call's last step counts only if it was called for the same.
std::optional<Summary> find_summary(const Context& context, const SearchPath& folders, Step step);

/// A step after the origin's at which its run has finished. Else 0, and on a site that keeps no record.
Step unsaved_end_in(Disk& disk, const Origin& origin);

}  // namespace spikemux::checkpoint
