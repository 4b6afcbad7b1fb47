#include "checkpoint/leavers.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "checkpoint/collectives.hpp"
#include "checkpoint/mark.hpp"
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

/// Empty unless this site's mark shows that machines have left.
std::string describe_need(const Context& context, const CheckpointChoice& choice, const Mark& mark) {
  const auto file = newest_mark_file(context.disk, context.folder, list_record(context.disk, context.folder));
  if (!file || file->mark.epoch != mark.epoch || file->mark.saved != mark.saved) return {};
  const std::set<std::string_view> left = sites_that_left(context, file->content);
  if (left.empty() && !is_of_another_list(context, file->content)) return {};
  const auto saved = std::ranges::find_if(choice.incomplete, [&](const IncompleteCheckpoint& each) {
    return each.id.step == mark.saved && each.id.epoch <= mark.epoch;
  });
  std::string holders =
      saved == choice.incomplete.end() ? "" : file->content.whereabouts.name_holders(saved->missing);
  if (!holders.empty()) return holders;
  return left.empty() ? choice.loss : fmt::format("some of {}, since {}", fmt::join(left, ", "), choice.loss);
}

}  // namespace

void refuse_loss_by_leavers(const Context& context, const CheckpointChoice& choice, const Mark& mark,
                            bool accepts) {
  if (holds_anywhere(context.communicator, Channel::main, accepts)) return;
  const std::string own = context.leads() ? describe_need(context, choice, mark) : std::string();
  const ByteView text = text_bytes(own);
  const Bytes need = any_of_all(context.communicator, Bytes(text.begin(), text.end()));
  if (need.empty()) return;
  throw InputError(fmt::format(
      "the checkpoint of step {} needs machines that have left: {}; keep them in the list, or copy their "
      "folders into one that stays; if they are lost, add --accept-lost-steps to recompute from step {}",
      mark.saved, std::string_view(reinterpret_cast<const char*>(need.data()), need.size()), choice.step()));
}

}  // namespace spikemux::checkpoint
