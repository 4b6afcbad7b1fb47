#include "checkpoint/recovery/leavers.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/witness/run_witness.hpp"
#include "exchange/group/attendance.hpp"

namespace spikemux::checkpoint {
namespace {

std::set<std::string_view> sites_that_left(const Context& context, const MarkContent& mark) {
  const Machines& machines = context.communicator.machines();
  std::set<std::string_view> left(mark.whereabouts.sites.begin(), mark.whereabouts.sites.end());
  for (Machine machine = 0; machine < machines.count(); ++machine) left.erase(machines.name(machine));
  return left;
}

/// A mark of up to 0.6.0 names no sites, but its attendance has a checksum of the machines' names. Before
/// that release it does not say whether they shared a disk.
bool is_of_another_list(const Context& context, const MarkContent& mark) {
  if (!mark.whereabouts.parts.empty() || mark.attendance.empty() || (mark.run.is_named && mark.disks == 1))
    return false;
  return !group::read_attendance(0, context.communicator.machines(), mark.attendance).is_attended;
}

/// For a site's leader, if the site has that mark intact.
std::optional<MarkFile> own_file_of(const Context& context, const Mark& mark) {
  if (!context.leads() || mark.epoch == 0) return {};
  const std::vector<std::string> names = list_record(context.disk, context.folder);
  for (const auto find : {newest_mark_file, furthest_mark_file}) {
    auto file = find(context.disk, context.folder, names);
    const bool is_intact = file && file->format != 0;
    if (is_intact && file->mark.epoch == mark.epoch && file->mark.saved == mark.saved) return file;
  }
  return {};
}

bool has_a_copy_of(const Context& context, const IncompleteCheckpoint& checkpoint) {
  const auto names = parse_all<PartName>(list_unless_broken(context.disk, context.folder_of(checkpoint.id)));
  return std::ranges::any_of(names, &PartName::copy);
}

/// Collective.
bool may_have_had_other_disks(const Context& context, const CheckpointChoice& choice) {
  const bool has_copies =
      context.leads() &&
      std::ranges::any_of(choice.incomplete, std::bind_front(has_a_copy_of, std::cref(context)));
  return holds_anywhere(context.communicator, Channel::main, context.sites.count() > 1 || has_copies);
}

/// Empty unless the mark shows that machines have left.
std::string describe_need(const Context& context, const CheckpointChoice& choice, const MarkFile& file) {
  const Mark& mark = file.mark;
  const std::set<std::string_view> left = sites_that_left(context, file.content);
  if (left.empty() && !is_of_another_list(context, file.content)) return {};
  const auto saved = std::ranges::find_if(choice.incomplete, [&](const IncompleteCheckpoint& each) {
    return each.id.step == mark.saved && each.id.epoch <= mark.epoch;
  });
  std::string holders =
      saved == choice.incomplete.end() ? "" : file.content.whereabouts.name_holders(saved->missing);
  if (!holders.empty()) return holders;
  return left.empty() ? choice.loss : fmt::format("some of {}, since {}", fmt::join(left, ", "), choice.loss);
}

}  // namespace

void refuse_loss_by_leavers(const Context& context, const CheckpointChoice& choice, const Mark& mark,
                            const RecoveryOptions& options) {
  // Without any mark, a checkpoint that lacks parts may have been saved.
  const Step saved =
      mark.epoch == 0 && !choice.incomplete.empty() ? choice.incomplete[0].id.step : mark.saved;
  Communicator& communicator = context.communicator;
  if (choice.step() >= saved || holds_anywhere(communicator, Channel::main, options.accepts_lost_steps))
    return;
  const std::optional<MarkFile> file = own_file_of(context, mark);
  // A process that has already run in this list knows it as well as a mark does, and so does a witness.
  if (!context.witness->vouches() &&
      !holds_anywhere(communicator, Channel::main, file || options.reported.epoch != 0) &&
      may_have_had_other_disks(context, choice)) {
    throw InputError(fmt::format(
        "the checkpoint of step {} cannot be loaded, and no intact file in {} tells which machines had it; "
        "if "
        "any have left, keep them in the list, or bring their folders into one that stays with `spikemux "
        "gather`; otherwise add "
        "--accept-lost-steps to recompute from step {}",
        saved, record_in(context.folder).string(), choice.step()));
  }
  const std::string need = any_text_of_all(communicator, file ? describe_need(context, choice, *file) : "");
  if (need.empty()) return;
  throw InputError(fmt::format(
      "the checkpoint of step {} needs machines that have left: {}; keep them in the list, or bring their "
      "folders into one that stays with `spikemux gather`; if they are lost, add --accept-lost-steps to "
      "recompute from step {}, "
      "which gives up {} steps",
      mark.saved, need, choice.step(), mark.saved - choice.step()));
}

}  // namespace spikemux::checkpoint
