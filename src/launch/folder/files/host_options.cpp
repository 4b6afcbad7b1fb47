#include "launch/folder/files/host_options.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/reading.hpp"
#include "launch/folder/checks/machine_note.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

constexpr int format_version = 2;

Path machine_file(const Path& folder, Machine index) {
  return folder / fmt::format("machine-{}.json", index);
}

std::optional<HostOptions> read_host_options(const Path& file) try {
  const Json json = parse_checked(read_file(file).value_or(""), format_version);
  return HostOptions{json.at("hosts"), json.at("host_index").get<Machine>(),
                     path_from(json.at("secret_file"))};
} catch (const DiskError&) {
  throw;
} catch (const std::exception&) {
  return {};
}

std::vector<Path> machine_files(const Path& folder) {
  std::vector<Path> files;
  for (const std::string& name : make_system_disk()->list(folder)) {
    if (is_numbered(name, "machine-", ".json")) files.push_back(folder / name);
  }
  return files;
}

bool is_shared(const Path& folder, const HostOptions& own) {
  return std::ranges::any_of(machine_files(folder), [&](const Path& file) {
    const auto theirs = read_host_options(file);
    return theirs && theirs->hosts == own.hosts && theirs->index != own.index;
  });
}

/// All machine files in a folder are of one list, so any speaks for the others.
bool has_another_list(const Path& folder, const HostOptions& own) try {
  for (const Machine likely : {own.index.value_or(0), Machine{0}}) {
    if (const auto stored = read_host_options(machine_file(folder, likely)))
      return stored->hosts != own.hosts;
  }
  const std::vector<Path> files = machine_files(folder);
  return !files.empty() &&
         read_host_options(files.front()).value_or(HostOptions{"?", {}, {}}).hosts != own.hosts;
} catch (const ReadFailure&) {  // which is no reason to remove any
  return false;
}

/// Calls `visit` with each field that `earlier` has.
template <class Each, class Visit>
void for_each_key(Each& standing, Visit visit) {
  visit("listed", standing.listed);
  visit("places", standing.places);
  visit("evicted", standing.evicted);
  visit("tried", standing.tried);
  visit("epoch", standing.epoch);
  visit("joined", standing.joined);
  visit("joined_itself", standing.joined_itself);
  visit("missed", standing.missed);
  visit("secret", standing.secret);
  visit("at_rest", standing.is_at_rest);
  visit("copy", standing.is_copy);
}

template <class Each, class Visit>
void for_each_key_of_meeting(Each& meeting, Visit visit) {
  visit("id", meeting.id);
  visit("epoch", meeting.epoch);
  visit("disk", meeting.disk);
  visit("disks", meeting.disks);
  visit("secret", meeting.secret);
  visit("inherited", meeting.is_inherited);
}

/// It takes the place of an earlier note of the same meeting, which can only be the last.
void add_meeting(Json& file, const Meeting& meeting) {
  Json& all = file["meetings"];
  if (all.empty() || all.back().at("id") != meeting.id) all.push_back(Json::object());
  for_each_key_of_meeting(meeting, [&](const char* key, const auto& field) { all.back()[key] = field; });
}

std::vector<Meeting> meetings_in(const Json& file, Epoch first, bool is_copy) {
  std::vector<Meeting> meetings;
  for (const Json& each : file.value("meetings", Json::array())) {
    Meeting meeting;
    for_each_key_of_meeting(meeting, [&](const char* key, auto& field) { each.at(key).get_to(field); });
    meeting.is_inherited |= is_copy;
    if (meeting.epoch >= first) meetings.push_back(std::move(meeting));
  }
  return meetings;
}

/// Machines that share a folder each note a meeting, and a crash can come between them.
void merge_meetings(std::vector<Meeting>& latest, const std::vector<Meeting>& others) {
  for (const Meeting& other : others) {
    auto same = std::ranges::find(latest, other.id, &Meeting::id);
    if (same == latest.end()) same = latest.insert(latest.begin(), other);
    same->disks = std::max(same->disks, other.disks);
    same->is_inherited &= other.is_inherited;
  }
}

/// Empty if the file is damaged.
Standing standing_in(const Path& file, Epoch epoch) try {
  const Json json = parse_checked(read_file(file).value_or(""), format_version);
  const std::string hosts = json.at("hosts");
  const Digest identity = identity_of(file.parent_path());
  Standing latest{
      .listed = static_cast<Machine>(std::ranges::count(hosts, ',') + (hosts.ends_with(',') ? 0 : 1)),
      .places = {json.at("host_index").get<Machine>()},
      .evicted = json.value("evicted", MachineSet()),
      .tried = json.value("tried", std::set<MachineSet>()),
      .epoch = epoch,
      .joined = json.value("joined", Epoch()),
      .secret = json.value("secret", SecretTraces{trace_of_secret_file(path_from(json.at("secret_file")))}),
      .is_copy = json.value("folder", identity) != identity};
  latest.meetings = meetings_in(json, epoch, latest.is_copy);
  if (!json.contains("earlier") || json["earlier"].at("epoch") != epoch) return latest;
  Standing earlier;
  for_each_key(earlier, [&](const char* key, auto& field) { json["earlier"].at(key).get_to(field); });
  earlier.joined = std::max(earlier.joined, latest.joined);
  earlier.joined_itself = latest.is_copy ? 0 : std::max(earlier.joined_itself, latest.joined);
  earlier.is_copy |= latest.is_copy;
  earlier.meetings = std::move(latest.meetings);
  if (!latest.evicted.empty()) latest.tried.insert(latest.evicted);
  if (earlier.listed == latest.listed) earlier.tried.merge(latest.tried);
  return earlier;
} catch (const FormatError&) {
  return {};
} catch (const Json::exception&) {
  return {};
}

}  // namespace

void require_whole(const HostOptions& host_options, Machine count) {
  if (host_options.index >= count) {
    throw InputError(
        fmt::format("--host-index counts from 0, so it must be less than {}, the number of --hosts", count));
  }
  if (count == 1) return;
  if (!host_options.index)
    throw InputError("--hosts needs --host-index: this machine's position in the list, from 0");
  if (host_options.secret_file.empty()) {
    throw InputError(
        "--hosts needs --secret-file: a private file with the same random text on every machine");
  }
}

HostOptions recall_host_options(const Path& folder, HostOptions given) try {
  if (!given.hosts.empty() && given.index && !given.secret_file.empty()) return given;
  const std::vector<Path> files = machine_files(folder);
  const auto earlier = files.empty() ? std::nullopt : read_host_options(files.front());
  if (!earlier && !files.empty() &&
      given.hosts.empty()) {  // going on alone would recompute the others' state
    throw InputError(fmt::format("{} cannot be read; give --hosts, --host-index and --secret-file",
                                 files.front().string()));
  }
  if (!earlier) return given;
  const bool same_hosts = given.hosts.empty() || given.hosts == earlier->hosts;
  if (!given.index && same_hosts) {
    if (!is_shared(folder, *earlier)) {
      given.index = earlier->index;
    } else if (given.hosts.empty()) {
      return {};
    }
  }
  if (given.hosts.empty()) given.hosts = earlier->hosts;
  if (given.secret_file.empty()) given.secret_file = earlier->secret_file;
  return given;
} catch (const ReadFailure& failure) {
  const bool is_alone = !given.hosts.empty() && given.hosts.find(',') == std::string::npos;
  if (is_alone) return given;
  throw DiskError(
      fmt::format("{}; if that lasts, give --hosts, --host-index and --secret-file", failure.what()));
}

void refuse_forgotten_list(const Path& folder) {
  if (!machine_files(folder).empty() || !readable_manifest(folder).value_or(Manifest()).has_host_list) return;
  throw InputError(
      fmt::format("{} holds a run on a list of machines, but has lost its machine-N.json; give --hosts, "
                  "--host-index and --secret-file, or --hosts localhost to go on with this machine alone",
                  folder.string()));
}

std::string recall_hosts(const Path& folder) try {
  const std::vector<Path> files = machine_files(folder);
  return files.empty() ? "" : read_host_options(files.front()).value_or(HostOptions()).hosts;
} catch (const ReadFailure&) {
  return {};
}

Options recall_own_options(const Path& folder, const HostOptions& host_options) try {
  if (host_options.hosts.empty()) return {};
  const Json json =
      parse_checked(read_file(machine_file(folder, host_options.index.value())).value_or(""), format_version);
  return json.at("hosts") == host_options.hosts ? json.value("options", Options()) : Options();
} catch (const FormatError&) {
  return {};
} catch (const ReadFailure& failure) {
  if (machine_files(folder).size() <= 1) return {};  // run.json then has the same.
  throw DiskError(fmt::format("{}; if that lasts, remove the file, and give this machine's own options again",
                              failure.what()));
}

void forget_other_machines(const Path& folder, const HostOptions& host_options, EarlierFiles& earlier,
                           Disk& disk) {
  for (const Path& file : machine_files(folder)) {
    if (host_options.index && file == machine_file(folder, *host_options.index)) continue;
    earlier.keep(file);
    disk.remove(file);
  }
}

void remember_host_options(const Path& folder, const MachineCommand& command, const Standing& found,
                           EarlierFiles& earlier, Disk& disk) {
  const HostOptions& host_options = command.host_options;
  if (has_another_list(folder, host_options)) forget_other_machines(folder, host_options, earlier, disk);
  if (host_options.hosts.empty()) return;
  Json json = {{"format", format_version},
               {"hosts", host_options.hosts},
               {"host_index", host_options.index.value()},
               {"secret_file", json_of_path(absolute(host_options.secret_file))},
               {"options", own_part(command.options)},
               {"secret", command.secret},
               {"folder", identity_of(folder)}};
  if (found.disks > 1 || found.missed != 0)
    for_each_key(found, [&](const char* key, const auto& field) { json["earlier"][key] = field; });
  for (const Meeting& meeting : found.meetings) add_meeting(json, meeting);
  const std::string text = checked_text(json);
  const Path file = machine_file(folder, *host_options.index);
  if (is_known_to_hold(file, text)) return;
  earlier.keep(file);
  replace_file(file, text, disk);
}

void remember_generations(Disk& disk, const Path& folder, const HostOptions& host_options, Machine listed,
                          const History& history, const Meeting* joined) try {
  const Path file = machine_file(folder, host_options.index.value());
  const std::string before = read_file(file).value_or("");
  Json json = parse_checked(before, format_version);
  for (const char* key : {"evicted", "tried"}) json.erase(key);
  const auto evicted_in = [&](const Generation& each) {
    return without(all_machines(listed), each.machines);
  };
  if (!evicted_in(history.ran).empty()) json["evicted"] = evicted_in(history.ran);
  for (const Generation& each : history.entered) json["tried"].push_back(evicted_in(each));
  if (joined != nullptr) {
    json["joined"] = joined->epoch;
    add_meeting(json, *joined);
  }
  if (const std::string text = checked_text(json); text != before) replace_file(file, text, disk);
} catch (const FormatError&) {  // A folder that has lost the file is judged more strictly.
}

Standing recall_standing(const Path& folder, Epoch epoch) {
  const std::vector<Path> files = machine_files(folder);
  std::vector<Standing> all;
  for (const Path& file : files) {
    Standing each = standing_in(file, epoch);
    // A folder that all share knows all, and a thousand machines must not each read a thousand files.
    if (each.listed == files.size() && each.joined == 0 && each.missed == 0 && each.tried.empty() &&
        each.meetings.empty())
      return {.listed = each.listed, .places = all_machines(each.listed), .epoch = epoch};
    if (each.listed != 0 || each.missed != 0 || !each.meetings.empty()) all.push_back(std::move(each));
  }
  if (all.empty()) return {.epoch = epoch};
  Standing standing = std::ranges::max(
      all, {}, [](const Standing& each) { return std::tuple(each.joined, each.evicted.size()); });
  std::set<Machine> places;
  for (const Standing& each : all) {
    standing.missed = std::max(standing.missed, each.missed);
    standing.is_copy &= each.is_copy;  // Machines may see one folder differently.
    merge_meetings(standing.meetings, each.meetings);
    if (each.listed != standing.listed) continue;
    places.insert(each.places.begin(), each.places.end());
    if (each.joined == standing.joined) standing.tried.insert(each.tried.begin(), each.tried.end());
  }
  standing.places.assign(places.begin(), places.lower_bound(standing.listed));
  return standing;
}

}  // namespace spikemux::launch
