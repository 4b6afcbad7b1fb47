#include "checkpoint/recovery/used_secrets.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/secrets.hpp"
#include "checkpoint/epoch/collectives.hpp"
#include "exchange/group/member.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// Both are ascending.
void unite(std::vector<Digest>& total, const std::vector<Digest>& other) {
  std::vector<Digest> both;
  std::ranges::set_union(total, other, std::back_inserter(both));
  total = std::move(both);
}

/// After a crash between an epoch's first marks, only its probe shows that a folder was in it.
bool has_probe_of(const Context& context, Epoch epoch) {
  const auto probes = parse_all<FolderProbe>(context.disk.list(checkpoints_in(context.folder)));
  return std::ranges::count(probes, epoch, &FolderProbe::epoch) > 0;
}

void refuse_newcomers_among_few(const Context& context, const MarkFile& own, Epoch marked) {
  const bool has_mark = own.mark.epoch == marked;
  const EpochProgress progress =
      context.leads() ? progress_in_last_epoch(context.disk, context.folder) : EpochProgress();
  const std::vector<std::uint64_t> most =
      all_reduce(context.communicator, Channel::main,
                 {has_mark && own.format != 0 ? own.content.disks : 0, has_mark ? progress.saved : 0,
                  context.leads() && !progress.is_copy ? 1U : 0U},
                 Reduction::max);
  const std::uint64_t disks = most[0] != 0 ? most[0] : context.sites.count(), saved = most[1];
  const bool is_moved_whole = most[2] == 0;
  const bool stays = context.leads() && progress.stored >= saved && (is_moved_whole || !progress.is_copy) &&
                     (has_mark || has_probe_of(context, marked));
  const std::uint64_t staying =
      all_reduce(context.communicator, Channel::main, {stays ? 1U : 0U}, Reduction::sum)[0];
  const bool has_newcomers = staying < context.sites.count();
  if (!needs_new_secret(staying, disks, has_newcomers)) return;
  if (!has_newcomers) {
    throw InputError(
        fmt::format("the run needs a new secret to go on with only {} of its {} disks; give one to these "
                    "machines alone, and start them all again",
                    staying, disks));
  }
  throw InputError(fmt::format(
      "the run needs a new secret to take in an empty, old or copied folder, since it has kept only {} of "
      "its {} "
      "disks. If one of these machines was once replaced, start its successor instead, which may have saved "
      "later steps. If not, give a new secret to these machines alone, and start them all again",
      staying, disks));
}

}  // namespace

std::vector<Digest> settle_secrets(const Context& context, const MarkFile& own, Epoch marked,
                                   bool demands_new) {
  std::vector<Digest> used = own.content.secrets;
  const std::optional<Digest> present = context.communicator.impl().member.trace_of_secret();
  if (!present || context.sites.count() == 1) return used;
  if (demands_new) {
    if (context.leads()) context.disk.sync_folder(checkpoints_in(context.folder));  // for has_probe_of()
    used = reduce_lists(context.communicator, Channel::main, used, unite);
    if (std::ranges::binary_search(used, *present)) refuse_newcomers_among_few(context, own, marked);
  }
  unite(used, {*present});
  return used;
}

}  // namespace spikemux::checkpoint
