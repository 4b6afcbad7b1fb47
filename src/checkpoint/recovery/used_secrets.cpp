#include "checkpoint/recovery/used_secrets.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/secrets.hpp"
#include "checkpoint/epoch/collectives.hpp"
#include "exchange/group/member.hpp"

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
  const bool stays = context.leads() && (has_mark || has_probe_of(context, marked));
  const auto reduced = [&](std::uint64_t value, Reduction how) {
    return all_reduce(context.communicator, Channel::main, {value}, how)[0];
  };
  const std::uint64_t staying = reduced(stays ? 1 : 0, Reduction::sum);
  const std::uint64_t known = reduced(has_mark && own.format != 0 ? own.content.disks : 0, Reduction::max);
  const std::uint64_t disks = known != 0 ? known : context.sites.count();
  if (leaves_rivals(staying, disks)) {
    throw InputError(
        fmt::format("the run needs a new secret to go on with only {} of its {} disks; give one to these "
                    "machines alone, and start them all again",
                    staying, disks));
  }
  if (staying == context.sites.count() || are_enough_to_stay(staying, disks)) return;
  throw InputError(fmt::format(
      "the run needs a new secret to take in an empty or old folder, since it has kept only {} of its {} "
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
