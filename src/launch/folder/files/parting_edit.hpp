// DIR/unsent-changes-STEP: what a script has changed since its Simulate to that step, as the text of an edit.
//
// A script sends most changes only with its next advance, and this file outlives it. An empty one says only
// that there were changes.
#pragma once

#include "simulator/changes/change_log.hpp"

namespace spikemux::launch {

/// That of the log's `last_step`, unless the log ends with it.
std::optional<Bytes> unlogged_parting_edit(const Path& folder, sim::KnownLog log, Step last_step);
/// Throws InputError if there is one. For whatever goes on beyond that step.
void require_parting_edit(const Path& folder, sim::KnownLog log, Step last_step);

}  // namespace spikemux::launch
