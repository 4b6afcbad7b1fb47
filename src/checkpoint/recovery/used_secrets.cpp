#include "checkpoint/recovery/used_secrets.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/rivals.hpp"
#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "exchange/group/member.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// None on one disk, where no machine can be replaced without its files.
std::optional<Digest> present_secret(const Context& context) {
  if (context.sites.count() == 1) return {};
  return context.communicator.impl().member.trace_of_secret();
}

/// Those from `first` on, in their order.
std::vector<Meeting> meetings_in(const Context& context, Epoch first) {
  const Path folder = record_in(context.folder);
  std::vector<Meeting> meetings;
  for (const MeetingNote& note : parse_all<MeetingNote>(context.disk.list(folder))) {
    if (note.epoch < first) continue;
    meetings.push_back({note.id,
                        note.epoch,
                        note.disk,
                        note.disks,
                        {note.secret},
                        is_copied(context.disk, folder / note.name(), note.identity)});
  }
  std::ranges::stable_sort(meetings, {},
                           [](const Meeting& each) { return std::pair(each.epoch, each.is_inherited); });
  return meetings;
}

/// Releases up to 0.8.1 noted no meetings. After a crash between their first marks, only its probe shows that
/// a folder was in that epoch.
bool has_probe_of(const Context& context, Epoch epoch) {
  const auto probes = parse_all<FolderProbe>(context.disk.list(checkpoints_in(context.folder)));
  return std::ranges::count(probes, epoch, &FolderProbe::epoch) > 0;
}

/// For a site's leader. The library evicts nobody, so the present sites stand for the list.
Standing standing_of_site(const Context& context, const MarkFile& own, Epoch marked) {
  const EpochProgress progress = progress_in_last_epoch(context.disk, context.folder);
  Standing standing{.listed = context.sites.count(),
                    .places = {context.site()},
                    .disk = context.site(),
                    .epoch = own.mark.epoch,
                    .joined = has_probe_of(context, marked) ? marked : 0,
                    .disks = own.format != 0 && own.mark.epoch != 0 ? own.content.disks : 0,
                    .secret = {own.content.secrets.begin(), own.content.secrets.end()},
                    .saved = progress.saved,
                    .stored = progress.stored,
                    .is_copy = progress.is_copy,
                    .meetings = meetings_in(context, own.mark.epoch)};
  standing.is_copy |= !standing.meetings.empty() && standing.meetings.front().is_inherited;
  for (const Meeting& meeting : standing.meetings) {
    if (meeting.epoch == marked) standing.joined = marked;
    if (meeting.epoch == marked && !meeting.is_inherited) standing.joined_itself = marked;
    if (meeting.epoch != standing.epoch) continue;
    // The mark says this too, unless it is damaged.
    standing.disks = std::max(standing.disks, meeting.disks);
    standing.secret.insert(meeting.secret.begin(), meeting.secret.end());
  }
  return standing;
}

/// Collective. In the order of the sites.
std::vector<Standing> standings_of_sites(const Context& context, const MarkFile& own, Epoch marked) {
  Bytes encoded;
  ByteWriter writer(encoded);
  if (context.leads()) standing_of_site(context, own, marked).put(writer);
  const Bytes all = concatenate_all(context.communicator, encoded);
  std::vector<Standing> standings;
  for (ByteReader reader(all); !reader.empty();) standings.push_back(Standing::get(reader));
  std::ranges::sort(standings, {}, &Standing::disk);
  return standings;
}

[[noreturn]] void demand_new_secret(const Absence& absence) {
  if (!absence.has_newcomers) {
    throw InputError(
        fmt::format("the run needs a new secret to go on with only {} of its {} disks; give one to these "
                    "machines alone, and start them all again",
                    absence.staying, absence.disks));
  }
  throw InputError(fmt::format(
      "the run needs a new secret to take in an empty, old or copied folder, since it has kept only {} of "
      "its {} "
      "disks. If one of these machines was once replaced, start its successor instead, which may have saved "
      "later steps. If not, give a new secret to these machines alone, and start them all again",
      absence.staying, absence.disks));
}

}  // namespace

std::vector<Digest> settle_secrets(const Context& context, const MarkFile& own, Epoch marked,
                                   bool demands_new) {
  const std::optional<Digest> present = present_secret(context);
  if (!present) return own.content.secrets;
  SecretTraces used(own.content.secrets.begin(), own.content.secrets.end());
  if (demands_new) {
    const std::vector<Standing> standings = standings_of_sites(context, own, marked);
    const Absence absence = find_absence(standings);
    used.insert(absence.secrets.begin(), absence.secrets.end());
    for (const Standing& each : standings) used.insert(each.secret.begin(), each.secret.end());
    if (absence.needs_new_secret && used.contains(*present)) demand_new_secret(absence);
  }
  used.insert(*present);
  return {used.begin(), used.end()};
}

void note_meeting(const Context& context) {
  const std::optional<Digest> secret = present_secret(context);
  if (!secret) return;
  Communicator& communicator = context.communicator;
  // The clocks stand in for a random number, so that a simulated run can be replayed.
  const Digest share = checksum(bytes_of(communicator.scheduler().now()), context.rank());
  MeetingNote note{.id = all_reduce(communicator, Channel::main, {share}, Reduction::sum)[0],
                   .epoch = context.epoch,
                   .disk = context.site(),
                   .secret = *secret};
  const Path folder = record_in(context.folder);
  Path file = folder / (note.name() + std::string(unfinished_suffix));
  if (context.leads()) {
    context.disk.create(file)->sync();
    note.identity = identity_in_folder(context.disk, file);
  }
  // First that this folder has joined, and then that all have.
  for (const Machine disks : {Machine{0}, context.sites.count()}) {
    note.disks = disks;
    if (context.leads()) {
      context.disk.rename(file, folder / note.name());
      file = folder / note.name();
      context.disk.sync_folder(folder);
    }
    communicator.barrier(Channel::main);
  }
}

}  // namespace spikemux::checkpoint
