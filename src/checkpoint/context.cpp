#include "checkpoint/context.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/collectives.hpp"
#include "checkpoint/failure.hpp"
#include "checkpoint/sealed_file.hpp"

namespace spikemux::checkpoint {
namespace {

struct Sighting {
  Machine by = 0;
  Machine of = 0;  ///< The first machine whose probe it sees, if that is not its own.
};

Machine first_machine_seen(Disk& disk, const Path& folder, const FolderProbe& own) {
  // Asking by name spares a thousand machines on one file system from listing a thousand probes each.
  if (disk.open(folder / FolderProbe{own.epoch, 0}.name())) return 0;
  Machine first = own.machine;
  for (const FolderProbe& probe : parse_all<FolderProbe>(disk.list(folder))) {
    if (probe.epoch == own.epoch) first = std::min(first, probe.machine);
  }
  return first;
}

Machines group_by_sightings(const Machines& machines, const std::vector<Sighting>& sightings) {
  std::vector<std::optional<Machine>> joins(machines.count());
  for (const Sighting& sighting : sightings) joins.at(sighting.by) = sighting.of;
  std::vector<std::string> names;
  std::vector<Machine> site_of_machine;
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    site_of_machine.push_back(joins[machine] ? site_of_machine.at(*joins[machine]) : names.size());
    if (!joins[machine]) names.push_back(machines.name(machine));
  }
  std::vector<Machine> site_of_rank(machines.processes());
  for (Rank rank = 0; rank < machines.processes(); ++rank) {
    site_of_rank[rank] = site_of_machine[machines.of(rank)];
  }
  return {std::move(names), std::move(site_of_rank)};
}

/// What lies behind a link may be another run's, or be shared by machines that do not share the rest.
void require_one_unit(Disk& disk, const Path& run_folder) {
  for (const Path& each :
       {checkpoints_in(run_folder), states_in(run_folder, StateKind::base), record_in(run_folder)}) {
    if (!disk.leads_elsewhere(each)) continue;
    throw InputError(fmt::format(
        "{} is a link or a mount, through which a run does not write; put a copy of its files in its place",
        each.string()));
  }
}

/// Collective. Only a machine's first process lists its files, so no recovery would find the others'.
void require_one_folder_a_machine(const Context& context, bool sees_probe) {
  if (!sees_probe) throw_if_overtaken(context);
  const Rank none = context.communicator.size();
  const auto apart = static_cast<Rank>(all_reduce(context.communicator, Channel::main,
                                                  {sees_probe ? none : context.rank()}, Reduction::min)[0]);
  if (apart == none) return;
  const Machines& machines = context.communicator.machines();
  const Machine machine = machines.of(apart);
  throw InputError(
      fmt::format("ranks {} and {} both run on {}, but do not share the run's folder; give all ranks of a "
                  "machine the same one",
                  machines.ranks_on(machine).front(), apart, machines.name(machine)));
}

std::size_t position_in(std::span<const Rank> ranks, Rank rank) {
  return std::lower_bound(ranks.begin(), ranks.end(), rank) - ranks.begin();
}

}  // namespace

bool is_first_on_machine(const Communicator& communicator) {
  const Machines& machines = communicator.machines();
  return machines.ranks_on(machines.of(communicator.rank())).front() == communicator.rank();
}

Rank rank_at(const Machines& sites, Rank rank, Machine distance) {
  const std::span<const Rank> there = sites.ranks_on((sites.of(rank) + distance) % sites.count());
  return there[position_in(sites.ranks_on(sites.of(rank)), rank) % there.size()];
}

Machines find_sites(const Context& context) {
  Communicator& communicator = context.communicator;
  Disk& disk = context.disk;
  const Path folder = checkpoints_in(context.folder);
  const Machines& machines = communicator.machines();
  const FolderProbe probe{context.epoch, machines.of(context.rank())};
  const bool probes = is_first_on_machine(communicator);
  if (probes) {
    require_one_unit(disk, context.folder);
    disk.make_folder(folder);
    make_durable_folder(disk, record_in(context.folder));
  }
  if (communicator.size() == 1) return machines;

  if (probes) {
    const auto file = disk.create(folder / probe.name());
    if (machines.count() > 1) {
      file->write(0, communicator.attendance());
      file->sync();
    }
  }
  communicator.barrier(Channel::main);
  require_one_folder_a_machine(context, probes || disk.open(folder / probe.name()));
  if (machines.count() == 1) return machines;

  const Machine first = probes ? first_machine_seen(disk, folder, probe) : probe.machine;
  std::vector<Sighting> sightings;
  if (first != probe.machine) sightings.push_back({probe.machine, first});
  sightings = concatenate_all(communicator, sightings);
  return group_by_sightings(machines, sightings);
}

void remove_probe(const Context& context) {
  const FolderProbe probe{context.epoch, context.communicator.machines().of(context.rank())};
  if (is_first_on_machine(context.communicator))
    context.disk.remove(checkpoints_in(context.folder) / probe.name());
}

Machine Context::next_site(Machine from) const {
  const Machines& machines = communicator.machines();
  for (Machine machine = machines.of(leader_of(from));;) {
    machine = (machine + 1) % machines.count();
    if (const Machine next = sites.of(machines.ranks_on(machine).front()); next != from) return next;
  }
}

std::optional<Rank> Context::copy_holder() const {
  if (sites.count() == 1) return {};
  const std::span<const Rank> next = sites.ranks_on(next_site(site()));
  return next[position_in(sites.ranks_on(site()), rank()) % next.size()];
}

std::vector<Rank> Context::copied_ranks() const {
  if (sites.count() == 1) return {};
  const std::span<const Rank> here = sites.ranks_on(site());
  std::vector<Rank> ranks;
  for (Machine other = 0; other < sites.count(); ++other) {
    if (next_site(other) != site()) continue;
    const std::span<const Rank> previous = sites.ranks_on(other);
    for (std::size_t i = position_in(here, rank()); i < previous.size(); i += here.size()) {
      ranks.push_back(previous[i]);
    }
  }
  return ranks;
}

}  // namespace spikemux::checkpoint
