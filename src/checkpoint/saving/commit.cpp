#include "checkpoint/saving/commit.hpp"

#include <algorithm>
#include <deque>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "checkpoint/witness/run_witness.hpp"

namespace spikemux::checkpoint {
namespace {

Outflow outflow_of(File& file, Rank to, const Copying& copying, bool& is_cut_short) {
  const auto next_chunk = [&, next = chunks_of(file)](Bytes& chunk) {
    next(chunk);
    is_cut_short = is_cut_short || (!chunk.empty() && copying.is_obsolete && copying.is_obsolete());
    if (is_cut_short) chunk.clear();
  };
  return {to, next_chunk, copying.window};
}

void verify_and_publish(const Context& context, NewFile& own, std::deque<NewFile>& copies) {
  for (NewFile& copy : copies) copy.file().begin_sync();
  // A part is read back from its disk to be sent, so one fault there would spoil both of its files.
  for (const NewFile& copy : copies) PartReader(context.disk, copy.unfinished_path()).verify();
  own.publish();
  for (NewFile& copy : copies) copy.publish();
}

/// The disks write while the network copies. False if the checkpoint was given up.
bool publish_with_copies(const Context& context, NewFile& own, const Copying& copying, const Chain& chain) {
  const CopyLayout& layout = context.ring.layout_for(chain);
  std::deque<NewFile> copies;
  if (layout.copy_count() > 0) {
    const std::span<const Rank> holders = layout.holders_for(context.rank());
    const auto writing = context.communicator.scheduler().spawn([&] { own.file().begin_sync(); });
    bool is_cut_short = false;
    for (std::size_t nth = 0; nth < layout.copy_count(); ++nth) {
      std::vector<Inflow> inflows;
      for (const Rank rank : layout.copied_to(context.rank(), nth)) {
        copies.emplace_back(context.disk, own.unfinished_path().parent_path() / PartName{rank, true}.name());
        inflows.push_back(inflow_to(copies.back().file(), rank));
      }
      std::optional<Outflow> outflow;
      if (nth < holders.size()) outflow = outflow_of(own.file(), holders[nth], copying, is_cut_short);
      stream(context.communicator, checkpoint_channel, std::move(outflow), std::move(inflows));
    }
    if (copying.is_obsolete && holds_anywhere(context.communicator, checkpoint_channel, is_cut_short))
      return false;
  }
  verify_and_publish(context, own, copies);
  return true;
}

/// A leader changes and syncs a site's folders for all its processes, since a file server takes such calls
/// on one folder in turn.
void meet_on_site(const Context& context, Channel channel) {
  if (context.has_shared_site()) context.communicator.barrier(channel);
}

void sync_names(const Context& context, std::span<const Path> folders) {
  meet_on_site(context, checkpoint_channel);
  if (!context.leads()) return;
  for (const Path& each : folders) context.disk.sync_folder(each);
}

/// For a leader. False if it is broken.
bool make_folder_of_copies(Disk& disk, const Path& folder) try {
  if (is_broken_folder(disk, folder.parent_path())) return false;
  disk.make_folder(folder);
  return true;
} catch (const BrokenFile&) {
  return false;
}

void copy_link_on_one_site(const Context& context, PartWriter& part, const CheckpointId& id) {
  const Path twin = copies_in(context.folder, StateKind::slices) / id.name();
  const bool is_barred = context.leads() && (twin == context.folder_of(id, StateKind::slices) ||
                                             !make_folder_of_copies(context.disk, twin));
  if (holds_anywhere(context.communicator, checkpoint_channel, is_barred))
    return keep_anchor_twice(context, id, context.rank(), StateKind::slices);
  NewFile copy(context.disk, twin / PartName{context.rank(), true}.name());
  copy_and_verify(part.output().read_back(part.sealed_bytes()), copy);
  copy.publish();
  sync_names(context, std::array{twin, twin.parent_path(), checkpoints_in(context.folder)});
}

}  // namespace

std::unique_ptr<PartWriter> begin_part(const Context& context, Step step, std::optional<Step> anchor,
                                       Chain chain, StateKind kind, std::optional<std::uint64_t> sources) {
  const Path folder = context.folder_of(context.id_at(step), kind);
  if (context.leads()) make_folder_of_state(context, folder);
  meet_on_site(context, Channel::main);
  return std::make_unique<PartWriter>(
      context.disk, folder / PartName{context.rank()}.name(),
      context.placement.with_sources(sources.value_or(context.placement.sources())), context.rank(), anchor,
      std::move(chain));
}

PartHeader header_of(const Context& context, const PartWriter& part, StepRange tail_range) {
  return {.checkpoint = context.id_at(tail_range.last),
          .part = context.rank(),
          .tail_after = tail_range.after,
          .model = context.model,
          .placement = part.placement().digest(),
          .sources = part.placement().sources()};
}

void store_fresh_link(const Context& context, PartWriter& part, Step step) {
  // Filling the cache would take a worker's core for up to 3 s a gigabyte, and only a recovery reads the
  // file.
  part.output().file().bypass_cache();
  part.seal(header_of(context, part, {step, step}), context.run(), {}, {});
  part.output().publish();
  const Path folder = context.folder_of(context.id_at(step), StateKind::base);
  for (const Path& each : {folder, folder.parent_path(), checkpoints_in(context.folder)})
    context.disk.sync_folder(each);
}

void store_link(const Context& context, PartWriter& part, Step step, const Chain& chain, ChunkWindow window) {
  part.seal(header_of(context, part, {step, step}), context.run(), {}, {});
  publish_with_copies(context, part.output(), {window}, chain);
  const Path folder = context.folder_of(context.id_at(step), StateKind::slices);
  sync_names(context, std::array{folder, folder.parent_path()});
  if (context.sites.count() == 1) copy_link_on_one_site(context, part, context.id_at(step));
}

void publish_link(const Context& context, NewFile& own, std::deque<NewFile>& copies, const CheckpointId& id) {
  verify_and_publish(context, own, copies);
  const Path folder = context.folder_of(id, StateKind::slices);
  sync_names(context, std::array{folder, folder.parent_path(), checkpoints_in(context.folder)});
}

std::optional<CheckpointId> store_part(const Context& context, std::unique_ptr<PartWriter> part,
                                       StepRange tail_range, ByteView tail, const Counts& counts,
                                       const Copying& copying) {
  const CheckpointId id = context.id_at(tail_range.last);
  part->seal(header_of(context, *part, tail_range), context.run(), counts, tail);
  if (!publish_with_copies(context, part->output(), copying, part->chain())) {
    part.reset();
    Removal removal(context);
    removal.add_own(id, StateKind::checkpoint);
    removal.carry_out(checkpoint_channel);
    return std::nullopt;
  }
  sync_names(context, std::array{context.folder_of(id), checkpoints_in(context.folder)});
  return id;
}

Counts sum_over_processes(const Context& context, const Counts& own) {
  const auto add = [](Bytes& total, ByteView part) {
    Counts sum = Counts::from_bytes(total);
    sum.add(Counts::from_bytes(part));
    total = sum.to_bytes();
  };
  return Counts::from_bytes(context.communicator.all_reduce(checkpoint_channel, own.to_bytes(), add));
}

void declare_saved(const Context& context, Mark mark, Keeper& record, std::vector<Holders> holders,
                   std::optional<Digest> history, Step stays_saved) {
  if (stays_saved != 0) {
    mark.saved = stays_saved;
    holders.clear();
    history.reset();
  }
  // First, since one disk's mark is enough to report the step.
  if (context.witness_name) context.witness->name_save(context, mark, history);
  if (context.leads()) {
    const bool is_alone = context.communicator.machines().count() == 1;
    Whereabouts where{.parts = std::move(holders)};
    for (Machine site = 0; context.sites.count() > 1 && site < context.sites.count(); ++site)
      where.sites.push_back(context.sites.name(site));
    record.put_mark(mark, {context.run(), context.label, context.sites.count(),
                           is_alone ? Bytes() : context.communicator.attendance(), std::move(where)});
  }
  context.communicator.barrier(checkpoint_channel);
}

}  // namespace spikemux::checkpoint
