#include "checkpoint/epoch/search_path.hpp"

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "spikemux/kept_checkpoints.hpp"

namespace spikemux::checkpoint {
namespace {

bool sees_first_part(Disk& disk, const Origin& origin) {
  const auto is_in = [&](const Path& folder) {
    return std::ranges::any_of(parse_all<CheckpointId>(disk.list(folder)), [&](const CheckpointId& id) {
      return id.step == origin.step && !has_vanished(disk, folder / id.name() / PartName().name());
    });
  };
  return is_in(checkpoints_in(origin.folder)) ||
         is_in(checkpoints_in(kept_folder(origin.folder, origin.step)));
}

/// Collective. The ranks that share the origin's folder with this one. Machines that share the branch's need
/// not, and an origin takes no probes. But only one disk has a part under its first name.
std::vector<Rank> sharers_of_origin(const Context& context) {
  const Machines& machines = context.communicator.machines();
  const Machine own = machines.of(context.rank());
  std::vector<Machine> apart;
  if (is_first_on_machine(context.communicator) && !sees_first_part(context.disk, context.origin.value()))
    apart.push_back(own);
  apart = concatenate_all(context.communicator, apart);
  std::ranges::sort(apart);
  const auto is_apart = [&](Machine machine) { return std::ranges::binary_search(apart, machine); };
  std::vector<Rank> ranks;
  std::ranges::copy_if(context.sites.ranks_on(context.site()), std::back_inserter(ranks), [&](Rank rank) {
    return machines.of(rank) == own || (!is_apart(own) && !is_apart(machines.of(rank)));
  });
  return ranks;
}

}  // namespace

std::vector<Path> SearchedFolder::states(const Context& context, StateKind kind) const {
  std::vector<Path> all;
  if (of_origin) all = states_and_copies_in(kept_folder({}, context.origin_step()), kind);
  std::ranges::move(states_and_copies_in({}, kind), std::back_inserter(all));
  return all;
}

SearchPath search_path(const Context& context, bool with_origin) {
  SearchPath folders;
  const auto add = [&](bool of_origin, std::span<const Rank> readers) {
    if (readers.front() == context.rank()) folders.push_back({of_origin, {readers.begin(), readers.end()}});
  };
  add(false, context.sites.ranks_on(context.site()));
  if (with_origin) add(true, sharers_of_origin(context));
  return folders;
}

}  // namespace spikemux::checkpoint
