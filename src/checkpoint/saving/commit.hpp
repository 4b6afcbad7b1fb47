// The steps that turn a written part into a saved checkpoint. All are called by every process, and talk on
// checkpoint_channel.
#pragma once

#include <deque>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/epoch/streaming.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/record/keeper.hpp"
#include "checkpoint/saving/removal.hpp"

namespace spikemux::checkpoint {

/// On Channel::main. With an `anchor`, for brief items. `sources` are those of an application that adds some.
std::unique_ptr<PartWriter> begin_part(const Context& context, Step step, std::optional<Step> anchor = {},
                                       Chain chain = {}, StateKind kind = StateKind::checkpoint,
                                       std::optional<std::uint64_t> sources = {});
/// For this process's part. `tail_range` ends at the checkpoint's step.
PartHeader header_of(const Context& context, const PartWriter& part, StepRange tail_range);

/// Seals the part of a fresh link, and syncs it. It asks nothing of other processes.
void store_fresh_link(const Context& context, PartWriter& part, Step step);

struct Copying {
  ChunkWindow window = ChunkWindow::full_speed;
  /// Set on all processes or on none. It is asked before each chunk, and a yes makes all give the checkpoint
  /// up.
  std::function<bool()> is_obsolete = {};
};

/// Seals the part of the `chain`'s last link, and makes it durable twice. A checkpoint must follow.
void store_link(const Context& context, PartWriter& part, Step step, const Chain& chain, ChunkWindow window);

/// Makes a link durable whose `copies` have arrived.
void publish_link(const Context& context, NewFile& own, std::deque<NewFile>& copies, const CheckpointId& id);

/// Seals the part, and makes it durable here and on the sites of its copies. `tail` ends at the checkpoint's
/// step. Returns nothing, and leaves no file, if the checkpoint was given up.
std::optional<CheckpointId> store_part(const Context& context, std::unique_ptr<PartWriter> part,
                                       StepRange tail_range, ByteView tail, const Counts& counts,
                                       const Copying& copying = {});

/// The sum's arrival also shows that all processes have come this far.
Counts sum_over_processes(const Context& context, const Counts& own);

/// Only after a collective that every process entered with its part stored. Returns when every site has the
/// mark. `mark.held` is what the disks hold of the record, and `holders` are those of the saved checkpoint.
/// The witness hears of it first, with the `history` of a new checkpoint. Both are told of the step that
/// `stays_saved` instead, unless that is 0.
void declare_saved(const Context& context, Mark mark, Keeper& record, std::vector<Holders> holders,
                   std::optional<Digest> history, Step stays_saved);

}  // namespace spikemux::checkpoint
