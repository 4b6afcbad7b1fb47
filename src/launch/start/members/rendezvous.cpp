#include "launch/start/members/rendezvous.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/reading.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/status/console.hpp"
#include "launch/status/facts.hpp"
#include "launch/status/limited_wait.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

Path rendezvous_folder(const Path& folder) { return folder / "rendezvous"; }

Path note_of(const Path& folder, Rank rank) {
  return rendezvous_folder(folder) / "notes" / std::to_string(rank);
}

Path table_of(const Path& folder) { return rendezvous_folder(folder) / "table"; }

void write_bytes(const Path& file, ByteView bytes) {
  replace_file(file, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

void make_private_folder(const Path& folder) {
  if (mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) checked(-1, "make " + folder.string());
}

void leave_note(const Path& folder, const TaskEnvironment& task, const std::string& address, Digest binding,
                std::span<const ListeningSocket> listeners) {
  const Path file = note_of(folder, task.rank);
  for (const Path& made : {rendezvous_folder(folder), file.parent_path()}) make_private_folder(made);
  Bytes note;
  ByteWriter writer(note);
  writer.array(task.host_name);
  writer.array(address);
  writer.put(binding);
  for (const ListeningSocket& listener : listeners) writer.put(listener.port);
  write_bytes(file, note);
}

/// In ascending order.
std::vector<Rank> ranks_without_note(const Path& folder, Rank ranks) {
  const std::vector<std::string> listed = make_system_disk()->list(note_of(folder, 0).parent_path());
  const std::set<std::string> names(listed.begin(), listed.end());
  std::vector<Rank> missing;
  for (Rank rank = 0; rank < ranks; ++rank) {
    if (!names.contains(std::to_string(rank))) missing.push_back(rank);
  }
  return missing;
}

/// Rank 0 looks for all, and the others only for rank 0.
std::vector<Rank> missing_ranks(const Path& folder, const TaskEnvironment& task) {
  forget_missing_names(note_of(folder, 0).parent_path());
  if (task.rank == 0) return ranks_without_note(folder, task.size);
  return is_there(note_of(folder, 0)) ? std::vector<Rank>() : std::vector<Rank>{0};
}

void write_table(const Path& folder, Rank ranks) {
  Bytes table;
  ByteWriter writer(table);
  writer.array(random_secret());
  for (Rank rank = 0; rank < ranks; ++rank) {
    const std::optional<std::string> note = read_file(note_of(folder, rank));
    if (!note) throw Fault("cannot read " + note_of(folder, rank).string());
    writer.raw(text_bytes(*note));
  }
  write_bytes(table_of(folder), table);
}

/// Polls, since a network file system tells of no changes.
std::string await_table(const Path& folder, const TaskEnvironment& task, const Settings& timeouts,
                        Deputy& deputy) {
  LimitedWait wait(timeouts.timeout, task.rank < 2);
  LimitedWait for_loading(timeouts.progress_timeout, task.rank < 2);
  std::filesystem::file_time_type last_arrival;
  std::filesystem::file_time_type last_sign;
  std::optional<TimePoint> sign_seen;
  TimePoint written = std::chrono::steady_clock::now();
  for (Duration pause = 1ms;; pause = std::min<Duration>(2 * pause, 100ms)) {
    const std::vector<Rank> missing = missing_ranks(folder, task);
    StopWord(folder, task).heed();
    if (task.rank == 0 && missing.empty()) write_table(folder, task.size);
    forget_missing_names(rendezvous_folder(folder));
    if (auto table = read_file(table_of(folder))) {
      deputy.show(State::building, {});
      return std::move(*table);
    }
    // Every note changes the folder's time, which a rank can look at without a listing.
    std::error_code ignored;
    const auto arrival = std::filesystem::last_write_time(note_of(folder, 0).parent_path(), ignored);
    if (arrival != std::exchange(last_arrival, arrival)) wait.start_anew();
    const auto sign = std::filesystem::last_write_time(rendezvous_folder(folder), ignored);
    const TimePoint now = std::chrono::steady_clock::now();
    if (sign != std::exchange(last_sign, sign)) {
      if (pause > 1ms) sign_seen = now;
      wait.start_anew();
    }
    // A disk that holds up everybody's writes then stops this wait too, and no rank is blamed for it.
    if (now - written > 1s) {
      utimensat(AT_FDCWD, note_of(folder, task.rank).c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
      written = now;
    }
    const bool is_loading = sign_seen && now - *sign_seen < 1s;
    state_wait(missing);
    if (is_loading)
      for_loading.go_on((missing.empty() ? "other ranks" : name_ranks(missing)) + " to load the model");
    wait.go_on(missing.empty() ? "rank 0 to find all ranks in " + folder.string()
                               : fmt::format("{} to start and to write into {}, which all ranks must share",
                                             name_ranks(missing), folder.string()));
    const bool is_late = !is_loading && wait.waited() > 500ms;
    deputy.show(is_late ? State::waiting : State::building, is_late ? missing : std::vector<Rank>());
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace

void clear_rendezvous(const Path& folder) {
  const auto disk = make_system_disk();
  const Path rendezvous = rendezvous_folder(folder);
  if (access(rendezvous.c_str(), R_OK | W_OK | X_OK) != 0 && errno == EACCES) {
    // It is private to the colleague whose job has left it.
    return disk->rename(rendezvous, fmt::format("{}.{:x}.tmp", rendezvous.string(), random_id()));
  }
  for (const Path& each : {note_of(folder, 0).parent_path(), rendezvous}) {
    for (const std::string& name : disk->list(each)) {
      const std::string_view wanted = final_name(name);
      if (each == rendezvous ? wanted == "table" : is_numbered(wanted, "")) disk->remove(each / name);
    }
    if (disk->is_folder(each)) disk->remove(each);
  }
  // The user's files keep it in place, but it is to hold a secret.
  if (disk->is_folder(rendezvous))
    checked(chmod(rendezvous.c_str(), S_IRWXU), "protect " + rendezvous.string());
}

// The folder's time is the sign, so nothing is left behind, and the others look at one thing for all ranks.
void tell_of_loading(const Path& folder) {
  if (access(note_of(folder, 0).parent_path().c_str(), F_OK) == 0)
    utimensat(AT_FDCWD, rendezvous_folder(folder).c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
}

// The word is the job's name, and then one byte for each rank, which it sets as it leaves. So the next
// command of a script that the same tasks run is not stopped too. A job without a name puts the time in its
// place, and the word is for the ranks that had started by then.
StopWord::StopWord(Path folder, const TaskEnvironment& task)
    : folder_(std::move(folder)),
      file_(rendezvous_folder(folder_) / "stop"),
      job_(task.job == 0 ? task.control_port : fmt::format("{:016x}", task.job)),
      began_(task.began),
      rank_(task.rank),
      ranks_(task.size) {}

std::string StopWord::heading(Duration now) const {
  return job_.empty() ? fmt::format("at {:020}", now.count()) : job_;
}

std::string StopWord::read() const {
  return unless_denied([&] { return read_file(file_); }).value_or("");
}

bool StopWord::may_be_missed() const try {
  return job_.empty() && ranks_ > 1 && !read().ends_with(std::string(ranks_, '+'));
} catch (const Error&) {
  return true;
}

bool StopWord::is_meant() const {
  const std::string word = read();
  const std::string own = heading(began_);
  if (word.size() != own.size() + ranks_ || word[own.size() + rank_] != '-') return false;
  return job_.empty() ? word.starts_with("at ") && word > own : word.starts_with(own);
}

void StopWord::heed() const {
  if (is_meant()) throw Interrupted("to another rank, before the run started");
}

void StopWord::leave(bool stops_others) const try {
  if (!is_meant()) {
    if (!stops_others || ranks_ == 1) return;
    refuse_foreign_names(folder_);
    make_system_disk()->make_folder(folder_);
    open_or_create(folder_ / "lock");  // which shows the rendezvous to be a run's
    make_private_folder(file_.parent_path());
    replace_file(file_, heading(calendar_time()) + std::string(ranks_, '-'));
  }
  const Descriptor file(open(file_.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  checked(static_cast<int>(pwrite(file.get(), "+", 1, std::ssize(heading(began_)) + rank_)),
          "write " + file_.string());
} catch (const std::exception& error) {
  say(fmt::format("cannot tell the other ranks of the stop: {}", error.what()));
}

Rendezvous::Rendezvous(const Path& folder, const TaskEnvironment& task, const std::string& address,
                       Digest binding, const Settings& timeouts, Deputy& deputy)
    : rank_(task.rank) {
  for (ListeningSocket& listener : listeners_)
    listener = listen_on_free_port(task.one_machine ? ListenOn::loopback : ListenOn::network);
  leave_note(folder, task, address, binding, listeners_);
  const std::string table = await_table(folder, task, timeouts, deputy);
  ByteReader reader(text_bytes(table));
  secret_ = reader.array<std::byte>();
  for (Rank rank = 0; rank < task.size; ++rank) {
    const std::string host_name = reader.text();
    const std::string its_address = reader.text();
    bindings_.push_back(reader.get<Digest>());
    const auto known = std::find(host_names_.begin(), host_names_.end(), host_name);
    machine_of_rank_.push_back(static_cast<Machine>(known - host_names_.begin()));
    if (known == host_names_.end()) host_names_.push_back(host_name);
    for (auto& endpoints : endpoints_) endpoints.push_back({its_address, reader.get<std::uint16_t>()});
  }
}

std::unique_ptr<Transport> Rendezvous::connect(Stage stage, Digest run, bool spin) {
  return make_tcp_transport({.rank = rank_,
                             .machines = Machines(host_names_, machine_of_rank_),
                             .endpoints = endpoints_[stage],
                             .secret = secret_,
                             .run = run,
                             .listener = listeners_[stage].socket.release(),
                             .shared_memory = stage == running,
                             .spin = spin,
                             .on_refusal = say});
}

}  // namespace spikemux::launch
