#include "launch/folder/history_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "launch/folder/checked_json.hpp"
#include "launch/folder/history_witness.hpp"
#include "launch/folder/inode.hpp"
#include "launch/folder/manifest.hpp"
#include "launch/folder/own_names.hpp"
#include "launch/status/status_file.hpp"
#include "launch/system/files.hpp"
#include "launch/system/sleep_watch.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

constexpr int format_version = 2;

std::string history_name(Machine machine) { return fmt::format("generation-{}.json", machine); }

Path history_file(const Path& folder, const HostOptions& host_options) {
  return folder / history_name(host_options.index.value_or(0));
}

Json json_of(const Generation& generation) {
  return {{"number", generation.number},
          {"hosts", generation.machines},
          {"voters", generation.voters},
          {"doubted", generation.doubted}};
}

Generation generation_from(const Json& json) {
  return {json.at("number"), json.at("hosts"), json.at("voters"), json.value("doubted", MachineSet())};
}

std::string digest_of_list(const HostOptions& host_options) {
  return hex(checksum(text_bytes(host_options.hosts)));
}

/// Differs for any copy of the file or of its folder, by their inodes and times of birth.
Digest identity_of(const Path& file) {
  Digest digest = 0;
  for (const Path& path : {file, file.parent_path()}) {
    struct statx status {};
    statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
    if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
    const std::array<std::uint64_t, 3> words{
        status.stx_ino, static_cast<std::uint64_t>(status.stx_btime.tv_sec), status.stx_btime.tv_nsec};
    digest = checksum(std::as_bytes(std::span(words)), digest);
  }
  return digest;
}

Json json_in(const Path& file) { return Json::parse(read_file(file).value_or(""), nullptr, false); }

/// By the calendar; 0 if the file does not say.
Duration epoch_began(const Path& file) {
  const Json json = json_in(file);
  const bool says = json.contains("epoch_began") && json.at("epoch_began").is_number_integer();
  return Duration(says ? json.at("epoch_began").get<Duration::rep>() : 0);
}

bool is_retired(const Path& file) {
  struct stat status {};
  return stat(file.c_str(), &status) == 0 && status.st_mtime == 0;
}

/// Earlier releases did not note the identity.
bool is_original(const Path& file) {
  if (is_retired(file)) return false;
  const Json json = json_in(file);
  return !json.contains("file") || json.at("file") == hex(identity_of(file));
}

/// A hard link in a backup keeps a replaced file's identity alive. The time 0 marks such a file.
void retire_links_to(const Path& file) {
  if (Inode(file).names < 2 || !is_original(file)) return;
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {0, 0}}};
  const Descriptor opened(open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (futimens(opened.get(), times.data()) == 0) fsync(opened.get());
}

HistoryWitness witness_of(const HostOptions& host_options, std::uint64_t run) {
  return HistoryWitness(checksum(text_bytes(host_options.hosts), mix(run) + host_options.index.value_or(0)));
}

enum class Sharers { none, some, all };

/// Which of the other `machines` keep their histories in the same folder.
Sharers sharers_of(const Path& folder, Machine own, MachineSet machines) {
  std::erase(machines, own);
  const std::size_t others = machines.size();
  std::vector<std::string> names = make_system_disk()->list(folder);
  std::ranges::sort(names);
  std::erase_if(machines,
                [&](Machine machine) { return !std::ranges::binary_search(names, history_name(machine)); });
  // A leaver's folder may have been merged into this one.
  if (machines.empty() || !is_original(folder / history_name(machines.front()))) return Sharers::none;
  return machines.size() == others ? Sharers::all : Sharers::some;
}

/// An old disk has forgotten the votes that the machine has given since.
void question_vote(History& history, const Path& folder, const HostOptions& host_options, std::uint64_t run) {
  const Path file = history_file(folder, host_options);
  history.votes &= is_original(file);
  const HistoryWitness witness = witness_of(host_options, run);
  const std::vector<Digest> newest = witness.recall();
  const Digest identity = identity_of(file);
  if (std::ranges::find(newest, identity) != newest.end()) return witness.remember({&identity, 1});
  const Sharers sharers = sharers_of(folder, host_options.index.value_or(0), history.ran.machines);
  if (sharers == Sharers::all) return;  // no other disk can know more
  history.is_in_doubt = true;
  // A majority allows for one forgetful voter, and this disk would make several.
  if (!newest.empty() || sharers == Sharers::some) history.votes = false;
}

/// The count is the run's, so it outlives a change of the list or the index.
std::uint64_t commands_ended_in(const Path& folder, const HostOptions& host_options, std::uint64_t run) {
  constexpr std::size_t most_files = 8;  // in a shared folder, the other machines read theirs
  std::vector<Path> files{history_file(folder, host_options)};
  for (const std::string& name : make_system_disk()->list(folder)) {
    if (files.size() < most_files && is_numbered(name, "generation-", ".json"))
      files.push_back(folder / name);
  }
  std::uint64_t count = 0;
  for (const Path& file : files) {
    try {
      const Json json = parse_checked(read_file(file).value_or(""), format_version);
      if (json.at("run") == hex(run)) count = std::max(count, json.value("commands_ended", count));
    } catch (const FormatError&) {  // as good as missing
    } catch (const Json::exception&) {
    }
  }
  return count;
}

}  // namespace

std::optional<History> read_history(const Path& folder, const HostOptions& host_options,
                                    std::uint64_t run) try {
  const Json json = parse_checked(read_file(history_file(folder, host_options)).value_or(""), format_version);
  if (json.at("format") != format_version || json.at("run") != hex(run) ||
      json.at("list") != digest_of_list(host_options))
    return {};
  History history{.ran = generation_from(json.at("ran")),
                  .votes = json.at("votes"),
                  .commands_ended = json.value("commands_ended", std::uint64_t{0}),
                  .is_in_doubt = json.value("in_doubt", false),
                  .epoch = json.value("epoch", Epoch{0})};
  for (const Json& generation : json.at("entered")) history.entered.push_back(generation_from(generation));
  return history;
} catch (const FormatError&) {
  return {};
} catch (const Json::exception&) {
  return {};
}

History first_history(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                      Machine machine_count) {
  if (auto history = read_history(folder, host_options, run)) {
    question_vote(*history, folder, host_options, run);
    return *history;
  }
  History history = History::blank(machine_count);
  if (!host_options.hosts.empty()) history.commands_ended = commands_ended_in(folder, host_options, run);
  // Release 0.2.1 had no generations, so its machines have no vote, unless given after the upgrade.
  const Path machine_file = folder / fmt::format("machine-{}.json", host_options.index.value_or(0));
  const Json json = json_in(machine_file);
  const auto has = [&](const char* key, const Json& value) {
    return json.contains(key) && json.at(key) == value;
  };
  history.votes = run != 0 && has("format", 1) && has("hosts", host_options.hosts);
  if (!history.votes) return history;
  question_vote(history, folder, host_options, run);
  // Its epochs are times. If it has run since the boot, a vote after the upgrade would have left a note.
  const auto boot = static_cast<Epoch>((calendar_time() - time_since_boot()).count());
  if (history.votes && newest_epoch(*make_system_disk(), folder) > boot) history.is_in_doubt = false;
  return history;
}

std::optional<Duration> age_of_epoch(const Path& folder, const HostOptions& host_options) {
  const Duration began = epoch_began(history_file(folder, host_options));
  const Duration age = calendar_time() - began;
  return began > Duration() && age > Duration() ? std::optional(age) : std::nullopt;
}

void write_history(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                   const History& history) {
  if (host_options.hosts.empty()) return;
  const std::optional<History> stored = read_history(folder, host_options, run);
  if (stored == history) return;
  Json entered = Json::array();
  for (const Generation& generation : history.entered) entered.push_back(json_of(generation));
  const Path file = history_file(folder, host_options);
  const Duration began =
      history.epoch > stored.value_or(History()).epoch ? calendar_time() : epoch_began(file);
  retire_links_to(file);
  const HistoryWitness witness = witness_of(host_options, run);
  std::vector<Digest> newest = witness.recall();
  replace_file(file, [&](const Path& draft) {
    newest.push_back(identity_of(draft));
    witness.remember(newest);  // a crash may leave either
    return checked_text({{"format", format_version},
                         {"run", hex(run)},
                         {"list", digest_of_list(host_options)},
                         {"ran", json_of(history.ran)},
                         {"entered", entered},
                         {"votes", history.votes},
                         {"commands_ended", history.commands_ended},
                         {"in_doubt", history.is_in_doubt},
                         {"epoch", history.epoch},
                         {"epoch_began", began.count()},
                         {"file", hex(newest.back())}});
  });
  witness.remember(std::span(newest).last(1));
}

}  // namespace spikemux::launch
