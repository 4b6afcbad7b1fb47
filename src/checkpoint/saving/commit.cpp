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
    for (NewFile& copy : copies) copy.file().begin_sync();
    // A part is read back from its disk to be sent, so one fault there would spoil both of its files.
    for (const NewFile& copy : copies) PartReader(context.disk, copy.unfinished_path()).verify();
  }
  own.publish();
  for (NewFile& copy : copies) copy.publish();
  return true;
}

/// A later epoch's files are never touched: this process may have been paused and replaced.
template <class Name>
std::vector<Name> of_earlier_epochs(const Context& context, const Path& folder) {
  std::vector<Name> names = parse_all<Name>(list_unless_broken(context.disk, folder));
  std::erase_if(names, [&](const Name& name) { return name.epoch >= context.epoch; });
  return names;
}

std::vector<std::pair<CheckpointId, Path>> earlier_folders(const Context& context, StateKind kind) {
  std::vector<std::pair<CheckpointId, Path>> folders;
  for (const Path& states : states_and_copies_in(context.folder, kind)) {
    for (const auto& id : of_earlier_epochs<CheckpointId>(context, states))
      folders.emplace_back(id, states / id.name());
  }
  return folders;
}

}  // namespace

std::unique_ptr<PartWriter> begin_part(const Context& context, Step step, std::optional<Step> anchor,
                                       Chain chain, StateKind kind) {
  const Path folder = context.folder_of(context.id_at(step), kind);
  context.disk.make_folder(folder);
  return std::make_unique<PartWriter>(context.disk, folder / PartName{context.rank()}.name(),
                                      context.placement, context.rank(), anchor, std::move(chain));
}

PartHeader header_of(const Context& context, StepRange tail_range) {
  return {.checkpoint = context.id_at(tail_range.last),
          .part = context.rank(),
          .tail_after = tail_range.after,
          .model = context.model,
          .placement = context.placement.digest(),
          .sources = context.placement.sources()};
}

void store_base(const Context& context, PartWriter& part, Step step) {
  part.seal(header_of(context, {step, step}), context.run(), {}, {});
  part.output().publish();
  const Path folder = context.folder_of(context.id_at(step), StateKind::base);
  for (const Path& each : {folder, folder.parent_path(), checkpoints_in(context.folder)})
    context.disk.sync_folder(each);
}

void store_link(const Context& context, PartWriter& part, Step step, const Chain& chain, ChunkWindow window) {
  part.seal(header_of(context, {step, step}), context.run(), {}, {});
  publish_with_copies(context, part.output(), {window}, chain);
  const Path folder = context.folder_of(context.id_at(step), StateKind::slices);
  context.disk.sync_folder(folder);
  if (context.leads()) context.disk.sync_folder(folder.parent_path());
  keep_anchor_twice(context, context.id_at(step), context.rank(), StateKind::slices);
}

std::optional<CheckpointId> store_part(const Context& context, std::unique_ptr<PartWriter> part,
                                       StepRange tail_range, ByteView tail, const Counts& counts,
                                       const Copying& copying) {
  const CheckpointId id = context.id_at(tail_range.last);
  part->seal(header_of(context, tail_range), context.run(), counts, tail);
  if (!publish_with_copies(context, part->output(), copying, part->chain())) {
    part.reset();
    remove_own_files(context, id, StateKind::checkpoint);
    return std::nullopt;
  }
  context.disk.sync_folder(context.folder_of(id));
  if (context.leads()) context.disk.sync_folder(checkpoints_in(context.folder));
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

void declare_saved(const Context& context, Mark mark, SegmentLists lists, std::vector<Holders> holders,
                   std::optional<Digest> history) {
  for (SegmentList& list : lists)
    list.set({mark.held, mark.saved}, context.epoch);  // These are on their way.
  if (!context.keeps_record()) mark.held = 0;
  const bool is_noted = context.memory != nullptr && context.sites.count() > 1;
  if (is_noted && is_first_on_machine(context.communicator)) context.memory->note({mark.epoch, mark.saved});
  if (context.witness_name) context.witness->name_save(context, mark, history);
  // One disk's mark is enough to report the step.
  if (is_noted || context.witness_name) context.communicator.barrier(checkpoint_channel);
  if (context.leads()) {
    const bool is_alone = context.communicator.machines().count() == 1;
    Whereabouts where{.parts = std::move(holders)};
    for (Machine site = 0; context.sites.count() > 1 && site < context.sites.count(); ++site)
      where.sites.push_back(context.sites.name(site));
    put_mark(context.disk, context.folder, mark,
             {context.run(), context.label, context.sites.count(),
              is_alone ? Bytes() : context.communicator.attendance(), std::move(where), std::move(lists),
              context.keeps_record() && mark.held == 0 && mark.saved > 0, context.secrets});
  }
  context.communicator.barrier(checkpoint_channel);
}

void remove_own_files(const Context& context, const CheckpointId& id, StateKind kind, bool may_be_anchor) {
  const Path folder = context.folder_of(id, kind);
  discard(context.disk, folder / PartName{context.rank()}.name());
  for (const Rank rank : context.ring.ever_copied_to(context.rank()))
    discard(context.disk, folder / PartName{rank, true}.name());
  discard(context.disk, folder);  // the last process to get here succeeds
  if (context.sites.count() > 1 || !may_be_anchor) return;
  for (const Path& each : {folder, copies_in(context.folder, kind) / id.name()}) {
    for (const bool copy : {false, true}) discard(context.disk, each / PartName{context.rank(), copy}.name());
    discard(context.disk, each);
  }
}

void remove_earlier_checkpoints(const Context& context,
                                const std::function<bool(const CheckpointId&)>& outdated, StateKind kind) {
  if (!context.leads()) return;
  for (const auto& [id, folder] : earlier_folders(context, kind)) {
    if (!outdated(id)) continue;
    discard(context.disk, folder);  // If it is a link, what that leads to may be another run's.
    for (const std::string& name : list_unless_broken(context.disk, folder)) {
      if (PartName::parse(name) || ApartNote::parse(name) || writer_of_unfinished(name, id))
        discard(context.disk, folder / name);
    }
    discard(context.disk, folder);
  }
}

void remove_earlier_probes(const Context& context) {
  if (!context.leads()) return;
  // Releases up to 0.5.1 put a second probe into the record.
  for (const Path& folder : {checkpoints_in(context.folder), record_in(context.folder)}) {
    for (const FolderProbe& probe : of_earlier_epochs<FolderProbe>(context, folder))
      discard(context.disk, folder / probe.name());
  }
}

void remove_unfinished_files(const Context& context) {
  if (!context.leads()) return;
  Disk& disk = context.disk;
  for (const StateKind kind : all_state_kinds) {
    for (const auto& each : earlier_folders(context, kind)) {
      const CheckpointId& id = each.first;
      const Path& folder = each.second;
      std::vector<std::string> names = list_unless_broken(disk, folder);
      std::erase_if(names, [&](const std::string& name) {
        const bool is_left_over = writer_of_unfinished(name, id).value_or(context.epoch) < context.epoch;
        if (is_left_over) discard(disk, folder / name);
        return is_left_over;
      });
      if (names.empty()) discard(disk, folder);  // a link would go even if its folder is not empty
    }
  }
  for (const Path name : disk.list(record_in(context.folder))) {
    if (name.extension() != unfinished_suffix) continue;
    const auto is_earlier = [&](const auto& id) { return id && id->epoch < context.epoch; };
    const std::string stem = name.stem();
    if (is_earlier(SegmentId::parse(stem)) || is_earlier(SegmentId::parse(stem, Series::copy)) ||
        is_earlier(SummaryId::parse(stem)) || is_earlier(Mark::parse(stem)) ||
        is_earlier(MeetingNote::parse(stem)))
      discard(disk, record_in(context.folder) / name);
  }
}

}  // namespace spikemux::checkpoint
