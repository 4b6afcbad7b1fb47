#include "launch/start/rendezvous.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

Path rendezvous_folder(const Path& folder) { return folder / "rendezvous"; }

Path note_of(const Path& folder, Rank rank) { return rendezvous_folder(folder) / std::to_string(rank); }

void leave_note(const Path& folder, const TaskEnvironment& task, std::span<const Listener> listeners) {
  if (mkdir(rendezvous_folder(folder).c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    checked(-1, "make " + rendezvous_folder(folder).string());
  }
  Bytes note;
  ByteWriter writer(note);
  writer.array(task.host);
  for (const Listener& listener : listeners) writer.put(listener.port);
  writer.array(task.rank == 0 ? random_secret() : Bytes());
  replace_file(note_of(folder, task.rank), {reinterpret_cast<const char*>(note.data()), note.size()});
}

/// It polls, since a network file system tells of no changes.
std::string await_note(const Path& folder, Rank rank, Duration timeout) {
  SignalQueue signals;
  Reminder next_complaint(2s);
  const auto began = std::chrono::steady_clock::now();
  for (Duration pause = 1ms;; pause = std::min<Duration>(2 * pause, 100ms)) {
    if (auto note = read_file(note_of(folder, rank))) return std::move(*note);
    const Duration waited = std::chrono::steady_clock::now() - began;
    const std::string awaited = fmt::format("rank {} to start and to write into {}", rank, folder.string());
    if (waited > timeout)
      throw Fault(fmt::format("waited {} for {}, which all ranks must share", time_text(waited), awaited));
    if (next_complaint.due(waited)) say("waiting for " + awaited);
    if (signals.wait(pause)) throw Interrupted("before the run started");
    make_system_disk()->list(rendezvous_folder(folder));  // makes NFS forget that the name was missing
  }
}

}  // namespace

void clear_rendezvous(const Path& folder) { std::filesystem::remove_all(rendezvous_folder(folder)); }

Rendezvous::Rendezvous(const Path& folder, const TaskEnvironment& task, Duration timeout) : rank_(task.rank) {
  for (Listener& listener : listeners_)
    listener = listen_on_free_port(task.one_machine ? Reach::loopback : Reach::network);
  leave_note(folder, task, listeners_);
  for (Rank rank = 0; rank < task.size; ++rank) {
    const std::string note = await_note(folder, rank, timeout);
    ByteReader reader(text_bytes(note));
    const std::string host = reader.text();
    const auto known = std::find(host_names_.begin(), host_names_.end(), host);
    machine_of_rank_.push_back(static_cast<Machine>(known - host_names_.begin()));
    if (known == host_names_.end()) host_names_.push_back(host);
    for (auto& endpoints : endpoints_)
      endpoints.push_back({task.one_machine ? loopback_address : host, reader.get<std::uint16_t>()});
    if (rank == 0) secret_ = reader.array<std::byte>();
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
