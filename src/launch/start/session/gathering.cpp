#include "launch/start/session/gathering.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launch/folder/files/host_options.hpp"
#include "launch/folder/guards/intake.hpp"
#include "launch/start/members/machine_list.hpp"
#include "launch/status/console.hpp"
#include "launch/status/report_file.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

Standing standing_of(const Path& folder) {
  Standing standing = recall_standing(folder);
  const StoredSteps mark = stored_steps(*make_system_disk(), folder);
  standing.epoch = mark.epoch;
  standing.disks = mark.epoch != 0 ? mark.disks : 0;
  // Only the machines of a script's run vote before all have a mark.
  const bool had_votes = mark.epoch != 0 || readable_manifest(folder).value_or(Manifest()).has_changes();
  standing.is_at_rest = standing.listed > 0 && (!had_votes || read_ending(folder));
  return standing;
}

}  // namespace

std::vector<Standing> standings_in(const Path& folder, bool needed) try {
  std::vector<Standing> standings{standing_of(folder)};
  if (standings[0].places.size() < standings[0].listed)
    std::ranges::transform(copied_folders_in(folder), std::back_inserter(standings), standing_of);
  return standings;
} catch (const DiskError&) {
  if (needed) throw;
  return {};
}

MachineSet last_generation_among(std::span<const Endpoint> launchers, const Path& folder) try {
  if (launchers.empty()) return {};
  const Standing standing = recall_standing(folder);
  const MachineList list(recall_hosts(folder));
  if (list.count() != standing.listed) return {};
  const MachineSet generation = without(all_machines(standing.listed), standing.evicted);
  return those_of(all_machines(launchers.size()), [&](Machine machine) {
    return std::ranges::any_of(generation, [&](Machine earlier) {
      const auto& [host, port] = list.launcher_endpoints()[earlier];
      return host == launchers[machine].host && port == launchers[machine].port;
    });
  });
} catch (const DiskError&) {
  return {};
}

Gathering::Gathering(std::vector<FolderState> folders, const Machines* machines, const Manifest& run)
    : folders_(std::move(folders)), evicts_(settings_from(run.options).evict_after.has_value()) {
  for (Rank member = 0; machines != nullptr && member < folders_.size(); ++member)
    folders_[member].course.folder += " on " + machines->name(machines->of(member));
  std::erase_if(folders_, [&](const FolderState& each) {
    return each.manifest && each.manifest->run != 0 && each.manifest->run != run.run;
  });
}

Absence Gathering::absence() const {
  std::vector<Standing> standings;
  for (const FolderState& folder : folders_)
    std::ranges::copy(folder.standings, std::back_inserter(standings));
  return find_absence(standings);
}

void Gathering::refuse_rivals(const Path& folder) const {
  if (!evicts_ || std::ranges::any_of(folders_, &FolderState::accepts_lost_steps)) return;
  const Absence absent = absence();
  if (!absent.may_have_gone_on) return;
  const MachineList list(recall_hosts(folder));
  throw InputError(fmt::format(
      "the folders of {} are missing. With --evict-after, those machines may have gone on by themselves, and "
      "saved later steps; keep them in the list, or copy their folders into one that stays; if they are "
      "lost, "
      "end their processes and add --accept-lost-steps",
      list.count() == absent.listed ? name_machines(absent.machines, list.machines(list.count()))
                                    : fmt::format("{} machines", absent.machines.size())));
}

std::optional<ScriptEnd> Gathering::script_end() const {
  std::vector<Course> courses;
  std::ranges::transform(folders_, std::back_inserter(courses), &FolderState::course);
  return common_end(courses);
}

}  // namespace spikemux::launch
