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

/// Differs for any copy of them, by their inodes and times of birth.
Digest identity_of_all(std::initializer_list<Path> paths) {
  Digest digest = 0;
  for (const Path& path : paths) {
    struct statx status {};
    statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
    if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
    const std::array<std::uint64_t, 3> words{
        status.stx_ino, static_cast<std::uint64_t>(status.stx_btime.tv_sec), status.stx_btime.tv_nsec};
    digest = checksum(std::as_bytes(std::span(words)), digest);
  }
  return digest;
}

Digest identity_of(const Path& file) { return identity_of_all({file, file.parent_path()}); }

Json json_in(const Path& file) { return Json::parse(read_file(file).value_or(""), nullptr, false); }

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

/// Has the list and the epoch of the machine's last start in the folder, which a snapshot of it shares.
HistoryWitness witness_of_starts(const Path& folder, std::uint64_t run) {
  return HistoryWitness(mix(run) + identity_of_all({folder}));
}

Digest name_of_list(const HostOptions& host_options) { return checksum(text_bytes(host_options.hosts)) | 1; }

bool has_run_with_another_list(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                               Epoch since) {
  const std::vector<Digest> start = witness_of_starts(folder, run).recall();
  return start.size() == 2 && start[0] != name_of_list(host_options) && start[1] > since;
}

bool is_writable_by_all(const Path& file) {
  struct stat status {};
  return stat(file.c_str(), &status) == 0 && (status.st_mode & S_IWOTH) != 0;
}

/// This user's notes know nothing of what another has done in the folder since.
bool has_run_for_a_colleague(const Path& folder, std::uint64_t run) {
  return witness_of_starts(folder, run).is_superseded(folder);
}

/// What any history file of the run tells, whichever list and index it is of.
struct Outline {
  bool is_of_list = false;
  Epoch epoch = 0;
  Duration epoch_began{};  ///< By the calendar; 0 if the file does not say.
  std::uint64_t commands_ended = 0;
};

std::optional<Outline> outline_of(const Path& file, const HostOptions& host_options, std::uint64_t run) try {
  const Json json = parse_checked(read_file(file).value_or(""), format_version);
  if (json.at("run") != hex(run)) return {};
  return Outline{json.at("list") == digest_of_list(host_options), json.value("epoch", Epoch{0}),
                 Duration(json.value("epoch_began", Duration::rep{0})),
                 json.value("commands_ended", std::uint64_t{0})};
} catch (const FormatError&) {  // as good as missing
  return {};
} catch (const Json::exception&) {
  return {};
}

/// All machines of a shared folder must not read all files.
template <typename Item>
std::vector<Item> sample_of(const std::vector<Item>& items) {
  constexpr std::size_t most = 16;
  if (items.size() <= most) return items;
  std::vector<Item> sample(most);
  for (std::size_t i = 0; i < most; ++i) sample[i] = items[i * (items.size() - 1) / (most - 1)];
  return sample;
}

/// The newest epoch of the machine, and the run's count of commands. Both outlive a change of the list.
Outline newest_outline(const Path& folder, const HostOptions& host_options, std::uint64_t run) {
  if (host_options.hosts.empty()) return {};
  Outline newest = outline_of(history_file(folder, host_options), host_options, run).value_or(Outline());
  std::uint64_t commands_ended = newest.commands_ended;
  std::vector<std::string> names = make_system_disk()->list(folder);
  const bool has_list = std::ranges::any_of(
      names, [](const std::string& name) { return is_numbered(name, "machine-", ".json"); });
  std::erase_if(names, [](const std::string& name) { return !is_numbered(name, "generation-", ".json"); });
  for (const std::string& name : sample_of(names)) {
    const Outline outline = outline_of(folder / name, host_options, run).value_or(Outline());
    commands_ended = std::max(commands_ended, outline.commands_ended);
    if (!outline.is_of_list && outline.epoch > newest.epoch) newest = outline;
  }
  // A machine that has left its list and gone on alone has written no history, but a record.
  const Epoch alone = has_list || newest.epoch == 0 ? 0 : newest_epoch(*make_system_disk(), folder);
  if (struct stat record{}; alone > newest.epoch && stat((folder / "record").c_str(), &record) == 0) {
    const timespec& written = record.st_mtim;
    newest = {.epoch = alone,
              .epoch_began = std::chrono::seconds(written.tv_sec) + Duration(written.tv_nsec)};
  }
  newest.commands_ended = commands_ended;
  return newest;
}

/// Whether a release that kept no note has run in the folder since the boot. Epochs begin as times.
bool is_upgraded_since_boot(const Path& folder, const Path& file) {
  if (json_in(file).contains("epoch")) return false;
  const Duration ran(newest_epoch(*make_system_disk(), folder));
  const Duration now = calendar_time();
  return ran > now - time_since_boot() && ran <= now;
}

/// An old disk has forgotten the votes that the machine has given since, and the steps that it has saved.
void question_vote(History& history, const Path& folder, const HostOptions& host_options, std::uint64_t run) {
  const Path file = history_file(folder, host_options);
  const bool is_old = has_run_with_another_list(folder, host_options, run, history.epoch);
  history.votes &= is_original(file) && !is_old;
  history.is_in_doubt |= is_old || has_run_for_a_colleague(folder, run) || is_writable_by_all(file);
  const HistoryWitness witness = witness_of(host_options, run);
  const std::vector<Digest> newest = witness.recall();
  const Digest identity = identity_of(file);
  if (std::ranges::find(newest, identity) != newest.end()) {
    history.is_in_doubt |= last_saved_step(*make_system_disk(), folder) < witness.recall_save();
    return witness.remember({&identity, 1});
  }
  if (newest.empty() && is_upgraded_since_boot(folder, file)) return;  // a later vote would have left one
  history.is_in_doubt = true;
  history.votes &= newest.empty();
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
  const Outline newest = newest_outline(folder, host_options, run);
  // A file that the machine has left behind under another list knows nothing of its votes there.
  if (auto history = read_history(folder, host_options, run); history && history->epoch >= newest.epoch) {
    question_vote(*history, folder, host_options, run);
    return *history;
  }
  History history = History::blank(machine_count);
  history.commands_ended = newest.commands_ended;
  history.epoch = newest.epoch;
  // Release 0.2.1 had no generations, so its machines have no vote, unless given after the upgrade.
  const Path machine_file = folder / fmt::format("machine-{}.json", host_options.index.value_or(0));
  const Json json = json_in(machine_file);
  const auto has = [&](const char* key, const Json& value) {
    return json.contains(key) && json.at(key) == value;
  };
  history.votes = run != 0 && has("format", 1) && has("hosts", host_options.hosts);
  if (history.votes) question_vote(history, folder, host_options, run);
  return history;
}

std::optional<Duration> age_of_epoch(const Path& folder, const HostOptions& host_options, std::uint64_t run) {
  const Duration began = newest_outline(folder, host_options, run).epoch_began;
  const Duration age = calendar_time() - began;
  return began > Duration() && age > Duration() ? std::optional(age) : std::nullopt;
}

void note_start(const Path& folder, const HostOptions& host_options, std::uint64_t run, Epoch epoch) {
  const HistoryWitness witness = witness_of_starts(folder, run);
  // Without a list since the boot, there is no note of a vote to correct.
  if (host_options.hosts.empty() && witness.recall().empty() && !has_run_for_a_colleague(folder, run)) return;
  witness.remember(std::array<Digest, 2>{name_of_list(host_options), epoch});
}

void note_save(const HostOptions& host_options, std::uint64_t run, Step step) {
  witness_of(host_options, run).remember_save(step);
}

std::shared_ptr<SaveWitness> make_save_witness(const HostOptions& host_options, std::uint64_t run) {
  if (host_options.hosts.empty()) return {};
  return std::make_shared<HistoryWitness>(witness_of(host_options, run));
}

void write_history(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                   const History& history) {
  if (host_options.hosts.empty()) return;
  if (read_history(folder, host_options, run) == history) return;
  Json entered = Json::array();
  for (const Generation& generation : history.entered) entered.push_back(json_of(generation));
  const Path file = history_file(folder, host_options);
  // Until it has joined, the machine's epoch may be that of another list's file.
  const Outline earlier = history.votes ? outline_of(file, host_options, run).value_or(Outline())
                                        : newest_outline(folder, host_options, run);
  const Duration began = history.epoch > earlier.epoch ? calendar_time() : earlier.epoch_began;
  retire_links_to(file);
  const HistoryWitness witness = witness_of(host_options, run);
  std::vector<Digest> newest = witness.recall();
  replace_file(file, [&](const Path& draft) {
    std::error_code unsupported;  // by a file system without modes
    permissions(draft, std::filesystem::perms::group_write | std::filesystem::perms::others_write,
                std::filesystem::perm_options::remove, unsupported);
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
