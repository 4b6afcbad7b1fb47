// DIR/status: one small file for each launcher and rank, which it keeps up to date and locked while it lives.
// The lock, not the pid, says that it is alive: that stays true after a reboot and on a shared folder.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "launch/status/background_writer.hpp"
#include "launch/system/open_files.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::launch {

enum class State : std::uint8_t { building, running, waiting, stopped, failed, finished };
const char* name_of(State state);
inline bool has_ended(State state) { return state >= State::stopped; }

enum class Role : std::uint8_t { launcher, rank };

struct ProcessStatus {
  Role role = Role::rank;
  std::uint32_t index = 0;        ///< The rank, or a launcher's machine.
  std::uint64_t launcher = 0;     ///< Equal for a launcher and its ranks; 0 for a rank without one.
  State state = State::building;  ///< A launcher is `running` once it has started its ranks.
  Epoch epoch = 0;
  Step done_step = 0;
  Step last_saved_step = 0;  ///< As this process knows it. `status` shows the folder's.
  std::vector<Rank> waiting_for = {};
  std::uint64_t generation = 0;
  std::vector<Machine> evicted = {};  ///< Positions in --hosts, as far as a launcher has heard.
  bool was_refused = false;           ///< Its command has ended with bad input, and changed nothing.
  std::string witness_away = {};      ///< Why it waits for the run's witness, if it does.

  // Filled in by StatusFile.
  std::int32_t pid = 0;
  Digest boot = 0;                  ///< Which machine the pid is valid on, and since when.
  Duration written{};               ///< By the system's calendar clock.
  std::uint64_t folder = 0;         ///< The inode of the run's folder; 0 from earlier releases.
  std::uint64_t pid_namespace = 0;  ///< Likewise.
  bool alive = false;
};

class StatusFile {
 public:
  /// Takes over from the last process in this role. A rank whose number an eviction has changed gives its
  /// first one, so that no two machines ever use one file.
  StatusFile(const Path& folder, ProcessStatus status, std::optional<Rank> first_number = {});
  struct Unopened {};
  /// Touches no disk, and writes nothing until open().
  StatusFile(Unopened, const Path& folder, ProcessStatus status, std::optional<Rank> first_number);

  /// Takes over with `first` as the status. It is safe beside another thread's refresh() and publish().
  void open(ProcessStatus first);

  ProcessStatus& status() { return status_; }
  /// Has another thread write the status, since a slow disk must not hold up whoever gives signs of life.
  /// Never fails: a run must not end because it cannot be watched.
  void refresh();
  /// Only once a second, unless more has changed than that the run has advanced.
  void refresh_sparingly();
  /// Like refresh(), and waits for that thread to end, unless the disk hangs.
  void publish();
  void publish(State state);
  /// Closes the file in a forked child, which must not keep its parent's file locked.
  void close() { opened_->writer->close(); }

  /// Removes the files of all other processes. No other process may be alive.
  void supersede_others();
  /// Nothing is published afterwards.
  void remove();

 private:
  struct Opened {
    std::optional<BackgroundWriter> writer;
    std::uint64_t folder = 0;
    std::atomic<bool> is_ready = false;
  };

  Path folder_;
  Path path_;
  std::unique_ptr<Opened> opened_ = std::make_unique<Opened>();
  ProcessStatus status_;
  ProcessStatus written_;
};

std::vector<ProcessStatus> read_process_statuses(const Path& folder);
/// Of a rank whose number no eviction has changed.
std::optional<ProcessStatus> read_rank_status(const Path& folder, Rank rank);

Digest this_boot();
/// A container may have its own pids.
std::uint64_t this_pid_namespace();
Duration calendar_time();

}  // namespace spikemux::launch
