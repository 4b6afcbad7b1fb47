#include "launch/folder/files/host_options.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/reading.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/system/files.hpp"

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
  if (!given.hosts.empty() && given.hosts.find(',') == std::string::npos) return given;
  // Its owner would choose whom the command calls, and which of the user's files it reads as the secret.
  if (const auto status = examine(files.front()); status && status->st_uid != geteuid()) {
    throw InputError(fmt::format(
        "{} is another user's; give --hosts, --host-index and --secret-file, or --hosts localhost for "
        "this machine alone",
        files.front().string()));
  }
  if (given.hosts.empty()) given.hosts = earlier->hosts;
  given.is_secret_recalled = given.secret_file.empty();
  if (given.is_secret_recalled) given.secret_file = earlier->secret_file;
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

bool has_machine_file(const Path& folder, Machine index) { return is_there(machine_file(folder, index)); }

Epoch recall_begun(const Path& folder, const HostOptions& host_options) try {
  std::optional<std::string> text = read_file(machine_file(folder, host_options.index.value_or(0)));
  if (!text) {
    if (const std::vector<Path> files = machine_files(folder); !files.empty())
      text = read_file(files.front());
  }
  return text ? parse_checked(*text, format_version).value("begun", Epoch()) : 0;
} catch (const FormatError&) {
  return 0;
} catch (const ReadFailure&) {
  return 0;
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

void remember_host_options(const Path& folder, const MachineCommand& command, EarlierFiles& earlier,
                           Disk& disk) {
  const HostOptions& host_options = command.host_options;
  if (has_another_list(folder, host_options)) forget_other_machines(folder, host_options, earlier, disk);
  if (host_options.hosts.empty()) return;
  const Json json = {{"format", format_version},
                     {"hosts", host_options.hosts},
                     {"host_index", host_options.index.value()},
                     {"secret_file", json_of_path(absolute(host_options.secret_file))},
                     {"options", own_part(command.options)},
                     {"begun", command.begun}};
  const std::string text = checked_text(json);
  const Path file = machine_file(folder, *host_options.index);
  if (is_known_to_hold(file, text)) return;
  earlier.keep(file);
  replace_file(file, text, disk);
}

}  // namespace spikemux::launch
