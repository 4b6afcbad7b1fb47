#include "launch/start/rendezvous.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "launch/folder/own_names.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "launch/system/signals.hpp"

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

void leave_note(const Path& folder, const TaskEnvironment& task, const std::string& address, Digest binding,
                std::span<const ListeningSocket> listeners) {
  const Path file = note_of(folder, task.rank);
  for (const Path& made : {rendezvous_folder(folder), file.parent_path()}) {
    if (mkdir(made.c_str(), S_IRWXU) != 0 && errno != EEXIST) checked(-1, "make " + made.string());
  }
  Bytes note;
  ByteWriter writer(note);
  writer.array(task.host_name);
  writer.array(address);
  writer.put(binding);
  for (const ListeningSocket& listener : listeners) writer.put(listener.port);
  write_bytes(file, note);
}

/// Polls for the file, since a network file system tells of no changes.
std::string await_file(const Path& file, const std::string& awaited, Duration timeout) {
  SignalQueue signals;
  Reminder next_complaint(2s);
  const auto began = std::chrono::steady_clock::now();
  for (Duration pause = 1ms;; pause = std::min<Duration>(2 * pause, 100ms)) {
    if (auto text = read_file(file)) return std::move(*text);
    const Duration waited = std::chrono::steady_clock::now() - began;
    if (waited > timeout)
      throw Fault(fmt::format("waited {} for {}, which all ranks must share", time_text(waited), awaited));
    if (next_complaint.due(waited)) say("waiting for " + awaited);
    if (signals.wait(pause)) throw Interrupted("before the run started");
    forget_missing_names(file.parent_path());
  }
}

void write_table(const Path& folder, Rank ranks, Duration timeout) {
  Bytes table;
  ByteWriter writer(table);
  writer.array(random_secret());
  for (Rank rank = 0; rank < ranks; ++rank) {
    const std::string awaited = fmt::format("rank {} to start and to write into {}", rank, folder.string());
    writer.raw(text_bytes(await_file(note_of(folder, rank), awaited, timeout)));
  }
  write_bytes(table_of(folder), table);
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

Rendezvous::Rendezvous(const Path& folder, const TaskEnvironment& task, const std::string& address,
                       Digest binding, Duration timeout)
    : rank_(task.rank) {
  for (ListeningSocket& listener : listeners_)
    listener = listen_on_free_port(task.one_machine ? ListenOn::loopback : ListenOn::network);
  leave_note(folder, task, address, binding, listeners_);
  if (task.rank == 0) write_table(folder, task.size, timeout);
  const std::string table =
      await_file(table_of(folder), "rank 0 to find all ranks in " + folder.string(), timeout);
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
