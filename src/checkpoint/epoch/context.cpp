#include "checkpoint/epoch/context.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/hosts.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::array displaceable_kinds = {StateKind::base, StateKind::slices};

struct Sighting {
  Machine by = 0;
  Machine of = 0;  ///< The first machine whose probe it sees.
  Step held = 0;   ///< Of the record, if that is its own.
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
  for (const Sighting& sighting : sightings) {
    if (sighting.of != sighting.by) joins.at(sighting.by) = sighting.of;
  }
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
       {checkpoints_in(run_folder), states_in(run_folder, StateKind::base),
        states_in(run_folder, StateKind::slices), copies_in(run_folder, StateKind::checkpoint),
        copies_in(run_folder, StateKind::base), copies_in(run_folder, StateKind::slices),
        record_in(run_folder)}) {
    try {
      if (!disk.leads_elsewhere(each)) continue;
    } catch (const BrokenFile&) {
      if (is_broken_name(disk, each)) continue;  // Nothing can be written through it.
      throw;
    }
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

/// For the record beside the first site and `second`: the usual site if that will do, or else any.
std::optional<Machine> third_keeper_beside(const Context& context, Machine second) {
  const Ring& ring = context.ring;
  const auto fits = [&](Machine site) { return ring.are_enough(std::array{Machine{0}, second, site}); };
  if (const Machine opposite = ring.opposite_of_first(); fits(opposite)) return opposite;
  const Machine beyond = context.sites.of(ring.whole().holders_for(0).back());
  for (Machine distance = 0; distance < context.sites.count(); ++distance) {
    const Machine site = (beyond + distance) % context.sites.count();
    if (fits(site)) return site;
  }
  return std::nullopt;
}

/// The keepers lie like the files of a checkpoint's part. One that has the record stays, since a new one must
/// be sent all of it.
Machine next_keeper(const Context& context, const std::vector<Sighting>& sightings) {
  const Ring& ring = context.ring;
  const bool is_second = context.keepers.size() == 1;
  // After an eviction, it may take three.
  const bool two_can_be_apart = ring.are_apart(Holders{0, ring.opposite_of_first()});
  const auto fits = [&](Machine site) {
    if (context.is_keeper(site)) return false;
    return is_second
               ? (!two_can_be_apart || ring.are_apart(Holders{0, site})) && third_keeper_beside(context, site)
               : ring.are_enough(std::array{Machine{0}, context.keepers[1], site});
  };
  std::pair<Step, Machine> best = {
      0, is_second ? ring.opposite_of_first() : third_keeper_beside(context, context.keepers[1]).value()};
  for (const Sighting& each : sightings) {
    const Machine site = context.sites.of(context.communicator.machines().ranks_on(each.by).front());
    if (each.held > 0 && fits(site)) best = std::max(best, {each.held, site});
  }
  return best.second;
}

}  // namespace

bool is_first_on_machine(const Communicator& communicator) {
  const Machines& machines = communicator.machines();
  return machines.ranks_on(machines.of(communicator.rank())).front() == communicator.rank();
}

void find_sites(Context& context, std::span<const LeftOutMachine> left_out,
                std::span<const std::string> racks) {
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
  if (communicator.size() == 1) return;

  if (probes) {
    const auto file = disk.create(folder / probe.name());
    if (machines.count() > 1) {
      file->write(0, communicator.attendance());
      file->sync();
    }
  }
  communicator.barrier(Channel::main);
  require_one_folder_a_machine(context, probes || disk.open(folder / probe.name()));
  if (machines.count() == 1) return;

  const Machine first = probes ? first_machine_seen(disk, folder, probe) : probe.machine;
  std::vector<Sighting> sightings;
  const bool leads = probes && first == probe.machine;
  const Step held = leads ? newest_mark(disk, context.folder).value_or(Mark()).held : 0;
  if (first != probe.machine || held > 0) sightings.push_back({probe.machine, first, held});
  sightings = concatenate_all(communicator, sightings);
  context.sites = group_by_sightings(machines, sightings);
  const FullList full_list = agree_on_full_list(communicator, {left_out, racks});
  context.ring =
      Ring(machines, context.sites,
           context.sites.count() > 1 ? agree_on_hosts(communicator, {left_out, racks}) : machines, full_list);
  while (context.keepers.size() <= context.ring.whole().copy_count())
    context.keepers.push_back(next_keeper(context, sightings));
}

void find_broken_folders(Context& context, const std::set<Path>& distrusted) {
  struct Broken {
    Machine site = 0;
    StateKind kind{};
  };
  std::vector<Broken> found;
  for (const StateKind kind : displaceable_kinds) {
    const Path states = states_in(context.folder, kind);
    if (distrusted.contains(states) || (context.leads() && is_broken_folder(context.disk, states)))
      found.push_back({context.site(), kind});
  }
  // A site's processes must write into the same folder, since its leader syncs the names for all.
  for (const auto [site, kind] : concatenate_all(context.communicator, found)) {
    if (site == context.site()) context.displaced.push_back(kind);
  }
}

void make_folder_of_state(const Context& context, const Path& folder) try {
  context.disk.make_folder(folder);
} catch (const BrokenFile& error) {
  for (const StateKind kind : displaceable_kinds) {
    if (folder.parent_path() == states_in(context.folder, kind) && !context.is_displaced(kind))
      throw Damage(folder.parent_path(), error);
  }
  throw;
}

void remove_probe(const Context& context) {
  const FolderProbe probe{context.epoch, context.communicator.machines().of(context.rank())};
  if (is_first_on_machine(context.communicator))
    context.disk.remove(checkpoints_in(context.folder) / probe.name());
}

}  // namespace spikemux::checkpoint
