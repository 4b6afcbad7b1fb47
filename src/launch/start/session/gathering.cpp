#include "launch/start/session/gathering.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/reading.hpp"
#include "launch/conversion/judgement.hpp"
#include "launch/folder/checks/identity.hpp"
#include "launch/folder/files/host_options.hpp"
#include "launch/folder/files/room.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/intake.hpp"
#include "launch/start/members/machine_list.hpp"
#include "launch/status/console.hpp"
#include "launch/status/report_file.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

bool has_ended_in_order(const Path& folder, const StoredSteps& mark) try {
  return read_ending(folder).has_value();
} catch (const ReadFailure&) {  // A command removes the report before it simulates, so the name tells enough.
  return mark.ended && std::ranges::count(names_in(folder), report_file({}).native()) > 0;
}

std::optional<Standing> readable_standing(const Path& folder, Epoch epoch) try {
  return recall_standing(folder, epoch);
} catch (const ReadFailure& failure) {
  say(fmt::format("{}; judging without that file", failure.what()));
  return {};
}

Standing standing_of(const Path& folder) {
  const StoredSteps mark = stored_steps(*make_system_disk(), folder);
  const std::optional<Standing> recalled = readable_standing(folder, mark.epoch);
  Standing standing = recalled.value_or(Standing{.epoch = mark.epoch});
  standing.disks = mark.epoch != 0 ? mark.disks : 0;
  standing.secret.insert(mark.secrets.begin(), mark.secrets.end());
  const EpochProgress progress = progress_in_last_epoch(*make_system_disk(), folder);
  standing.saved = progress.saved;
  standing.stored = progress.stored;
  standing.is_copy |= progress.is_copy;
  if (standing.listed == 0) {
    standing.disk = record_identity(folder);
    // An unread file may tell of a later command, so only other folders can say that the run rests.
    standing.is_at_rest = recalled && mark.epoch != 0 && mark.ended;
    return standing;
  }
  standing.disk = checksum(std::as_bytes(std::span(standing.places)), standing.listed);
  // Only the machines of a script's run vote before all have a mark.
  const bool had_votes = mark.epoch != 0 || readable_manifest(folder).value_or(Manifest()).has_changes();
  standing.is_at_rest |= !had_votes || has_ended_in_order(folder, mark);
  return standing;
}

}  // namespace

std::vector<Standing> standings_in(const Path& folder, bool evicts, bool has_secret) {
  std::vector<Standing> standings;
  try {
    standings.push_back(standing_of(folder));
    if (standings[0].places.size() == standings[0].listed && standings[0].disks <= 1) return standings;
    for (const Path& copy : copied_folders_in(folder))
      standings.emplace_back(standing_of(copy)).is_gathered = true;
  } catch (const DiskError&) {
    if (evicts || (has_secret && standings.empty())) throw;
  }
  return standings;
}

OriginState survey_origin(const Path& origin, Rank members) {
  OriginState state{.folder = absolute(origin).string()};
  try {
    if (const std::optional<Manifest> manifest = readable_manifest(origin)) {
      state.run = manifest->run;
      state.evicts = settings_from(manifest->options).evict_after.has_value();
    }
    state.standings = standings_in(origin, state.evicts, /*has_secret=*/false);
  } catch (const Error& error) {
    if (members == 1) throw;
    say(fmt::format("{}; judging without {}", error.what(), origin.string()));
    if (state.evicts || state.run == 0) state.error = error.what();
  }
  return state;
}

std::vector<GatheredFolder> furthest_gathered(const Path& folder, const Manifest* own, Epoch epoch) {
  const auto disk = make_system_disk();
  std::vector<GatheredFolder> furthest;
  for (const Path& copy : own != nullptr ? copied_folders_in(folder) : folders_of_runs_in(folder)) {
    std::optional<Manifest> theirs = readable_manifest(copy);
    if (!theirs) theirs = spare_manifest(copy);
    if (!theirs || (own != nullptr && common_part(theirs->options) == common_part(own->options))) continue;
    const StoredSteps steps = unless_denied([&] { return stored_steps(*disk, copy); });
    if (own != nullptr && steps.epoch == epoch) continue;
    auto same = std::ranges::find(furthest, theirs->run, &GatheredFolder::run);
    if (same == furthest.end()) same = furthest.emplace(same);
    same->revision = std::max(same->revision, theirs->revision);
    if (steps.saved >= same->saved)
      *same = {theirs->run, steps.epoch, steps.saved, common_part(completed(theirs->options)),
               same->revision};
  }
  return furthest;
}

Gathering::Gathering(std::vector<FolderState> folders, const Machines* machines, const Manifest& run)
    : folders_(std::move(folders)),
      evicts_(settings_from(run.options).evict_after.has_value()),
      used_secrets_(run.used_secrets),
      barred_secrets_(run.barred_secrets) {
  for (Rank member = 0; machines != nullptr && member < folders_.size(); ++member)
    folders_[member].course.folder += " on " + machines->name(machines->of(member));
  std::erase_if(folders_, [&](const FolderState& each) {
    return each.manifest && each.manifest->run != 0 && each.manifest->run != run.run;
  });
  set_aside_trials(folders_, run.run);
  std::vector<Standing> standings;
  for (const FolderState& folder : folders_) {
    // A member with a wrong command is turned away, and the ranks judge the one that comes in its place.
    const std::optional<Manifest>& its = folder.manifest;
    if (its && its->run == 0 && its->salt == run.salt && !other_identity(*its, run).empty()) continue;
    std::ranges::copy(folder.standings, std::back_inserter(standings));
    if (its) used_secrets_.merge(SecretTraces(its->used_secrets));
    if (its) barred_secrets_.merge(SecretTraces(its->barred_secrets));
  }
  for (const Standing& each : standings) {
    if (each.epoch != 0 && each.disks != 1) used_secrets_.merge(SecretTraces(each.secret));
    marked_epoch_ = std::max(marked_epoch_, each.epoch);
  }
  absence_ = find_absence(standings);
  used_secrets_.merge(SecretTraces(absence_.secrets));
  if (absence_.needs_new_secret) barred_secrets_.merge(SecretTraces(used_secrets_));
}

void Gathering::add_reasons_to(Manifest& run) const {
  for (const FolderState& each : folders_) {
    if (each.manifest && each.manifest->run == run.run) conversion::add_reasons_of(*each.manifest, run);
  }
}

std::string Gathering::refusal(const Path& folder) const {
  const std::string loss = unaccepted_loss(absence_, evicts_, folder), secret = need_of_secret();
  return loss + (loss.empty() || secret.empty() ? "" : ". Besides, ") + secret;
}

std::string Gathering::refusal_to_begin(const Manifest& branch, const Path& origin) const {
  std::vector<FolderState> origins;
  bool evicts = false;
  std::string error;
  for (const FolderState& folder : folders_) {
    if (folder.origin.run != 0 && folder.origin.run != branch.origins_run) continue;
    origins.push_back({.manifest = {}, .standings = folder.origin.standings, .origin = folder.origin});
    evicts |= folder.origin.evicts;
    if (error.empty()) error = folder.origin.error;
  }
  set_aside_trials(origins, branch.origins_run);
  std::vector<Standing> standings;
  for (const FolderState& each : origins) std::ranges::copy(each.standings, std::back_inserter(standings));
  const Step first = branch.origin.value().step;
  const auto has_mark = [](const Standing& each) { return each.epoch != 0; };
  if (!error.empty() && std::ranges::none_of(standings, has_mark) && !accepts_lost_steps()) {
    return fmt::format(
        "step {} may not be the origin's last, and no other machine can tell: {}; mend that, and give the "
        "command again",
        first, error);
  }
  if (const std::string loss = unaccepted_loss(find_absence(standings), evicts, origin); !loss.empty())
    return fmt::format("step {} may not be the origin's last: {}", first, loss);
  // The missing folders may have come only after the step was chosen. A member that never had the branch
  // command has had no say in that. Any that is resumed may be such a one, since a shared folder keeps only
  // one choice, and cannot tell whose. But an origin that has gone on since has done so on every disk.
  const bool may_be_from_a_backup = std::ranges::any_of(origins, [&](const FolderState& each) {
    return each.origin.lacks_command ||
           (!each.standings.empty() && has_mark(each.standings[0]) && each.standings[0].saved <= first);
  });
  Step saved = 0;
  for (const FolderState& each : origins) {
    if (!evicts && !each.origin.lacks_command && !(each.origin.is_resumed && may_be_from_a_backup)) continue;
    for (const Standing& standing : each.standings) saved = std::max(saved, standing.saved);
  }
  if (saved <= first || accepts_lost_steps()) return {};
  return fmt::format(
      "this branch was set up to begin at step {}, but its origin is saved up to step {}; remove the "
      "branch's "
      "folder on each machine, and give the branch command again",
      first, saved);
}

bool Gathering::accepts_lost_steps() const {
  return std::ranges::any_of(folders_, &FolderState::accepts_lost_steps);
}

std::string Gathering::unaccepted_loss(const Absence& absence, bool evicts, const Path& folder) const {
  if (accepts_lost_steps()) return {};
  const std::string advice =
      "keep them in the list, or copy their folders into one that stays; if they are lost, "
      "end their processes and add --accept-lost-steps";
  if (absence.have_gone_on)
    return "the run has gone on without the folders that are here, so other machines may have saved later "
           "steps; " +
           advice;
  if (!evicts || !absence.may_have_gone_on) return {};
  const MachineList list(recall_hosts(folder));
  const bool has_names = list.count() == absence.listed;
  return fmt::format(
      "the folders of {} are missing, or copies stand in their place. With --evict-after, those machines may "
      "have gone on by themselves, and "
      "saved later steps; {}",
      has_names ? name_machines(absence.machines, list.machines(list.count())) : "several machines", advice);
}

std::string Gathering::need_of_secret() const {
  const auto has_barred_one = [&](const FolderState& folder) {
    return std::ranges::any_of(folder.secret, [&](Digest trace) { return barred_secrets_.contains(trace); });
  };
  if (std::ranges::none_of(folders_, has_barred_one)) return {};
  if (!absence_.needs_new_secret) {
    return "machines that were replaced or left out may still have this secret or read its file; resume each "
           "machine with the run's new secret as --secret-file, or make another in a new file";
  }
  const std::string cause = absence_.disks == 1 ? "it has gone on with one disk alone"
                                                : fmt::format("it has kept only {} of its {} disks",
                                                              absence_.staying, absence_.disks);
  return fmt::format(
      "the run needs a new secret to {}, since {}. If a machine of this "
      "list was once replaced, resume its successor instead, which may have saved later steps. If not, make "
      "a "
      "secret in a new file, give it only to the machines of this list, and resume each with that as "
      "--secret-file, so that no replaced machine can take saved steps back",
      absence_.has_newcomers ? "take in an empty, old or copied folder" : "go on with this list", cause);
}

std::optional<ScriptEnd> Gathering::script_end() const {
  std::vector<Course> courses;
  std::ranges::transform(folders_, std::back_inserter(courses), &FolderState::course);
  return common_end(courses);
}

}  // namespace spikemux::launch
