// Keeps a checkpoint for good, by giving its files second names. So saving, removing and mending know nothing
// of it. See journal/kept-checkpoints.md.
#pragma once

#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

/// Whether the interval that ends with `step` reaches a multiple of the policy's `keep_period`.
bool is_kept_step(const RunOptions& options, Step step);

/// On all processes, once all have stored their files of it, and before any can remove one.
void keep_for_good(const Context& context, const SavedCheckpoint& saved);

/// This disk's files of one state that the checkpoint of `step` needs. `tag` tells this writer from others.
void keep_state(Disk& disk, const Path& run_folder, Step step, const NeededState& state,
                const std::string& tag);

}  // namespace spikemux::checkpoint
