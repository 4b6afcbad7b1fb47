#include "launch/status/status_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "base/reading.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/system/file_locks.hpp"
#include "launch/system/files.hpp"
#include "launch/system/many_files.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t format_version = 2;
constexpr LockRange sign_of_life{0, 1};
constexpr Duration patience_with_disk = 2s;

Path status_folder(const Path& folder) { return folder / "status"; }

Path path_of(const Path& folder, Role role, std::uint32_t index) {
  return status_folder(folder) / fmt::format("{}-{}", role == Role::rank ? "rank" : "launcher", index);
}

std::vector<Path> status_files(const Path& folder) {
  std::vector<Path> files;
  for (const std::string& name : make_system_disk()->list(status_folder(folder))) {
    if (is_numbered(name, "rank-") || is_numbered(name, "launcher-"))
      files.push_back(status_folder(folder) / name);
  }
  return files;
}

/// It is written in place, so it must have no other name, and no bad sector.
Descriptor open_own_file(const Path& path) {
  Descriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  std::byte first{};
  if (pread(file.get(), &first, 1, 0) >= 0 && Inode(file, path).names == 1) return file;
  make_system_disk()->remove(path);
  return open_or_create(path);
}

/// Calls `visit` with each stored field of a fixed size.
template <class Status, class Visit>
void for_each_field(Status& status, Visit visit) {
  const auto each = [&](auto&... field) { (visit(field), ...); };
  each(status.role, status.index, status.launcher, status.state, status.epoch, status.done_step,
       status.last_saved_step, status.pid, status.boot, status.written);
}

Bytes encode(const ProcessStatus& status) {
  Bytes body;
  body.reserve(128);
  ByteWriter fields(body);
  fields.put(format_version);
  for_each_field(status, [&](const auto& field) { fields.put(field); });
  fields.array(status.waiting_for);
  fields.put(status.folder);
  fields.put(status.generation);
  fields.varint(status.was_refused ? 1 : 0);
  fields.put(status.pid_namespace);
  fields.array(status.evicted);
  fields.array(status.witness_away);
  Bytes whole;
  ByteWriter(whole).put(checksum(body));
  ByteWriter(whole).array(body);
  return whole;
}

std::optional<ProcessStatus> decode(ByteView bytes) try {
  ByteReader whole(bytes);
  const auto expected = whole.get<Digest>();
  ByteReader fields(whole.view());
  if (checksum(fields.rest()) != expected) return {};
  const auto format = fields.get<std::uint32_t>();
  if (format > format_version) return {};
  ProcessStatus status;
  for_each_field(status, [&]<class Field>(Field& field) { field = fields.get<Field>(); });
  if (format == 1) status.written = fields.get<Duration>();  // which had one more field before the time
  status.waiting_for = fields.array<Rank>();
  if (fields.rest().empty()) return status;
  status.folder = fields.get<std::uint64_t>();
  status.generation = fields.get<std::uint64_t>();
  status.was_refused = fields.varint() != 0;
  if (!fields.rest().empty()) status.pid_namespace = fields.get<std::uint64_t>();
  if (!fields.rest().empty()) status.evicted = fields.array<Machine>();
  if (!fields.rest().empty()) status.witness_away = fields.text();
  return status;
} catch (const FormatError&) {
  return {};
}

std::optional<ProcessStatus> read_status_file(const Path& folder, const Path& path) {
  std::optional<FileReader> reader = FileReader::open(path);
  if (!reader || !reader->descriptor()) return {};
  const Descriptor& file = reader->descriptor();
  // The lock first: what a process wrote before it ended is then sure to be read.
  const bool alive = locked_by_another(file, sign_of_life);
  for (int attempt = 0; attempt < (alive ? 20 : 3); ++attempt) {  // a read can meet a write halfway
    reader->seek(0);
    if (auto status = decode(text_bytes(reader->text(1 << 20)))) {
      // A copy by hard links shares the file with the folder that its process works in.
      if (status->folder != 0 && Inode(file, path).names > 1 && status->folder != Inode(folder).number)
        return {};
      status->alive = alive;
      return status;
    }
    if (alive) std::this_thread::sleep_for(1ms);
  }
  return {};
}

}  // namespace

const char* name_of(State state) {
  constexpr std::array names{"building", "running", "waiting", "stopped", "failed", "finished"};
  return names.at(static_cast<std::size_t>(state));
}

StatusFile::StatusFile(const Path& folder, ProcessStatus status, std::optional<Rank> first_number)
    : StatusFile(Unopened(), folder, std::move(status), first_number) {
  open(status_);
}

StatusFile::StatusFile(Unopened, const Path& folder, ProcessStatus status, std::optional<Rank> first_number)
    : folder_(folder),
      path_(path_of(folder, status.role, first_number.value_or(status.index))),
      status_(std::move(status)) {
  status_.pid = getpid();
  status_.boot = this_boot();
  status_.pid_namespace = this_pid_namespace();
}

void StatusFile::open(ProcessStatus first) {
  first.folder = opened_->folder = Inode(folder_).number;
  require_no_link(folder_, status_folder(folder_));
  make_system_disk()->make_folder(status_folder(folder_));
  first.written = calendar_time();
  Descriptor file = open_own_file(path_);
  overwrite(file, encode(first));  // before the lock, or the last process's words would pass for this one's
  try_lock(file, sign_of_life, LockMode::shared);
  opened_->writer.emplace(std::move(file));
  opened_->is_ready = true;
}

void StatusFile::refresh() {
  if (!opened_->is_ready) return;
  status_.folder = opened_->folder;
  status_.written = calendar_time();
  opened_->writer->post(encode(status_));
  // A launcher joins its threads before it forks. A rank never forks, and may exit at any moment.
  if (status_.role == Role::rank) opened_->writer->let_go();
  written_ = status_;
}

void StatusFile::refresh_sparingly() {
  const auto news = [](const ProcessStatus& status) {
    const bool advances = status.state == State::running && status.waiting_for.empty();
    return std::tuple(status.state, status.epoch, status.waiting_for, advances ? 0 : status.done_step);
  };
  if (news(status_) != news(written_) || std::chrono::abs(calendar_time() - written_.written) > 900ms)
    refresh();
}

void StatusFile::publish() {
  refresh();
  if (opened_->is_ready) opened_->writer->wait(patience_with_disk);
}

void StatusFile::publish(State state) {
  status_.state = state;
  if (state != State::waiting) status_.waiting_for.clear();
  publish();
}

void StatusFile::remove() {
  close();
  make_system_disk()->remove(path_of(folder_, status_.role, status_.index));
}

void StatusFile::supersede_others() {
  const auto disk = make_system_disk();
  for_many_files(status_files(folder_), [&](const Path& path) {
    if (path != path_) disk->remove(path);
  });
}

std::vector<ProcessStatus> read_process_statuses(const Path& folder) {
  std::vector<ProcessStatus> statuses;
  for (const Path& path : status_files(folder)) {
    if (auto status = read_status_file(folder, path)) statuses.push_back(std::move(*status));
  }
  return statuses;
}

std::optional<ProcessStatus> read_rank_status(const Path& folder, Rank rank) {
  return read_status_file(folder, path_of(folder, Role::rank, rank));
}

Digest this_boot() { return checksum(text_bytes(kernel_text("/proc/sys/kernel/random/boot_id"))); }

std::uint64_t this_pid_namespace() {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

Duration calendar_time() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace spikemux::launch
