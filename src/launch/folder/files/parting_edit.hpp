// DIR/unsent-changes-STEP: what a script has changed since its Simulate to that step, as the text of an edit.
//
// A script sends most changes only with its next advance, and this file outlives it. An empty one says only
// that there were changes. It is the log's last part, so whoever copies the end of a log copies it first.
// Each piece's first line has the checksum of its rest, except up to 0.8.1. A damaged file counts as an empty
// one.
#pragma once

#include "simulator/changes/change_log.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Whether or not the log has it.
std::optional<Bytes> read_parting_edit(const Path& folder, Step step);
/// Unless the folder has one.
void add_parting_edit(Disk& disk, const Path& folder, Step step, ByteView edit);
void remove_parting_edit(Disk& disk, const Path& folder, Step step);

/// That of the log's `last_step`, unless the log ends with it.
std::optional<Bytes> unlogged_parting_edit(const Path& folder, sim::KnownLog log, Step last_step);
/// Throws InputError if there is one. For whatever needs the model after that step.
void require_parting_edit(const Path& folder, sim::KnownLog log, Step last_step);
/// The same with the folder's own log, for whatever needs the model after `step`.
void require_parting_edit(const Path& folder, Step step);
/// For those who read what the changes have not touched: says so if the log has ended without them.
void mention_lost_parting_edit(const Path& folder);

}  // namespace spikemux::launch
