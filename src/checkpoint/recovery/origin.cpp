#include "checkpoint/recovery/origin.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/epoch/summary.hpp"
#include "checkpoint/files/noting_disk.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

bool may_have_parts(Disk& disk, const Path& folder) try {
  return !parse_all<PartName>(disk.list(folder)).empty();
} catch (const BrokenFile&) {
  return true;
}

/// Each disk writes its mark without hearing from another, but only once all disks have their parts. So
/// another may have reported a later step than this one's mark, if and only if this one has parts of it.
Step doubtful_step_in(Disk& disk, const Path& folder, const std::optional<MarkFile>& mark) {
  if (mark && (mark->mark.ended || mark->content.disks == 1)) return 0;
  Step step = 0;
  for (const auto& id : parse_all<CheckpointId>(disk.list(checkpoints_in(folder)))) {
    if (mark && id.step <= mark->mark.saved) continue;
    if (may_have_parts(disk, checkpoints_in(folder) / id.name())) step = std::max(step, id.step);
  }
  return step;
}

/// As far as this folder tells. The step is 0 unless it has an intact part of its last saved one.
Origin view_of(Disk& disk, const Path& folder) {
  Origin origin{.folder = folder, .model = model_of_files(disk, folder).value_or(0)};
  const std::optional<MarkFile> mark = furthest_mark_file(disk, folder, list_record(disk, folder));
  const Step saved = last_saved_step(disk, folder);
  for (const auto& id : parse_all<CheckpointId>(disk.list(checkpoints_in(folder)))) {
    if (id.step == saved && run_of_checkpoint(disk, checkpoints_in(folder) / id.name())) origin.step = saved;
  }
  origin.unsaved_end = unsaved_end_in(disk, origin);
  origin.doubtful_step = doubtful_step_in(disk, folder, mark);
  return origin;
}

[[noreturn]] void refuse_as_unsaved(const Path& folder) {
  throw InputError(fmt::format("{} holds no intact saved checkpoint", folder.string()));
}

}  // namespace

Origin find_origin(Communicator& communicator, Disk& disk, Origin given) {
  const bool is_open = given.model == 0;
  const Origin own = is_open && is_first_on_machine(communicator) ? view_of(disk, given.folder) : given;
  const std::vector<std::uint64_t> highest =
      all_reduce(communicator, Channel::main,
                 {own.step, own.unsaved_end, own.doubtful_step, own.model, own.model == 0 ? 0 : ~own.model},
                 Reduction::max);
  if (highest[3] != 0 && highest[3] != ~highest[4])
    throw InputError(fmt::format("the machines have different runs in {}", given.folder.string()));
  given.model = highest[3];
  if (is_open && given.step > 0) return given;  // The application has said which step it means.
  if (is_open) given.step = static_cast<Step>(highest[0]);
  const auto if_later = [&](std::uint64_t step) { return static_cast<Step>(step > given.step ? step : 0); };
  given.unsaved_end = if_later(highest[1]);
  given.doubtful_step = if_later(highest[2]);
  return given;
}

void require_sure_step(const Origin& origin) {
  if (origin.step == 0) refuse_as_unsaved(origin.folder);
  if (origin.unsaved_end > 0) {
    throw InputError(
        fmt::format("the run in {} has finished at step {} without a checkpoint, so a branch would begin at "
                    "step {}; run it again with checkpoints",
                    origin.folder.string(), origin.unsaved_end, origin.step));
  }
  if (origin.doubtful_step > 0) {
    throw InputError(fmt::format(
        "the run in {} is saved up to step {}, but another of its disks may have reported step {}; give the "
        "step that you mean as Origin::step, beside the folder alone",
        origin.folder.string(), origin.step, origin.doubtful_step));
  }
}

}  // namespace spikemux::checkpoint

spikemux::Origin spikemux::origin_in(Disk& disk, const Path& folder) {
  checkpoint::NotingDisk noting(disk);
  Origin origin = checkpoint::view_of(noting, folder);
  if (origin.step > 0 && origin.model != 0) return origin;
  noting.require_no_failure();
  if (origin.step == 0) checkpoint::refuse_as_unsaved(folder);
  return origin;
}
