// Keeps a checkpoint for good, by giving its files second names. So saving and removing know nothing of it.
// See journal/kept-checkpoints.md.
#pragma once

#include "checkpoint/saving/retention.hpp"
#include "spikemux/kept_checkpoints.hpp"

namespace spikemux::checkpoint {

/// Whether the interval that ends with `step` reaches a multiple of the policy's `keep_period`.
bool is_kept_step(const RunOptions& options, Step step);

/// Collective, on checkpoint_channel, for a checkpoint that all have just stored, and before its mark. Until
/// all have their files and copies, each disk notes the step as incomplete. Throws Damage.
void keep_for_good(const Context& context, const SavedCheckpoint& saved, Step keep_period);

/// On all processes: only gives the second names. Returns how this process's share of them has fared.
KeptCondition keep_states(const Context& context, const SavedCheckpoint& saved);

/// This disk's files of one state that the checkpoint of `step` needs. `tag` tells this writer from others.
/// It is no error if the user removes the step's folder meanwhile.
KeptCondition keep_state(Disk& disk, const Path& run_folder, Step step, const NeededState& state,
                         const std::string& tag);

/// Makes the name of the step's folder durable, and that of the `place` in it.
void sync_kept_names(Disk& disk, const Path& run_folder, Step step, const Path& place = {});

}  // namespace spikemux::checkpoint
