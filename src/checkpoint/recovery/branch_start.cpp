#include "checkpoint/recovery/branch_start.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/earlier_formats.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/recovery/failed_reads.hpp"
#include "checkpoint/recovery/origin.hpp"
#include "checkpoint/saving/commit.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// None if it was lost.
std::optional<MarkFile> real_mark(Disk& disk, const Path& folder) {
  const std::optional<MarkFile> file = newest_mark_file(disk, folder, list_record(disk, folder));
  return file && file->mark == mark_after_loss ? std::nullopt : file;
}

/// If the file is of a branch of `model` from `origin` but for the step, which is at most `highest`: its
/// origin.
std::optional<Origin> origin_of(const StoredRun& file, Digest model, Origin origin, Step highest) {
  if (!file.is_named) return earlier::origin_in_digest(file.digest, model, std::move(origin), highest);
  if (!file.origin || file.origin->step > highest) return std::nullopt;
  origin.step = file.origin->step;
  if (origin.model == 0) origin.model = file.origin->model;  // No machine has the origin any more.
  return stored_digest(model, origin) == file.digest ? std::optional(origin) : std::nullopt;
}

/// What the mark names, or else the newest checkpoint, or else the record.
std::optional<StoredRun> newest_run_in(Disk& disk, const Path& folder, const std::optional<MarkFile>& mark) {
  if (mark && mark->content.run.is_named && mark->mark.reached() > 0) return mark->content.run;
  std::vector<CheckpointId> ids = parse_all<CheckpointId>(list_unless_broken(disk, checkpoints_in(folder)));
  sort_newest_first(ids);
  for (const CheckpointId& id : ids) {
    if (std::optional<StoredRun> run = run_of_checkpoint(disk, checkpoints_in(folder) / id.name()))
      return run;
  }
  return require_one_record(disk, folder, list_record(disk, folder));
}

/// The origin of the branch that has begun in this machine's folder.
std::optional<Origin> begun_origin(Disk& disk, const RunOptions& options, const Origin& found, Digest model) {
  const Path& folder = options.folder;
  const std::optional<MarkFile> mark = real_mark(disk, folder);
  const std::optional<StoredRun> run = newest_run_in(disk, folder, mark);
  if (!run) return std::nullopt;
  // A run writes a mark before its first checkpoint, and no file of a later step before it has saved that. So
  // without a mark, this is a loss and no unsaved start.
  const Step last = last_step_with_a_file(disk, folder, list_record(disk, folder));
  Step highest = mark ? std::max(mark->mark.saved, std::max<Step>(last, 1) - 1) : last;
  // A step that was only found is no bound, since it may be from a disk that is older than the branch.
  if (const Step given = options.origin.value().step; given > 0) highest = std::min(highest, given);
  return origin_of(*run, model, found, highest);
}

}  // namespace

Origin origin_as_begun(Communicator& communicator, NotingDisk& disk, const RunOptions& options, Origin found,
                       Digest model) {
  const bool lists = is_first_on_machine(communicator);
  const Origin own = lists ? begun_origin(disk, options, found, model).value_or(Origin()) : Origin();
  const std::vector<std::uint64_t> highest =
      all_reduce(communicator, Channel::main,
                 {own.step, own.model, lists ? last_saved_step(disk, options.folder) : 0}, Reduction::max);
  if (highest[0] > 0) return {found.folder, static_cast<Step>(highest[0]), highest[1], found.changes};

  const std::uint64_t saved = highest[2];
  // The files that would tell the first step may only have failed to be read.
  if (found.step == 0 || (saved > 0 && saved < found.step)) {
    if (const std::string failures = failures_anywhere(communicator, disk); !failures.empty())
      throw Fault(failures);
  }
  if (saved == 0 || found.step == 0) require_sure_step(found);
  // The recovery looks at no checkpoint before a branch's first step, and would remove these.
  if (saved > 0 && saved < found.step) {
    throw InputError(
        fmt::format("the run in {} is saved up to step {}, so it is no branch from step {}: it was saved for "
                    "another model or origin, or has lost the files that tell its first step",
                    options.folder.string(), saved, found.step));
  }
  return found;
}

void refuse_other_runs(const Context& context, Digest model) {
  if (!context.leads()) return;
  Disk& disk = context.disk;
  const std::optional<MarkFile> mark = real_mark(disk, context.folder);
  if (mark && mark->mark.reached() == 0) return;
  // An old disk may hold a start of this branch that the other machines never saved.
  const auto check = [&](StoredRun stored, Step step, const Path& file) {
    if (context.origin) {
      const std::optional<Origin> origin = origin_of(stored, model, *context.origin, step);
      if (origin && origin->step == step) stored.digest = context.model;
    }
    require_own_run(context.run(), stored, file);
  };
  if (mark && mark->content.run.is_named) check(mark->content.run, mark->mark.saved, mark->path);
  for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk, checkpoints_in(context.folder)))) {
    if (id.step >= context.origin_step()) continue;
    if (const std::optional<StoredRun> stored = run_of_checkpoint(disk, context.folder_of(id)))
      check(*stored, id.step, context.folder_of(id));
  }
}

void remove_unsaved_start(const Context& context, Digest model, Step origins_step) {
  if (!context.origin || !context.leads()) return;
  Disk& disk = context.disk;
  const std::optional<MarkFile> mark = real_mark(disk, context.folder);
  if (!mark || mark->mark.reached() > 0) return;
  const std::optional<StoredRun> stored = stored_run(disk, context.folder);
  if (!stored || stored->digest == context.model) return;
  if (!origin_of(*stored, model, *context.origin, std::max(origins_step, context.origin_step()))) return;

  Removal removal(context);
  removal.add_earlier([](const CheckpointId&) { return true; });
  removal.carry_out_alone();
  const Path record = record_in(context.folder);
  for (const Series series : {Series::copy, Series::original}) {  // The run above is read from the latter.
    for (const SegmentId& id : parse_all<SegmentId>(disk.list(record), series)) {
      if (id.epoch < context.epoch) discard(disk, record / id.name(series));
    }
    disk.sync_folder(record);
  }
}

}  // namespace spikemux::checkpoint
