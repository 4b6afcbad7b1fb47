// Reads the kept steps back, and gives each the copies that it lacks. What stays wrong with one is noted on
// all disks and told to the user, and stops no run.
#pragma once

#include <set>

#include "checkpoint/recovery/sending_pace.hpp"
#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

/// For a site's leader.
bool has_kept_folders(const Context& context);

/// Collective, while nothing is being saved. A crash may have interrupted the keeping of the `newest` saved
/// checkpoint, so that is completed, and begun if it `is_due`. Returns the steps that a branch can begin at,
/// ascending. Throws Damage.
std::vector<Step> mend_kept_steps(const Context& context, const std::optional<SavedCheckpoint>& newest,
                                  Step keep_period, bool is_due, const std::set<Path>& distrusted,
                                  RunObserver& observer, SendingPace* pace = nullptr);

}  // namespace spikemux::checkpoint
