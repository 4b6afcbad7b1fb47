#include "launch/folder/checks/machine_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/descriptor.hpp"
#include "base/reading.hpp"
#include "launch/system/sleep_watch.hpp"

namespace spikemux::launch {
namespace {

constexpr const char* shared_memory = "/dev/shm";
constexpr std::string_view prefix = "spikemux-vote-";
constexpr std::string_view sign_of_bar = "barred-";
/// Each takes a page of memory, and nothing tells that a run will never be resumed. Bars are counted apart,
/// since they are rare and never written again.
constexpr std::size_t most_notes = 4096;
constexpr mode_t foreign_writes = S_IWGRP | S_IWOTH;

struct Content {
  Epoch begun = 0;
  Epoch in_folder = 0;
  Duration since_boot{};
  Digest folder = 0;  ///< Its identity.
};

struct NotedMeeting {
  std::uint64_t id = 0;
  Epoch epoch = 0;
  std::uint64_t disk = 0;
  Digest folder = 0;  ///< Its identity.
  std::uint64_t run = 0;
};

/// The ids of the last meetings that the machine has joined in one folder, or under one path, newest first.
/// The rest are 0.
using Past = std::array<std::uint64_t, 64>;

struct NotedSave {
  std::uint64_t step = 0;
  Past past = {};
};

/// The start of all users' names for a note.
std::string name_for(Digest subject) { return fmt::format("{}{:016x}-", prefix, subject); }

/// A meeting's note counts only with its token. That is named by the run, so a later meeting finds and
/// removes it under any path and index.
std::string tokens_of(std::uint64_t run) { return name_for(run) + "met-"; }

std::string tokens_of(std::uint64_t run, std::uint64_t meeting) {
  return fmt::format("{}{:016x}-", tokens_of(run), meeting);
}

/// Each machine on a host has its own, so that no two make one file.
std::string token_of(const NotedMeeting& meeting, Machine index) {
  return fmt::format("{}by{}-", tokens_of(meeting.run, meeting.id), index);
}

Digest digest_of_path(const Path& folder, Digest seed) {
  return checksum(text_bytes((absolute(folder) / "").lexically_normal().native()), seed);
}

/// A snapshot that is mounted beside its original has the same identity, but another device.
Digest digest_of_place(const Path& folder, Digest identity) {
  struct stat status {};
  stat(folder.c_str(), &status);
  return checksum(bytes_of(status.st_dev), identity);
}

std::string bars_of(std::uint64_t run, Digest trace) {
  return fmt::format("{}{}{:016x}-", name_for(run), sign_of_bar, checksum(bytes_of(trace), run));
}

bool is_bar(const Path& note) { return note.filename().native().find(sign_of_bar) != std::string::npos; }

Path own_file(const std::string& name) { return fmt::format("{}/{}{}", shared_memory, name, geteuid()); }

std::vector<Path> notes_named(std::string_view start) try {
  std::vector<Path> notes;
  for (const std::string& name : make_system_disk()->list(shared_memory)) {
    if (name.starts_with(start)) notes.push_back(Path(shared_memory) / name);
  }
  return notes;
} catch (const DiskError&) {
  return {};
}

void make_room_for(const Path& new_note) {
  std::vector<Path> notes = notes_named(prefix);
  std::erase_if(notes, [&](const Path& note) { return is_bar(note) != is_bar(new_note); });
  if (notes.size() <= most_notes) return;
  std::multimap<std::filesystem::file_time_type, Path> by_time;
  std::error_code ignored;
  for (const Path& note : notes) by_time.emplace(last_write_time(note, ignored), note);
  // With room to spare, or each further note would cost a look at all.
  for (; by_time.size() > most_notes / 2; by_time.erase(by_time.begin()))
    unlink(by_time.begin()->second.c_str());
}

Descriptor open_private(const Path& file, int flags) {
  Descriptor opened(open(file.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status {};
  const bool is_private = fstat(opened.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                          status.st_nlink == 1 && status.st_uid == geteuid() &&
                          (status.st_mode & foreign_writes) == 0;
  return is_private ? std::move(opened) : Descriptor();
}

template <class Noted>
std::optional<Noted> read_file(const Path& path) {
  Noted noted;
  const Descriptor file = open_private(path, O_RDONLY);
  return pread(file.get(), &noted, sizeof noted, 0) == sizeof noted ? std::optional(noted) : std::nullopt;
}

template <class Noted = Content>
std::optional<Noted> read_note(const std::string& name) {
  return read_file<Noted>(own_file(name));
}

Past past_in(Digest place) { return read_note<Past>(name_for(place)).value_or(Past()); }

void write_note(const std::string& name, std::size_t offset, ByteView bytes) {
  const Path path = own_file(name);
  Descriptor file = open_private(path, O_WRONLY);
  if (!file) {
    unlink(path.c_str());
    make_room_for(path);
    file = open_private(path, O_WRONLY | O_CREAT);
  }
  if (pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes))
    unlink(path.c_str());
}

/// Whether another user who can write in `folder` has a note of that name, or one that starts with
/// `rivals`, which is at least as new.
bool is_superseded(const std::string& name, const Path& folder,
                   const std::optional<std::string>& rivals = {}) {
  struct stat of_folder {};
  stat(folder.c_str(), &of_folder);
  const auto can_write = [&](uid_t user) {
    return user == 0 || user == of_folder.st_uid || (of_folder.st_mode & foreign_writes) != 0;
  };
  std::error_code error;
  const auto own_time = last_write_time(own_file(name), error);  // the earliest of all if there is no note
  return std::ranges::any_of(notes_named(rivals.value_or(name)), [&](const Path& note) {
    struct stat status {};
    return lstat(note.c_str(), &status) == 0 && status.st_uid != geteuid() && can_write(status.st_uid) &&
           last_write_time(note, error) >= own_time;
  });
}

void remove_tokens(std::uint64_t run, std::optional<std::uint64_t> kept_meeting = {}) {
  for (const Path& token : notes_named(tokens_of(run))) {
    if (!kept_meeting || !token.filename().native().starts_with(tokens_of(run, *kept_meeting)))
      unlink(token.c_str());
  }
}

}  // namespace

Digest identity_of(const Path& folder, std::uint64_t run) {
  return checksum(bytes_of(birth_of(folder)), run);
}

MachineNote::MachineNote(Path folder, const HostOptions& host_options, std::uint64_t run)
    : folder_(std::move(folder)),
      run_(run),
      index_(host_options.index.value_or(0)),
      has_list_(!host_options.hosts.empty()),
      identity_(identity_of(folder_, run)),
      place_(digest_of_place(folder_, identity_)),
      path_(digest_of_path(folder_, mix(run))),
      name_of_votes_(name_for(mix(identity_) + index_)),
      name_of_meeting_(name_for(digest_of_path(folder_, index_))) {
  const std::string& list = host_options.hosts;
  // A machine by itself only corrects what it has noted as one of several.
  if (!list.empty() || !notes_named(name_for(identity_)).empty()) names_.push_back(name_for(identity_));
  if (list.empty()) return;
  names_.push_back(fmt::format("{}{}-{:016x}-", name_for(run), index_, checksum(text_bytes(list))));
}

MachineNote::Memory MachineNote::recall(Epoch in_folder) const {
  Memory memory{.begun = in_folder,
                .is_folder_current = !names_.empty() && !is_superseded(name_for(identity_), folder_)};
  for (const std::string& name : names_) {
    const std::optional<Content> noted = read_note(name);
    memory.is_folder_current &= noted && in_folder >= noted->in_folder;
    if (!noted) continue;
    // The folder of that time may have gone on with another list before it was lost.
    for (const Content& each : {*noted, read_note(name_for(noted->folder)).value_or(*noted)}) {
      if (each.begun < memory.begun) continue;
      memory.begun = each.begun;
      memory.age = time_since_boot() - each.since_boot;
    }
  }
  return memory;
}

void MachineNote::write(Epoch begun, Epoch in_folder) const {
  const Content content{begun, in_folder, time_since_boot(), identity_};
  for (const std::string& name : names_) write_note(name, 0, bytes_of(content));
  // Ranks that go on under mpirun or srun hold no meeting.
  if (!has_list_) remove_tokens(run_);
}

void MachineNote::write_meeting(const Meeting& meeting) const {
  const NotedMeeting noted{meeting.id, meeting.epoch, meeting.disk, identity_, run_};
  remove_tokens(run_, meeting.id);
  write_note(name_of_meeting_, 0, bytes_of(noted));
  if (!has_list_) return;
  write_note(token_of(noted, index_), 0, bytes_of(noted.id));
  for (const Digest place : {place_, path_}) {
    Past past = past_in(place);
    if (past.front() == meeting.id) continue;  // Another machine on this host shares the folder.
    std::shift_right(past.begin(), past.end(), 1);
    past.front() = meeting.id;
    write_note(name_for(place), 0, bytes_of(past));
  }
}

void MachineNote::write_save(Step step) const {
  write_note(name_of_meeting_ + "saved-", 0, bytes_of(NotedSave{step, past_in(place_)}));
}

Recollection MachineNote::recollect() const {
  Recollection found = recall_meeting();
  const NotedSave save = read_note<NotedSave>(name_of_meeting_ + "saved-").value_or(NotedSave());
  found.saved = static_cast<Step>(save.step);
  found.before_save.assign(save.past.begin(), std::ranges::find(save.past, 0));
  return found;
}

Recollection MachineNote::recall_meeting() const {
  const auto meeting = read_note<NotedMeeting>(name_of_meeting_);
  if (!meeting || is_superseded(name_for(meeting->folder), folder_)) return {};
  const std::string token = token_of(*meeting, index_);
  if (!read_note<std::uint64_t>(token) || is_superseded(token, folder_, tokens_of(meeting->run))) return {};
  const std::optional<Content> since = read_note(name_for(meeting->folder));
  // An orderly end counts as one more epoch begun.
  if (!since || since->in_folder > meeting->epoch || since->begun > meeting->epoch + 1) return {};
  return {meeting->id, static_cast<Machine>(meeting->disk)};
}

void MachineNote::bar(const SecretTraces& secrets) const {
  for (const Digest trace : secrets) {
    // A folder that was moved keeps its place, and one that was copied to a new disk only its path.
    for (const Digest place : {place_, path_}) {
      const std::string name = fmt::format("{}{:016x}-{:016x}-", bars_of(run_, trace), place_, place);
      // The first one has the meetings that replaced machines know.
      if (!read_note<Past>(name)) write_note(name, 0, bytes_of(past_in(place)));
    }
  }
}

bool MachineNote::has_barred(const SecretTraces& secret, std::uint64_t meeting) const {
  const auto follows_meeting = [&](const Path& bar) {
    return std::ranges::count(read_file<Past>(bar).value_or(Past()), meeting) > 0;
  };
  return meeting != 0 && std::ranges::any_of(secret, [&](Digest trace) {
           return std::ranges::any_of(notes_named(bars_of(run_, trace)), follows_meeting);
         });
}

Bytes MachineNote::read_votes() const {
  const Descriptor file = open_private(own_file(name_of_votes_), O_RDWR);  // or it could not be kept current
  Bytes bytes(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0));
  const bool is_whole = pread(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes);
  return is_whole ? bytes : Bytes();
}

void MachineNote::remove_votes() const { unlink(own_file(name_of_votes_).c_str()); }

void MachineNote::write_votes(std::size_t offset, ByteView bytes) const {
  write_note(name_of_votes_, offset, bytes);
}

}  // namespace spikemux::launch
