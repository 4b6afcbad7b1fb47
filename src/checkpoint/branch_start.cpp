#include "checkpoint/branch_start.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/commit.hpp"
#include "checkpoint/mark.hpp"
#include "checkpoint/one_model.hpp"
#include "checkpoint/part.hpp"
#include "checkpoint/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// For an origin that no longer says how far it is saved. A branch that has begun knows its first step.
constexpr Step unknown_step = max_step;

bool names_only_folder(const Origin& given) { return given.step == 0 && given.model == 0; }

/// As far as this machine's folder tells.
Origin own_view_of(Disk& disk, const Path& folder) {
  const Digest model = digest_of_files(disk, folder).value_or(0);
  try {
    return origin_in(disk, folder);
  } catch (const InputError&) {  // another machine may know more
    return {.folder = folder, .model = model};
  }
}

/// None if it was lost.
std::optional<Mark> real_mark(Disk& disk, const Path& folder) {
  const std::optional<Mark> mark = newest_mark(disk, folder);
  return mark == mark_after_loss ? std::nullopt : mark;
}

/// That of any intact part.
std::optional<Digest> digest_of_checkpoint(Disk& disk, const Path& parts) {
  for (const PartName& name : parse_all<PartName>(list_unless_broken(disk, parts))) {
    try {
      return PartReader(disk, parts / name.name()).header().model;
    } catch (const Damage&) {  // another part will do
    }
  }
  return std::nullopt;
}

/// That of any intact segment.
std::optional<Digest> digest_of_record(Disk& disk, const Path& record,
                                       const std::vector<std::string>& names) {
  for (const SegmentId& id : parse_all<SegmentId>(names)) {
    try {
      return SegmentReader(disk, record, id).model();
    } catch (const Damage&) {  // another segment will do
    }
  }
  return std::nullopt;
}

/// Every checkpoint and segment of a branch has the first step in its digest. 0 if there is none.
Step stored_first_step(Disk& disk, const Path& folder, Origin origin, Digest model) {
  // A run writes a mark before its first checkpoint, and no file of a later step before it has saved that. So
  // without a mark, this is a loss and no unsaved start.
  const std::vector<std::string> names = list_record(disk, folder);
  const Step last = last_step_with_a_file(disk, folder, names);
  const std::optional<Mark> mark = real_mark(disk, folder);
  const Step latest = std::min(origin.step, mark ? std::max(mark->saved, std::max<Step>(last, 1) - 1) : last);
  const auto step_in = [&](std::optional<Digest> stored, Step highest) {
    origin.step = stored ? highest : 0;
    while (origin.step > 0 && stored_digest(model, origin) != stored) --origin.step;
    return origin.step;
  };
  for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk, checkpoints_in(folder)))) {
    const std::optional<Digest> stored = digest_of_checkpoint(disk, checkpoints_in(folder) / id.name());
    if (const Step step = step_in(stored, std::min(id.step, latest)); step > 0) return step;
  }
  return step_in(digest_of_record(disk, record_in(folder), names), latest);
}

Step first_step_in_folder(Disk& disk, const RunOptions& options, Origin origin, Digest model) {
  // An origin that was found by its folder may be on a disk that is older than the branch.
  if (names_only_folder(options.origin.value())) origin.step = unknown_step;
  return stored_first_step(disk, options.folder, origin, model);
}

}  // namespace

Origin find_origin(Communicator& communicator, Disk& disk, Origin given) {
  if (!names_only_folder(given)) return given;
  const Origin own = is_first_on_machine(communicator) ? own_view_of(disk, given.folder) : Origin();
  const std::vector<std::uint64_t> highest =
      all_reduce(communicator, Channel::main,
                 {own.step, own.unsaved_end, own.model, own.model == 0 ? 0 : ~own.model}, Reduction::max);
  if (highest[2] != 0 && highest[2] != ~highest[3])
    throw InputError(fmt::format("the machines have different runs in {}", given.folder.string()));
  given.step = highest[0] > 0 ? static_cast<Step>(highest[0]) : unknown_step;
  given.unsaved_end = highest[1] > given.step ? static_cast<Step>(highest[1]) : 0;
  given.model = highest[2];
  return given;
}

std::optional<Origin> origin_as_begun(Communicator& communicator, Disk& disk, const RunOptions& options,
                                      const std::optional<Origin>& found, Digest model) {
  if (!found) return std::nullopt;
  Origin origin = *found;
  const bool lists = is_first_on_machine(communicator);
  const std::vector<std::uint64_t> highest =
      all_reduce(communicator, Channel::main,
                 {lists ? first_step_in_folder(disk, options, origin, model) : 0,
                  lists ? last_saved_step(disk, options.folder) : 0, origin.unsaved_end},
                 Reduction::max);
  const std::uint64_t first_step = highest[0];
  const bool has_begun = first_step > 0 || highest[1] > 0;
  if (const std::uint64_t unsaved_end = highest[2]; unsaved_end > 0 && !has_begun) {
    throw InputError(
        fmt::format("the run in {} has finished at step {} without a checkpoint, so a branch would begin at "
                    "step {}; run it again with checkpoints",
                    origin.folder.string(), unsaved_end, origin.step));
  }
  if (first_step > 0) origin.step = static_cast<Step>(first_step);
  if (origin.step == unknown_step)
    throw InputError(fmt::format("{} holds no intact saved checkpoint", origin.folder.string()));
  // The recovery looks at no checkpoint before a branch's first step, and would remove these.
  if (const std::uint64_t saved = highest[1]; first_step == 0 && saved > 0 && saved < origin.step) {
    throw InputError(
        fmt::format("the run in {} is saved up to step {}, so it is no branch from step {}: it was saved for "
                    "another model or "
                    "origin, or has lost the files that tell its first step",
                    options.folder.string(), saved, origin.step));
  }
  return origin;
}

void refuse_earlier_checkpoints(const Context& context, Digest model) {
  if (!context.origin || !context.leads()) return;
  Disk& disk = context.disk;
  if (const std::optional<Mark> mark = real_mark(disk, context.folder); mark && mark->reached() == 0) return;
  for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk, checkpoints_in(context.folder)))) {
    if (id.step >= context.origin->step) continue;
    // An old disk may hold a start of this branch that the other machines never saved.
    Origin earlier = *context.origin;
    earlier.step = id.step;
    const std::optional<Digest> stored = digest_of_checkpoint(disk, context.folder_of(id));
    if (stored && stored != stored_digest(model, earlier)) refuse_other_model(context.folder_of(id));
  }
}

void remove_unsaved_start(const Context& context, const RunOptions& options, Digest model) {
  if (!options.origin || !context.leads()) return;
  Disk& disk = context.disk;
  const std::optional<Mark> mark = real_mark(disk, context.folder);
  if (!mark || mark->reached() > 0) return;
  const std::optional<Digest> stored = digest_of_files(disk, context.folder);
  if (!stored || stored == context.model) return;

  // No file names the step that its digest holds, but a start leaves none of a later one.
  Origin origin = *options.origin;
  origin.step = last_step_with_a_file(disk, context.folder, list_record(disk, context.folder));
  while (origin.step < options.origin->step && stored_digest(model, origin) != stored) ++origin.step;
  if (stored_digest(model, origin) != stored) return;

  remove_earlier_checkpoints(context, [](const CheckpointId&) { return true; });
  const Path record = record_in(context.folder);
  for (const Series series : {Series::copy, Series::original}) {  // The digest above is read from the latter.
    for (const SegmentId& id : parse_all<SegmentId>(disk.list(record), series)) {
      if (id.epoch < context.epoch) discard(disk, record / id.name(series));
    }
    disk.sync_folder(record);
  }
}

}  // namespace spikemux::checkpoint
