// DIR/model/changes.log: what a script has changed in a run. A spare beside it has the same.
#pragma once

#include "launch/folder/files/log_seal.hpp"
#include "launch/folder/files/manifest.hpp"
#include "simulator/changes/change_log.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::launch {

/// The last step that is saved or recorded. Throws InputError if the log has lost a change before it.
Step require_change_log(const Path& folder, const Manifest& manifest);
/// The same check for any step.
void require_changes_until(Step step, const Path& folder, const Manifest& manifest);
/// The same for a log that ends at `end`, wherever it lies. If the run `is_served`, it throws Fault, since
/// the script still has the changes and may start anew.
void require_changes_until(Step step, const Path& folder, const Manifest& manifest, const sim::LogPlace& end,
                           bool is_served);
/// sim::digest_of_changes() of the run in `folder`.
std::optional<Digest> digest_of_changes_in(const Path& folder, Step step);

/// The end of the first entry that simulates up to `step`, or of the log. It need not read up to a `known`
/// place. For `on_loss`, see sim::KnownLog.
sim::LogPlace after_simulate_to(Step step, const sim::FoundLog& log, const sim::LogPlace& known = {},
                                const std::function<void()>& on_loss = {});
/// The place up to which no later job takes a log back.
sim::LogPlace after_last_simulate(const sim::FoundLog& log);

/// Unless the duration already reaches that step.
void lengthen(Manifest& manifest, Step last_step, double step_ms);
/// Writes the manifest, unless the folder's is at least as long.
void store_duration(const Path& folder, const Manifest& manifest, Disk& disk);

/// A copy of the log that is being written. It takes the place of `file` only when it is whole and synced.
class LogDraft {
 public:
  LogDraft(Disk& disk, Path file);
  LogDraft(const LogDraft&) = delete;
  LogDraft& operator=(const LogDraft&) = delete;
  ~LogDraft();

  const Path& path() const { return draft_; }
  void write(ByteView bytes);
  /// Returns the file, still open.
  std::unique_ptr<File> install();

 private:
  Disk& disk_;
  Path file_;
  Path draft_;
  std::unique_ptr<File> opened_;
  std::uint64_t size_ = 0;
};

/// All of `log` through a LogDraft.
std::unique_ptr<File> copy_log(Disk& disk, sim::KnownLog log, const Path& file);

/// Those that a killed process has left in a run's copy of its model.
void remove_log_drafts(Disk& disk, const Path& copy);

/// The first rank's log and spare. Each entry goes from memory to both, so neither inherits the other's
/// damage. The answers to a script are kept in the same way.
class ChangeFile {
 public:
  /// For how many copies renew() needs it. With two, each file goes before its draft is written, so the
  /// better one must have all entries.
  enum class Room { for_two, for_three };

  /// It keeps the references, and writes nothing before renew(). Until then it reads what was `found`.
  ChangeFile(Disk& disk, const LogSeal& seal, const sim::FoundLog& found, std::vector<Path> paths);

  bool is_open() const { return files_.front() != nullptr; }
  const sim::LogPlace& end() const { return end_; }
  /// Damage that no file makes up for removes the seal, so that the next recovery looks at all entries.
  sim::KnownLog read(const sim::LogPlace& from = {}) const;
  bool has(const sim::LogPlace& place) const;

  /// Writes both files anew but for what is sealed, which also drops an entry that was half written. What an
  /// earlier process wrote may be in memory only: after its failed sync, a second one would report success.
  void renew(Room room = Room::for_three);
  /// It then outlives this process, but not yet the machine.
  void append(const sim::LogEntry& entry);
  /// Syncs both files, and restores one that has lost any of its new entries, or with `checks_all` any at
  /// all.
  void secure(bool checks_all);

 private:
  void renew(std::size_t nth);
  void renew_after(const sim::LogPlace& sealed, std::size_t nth);

  Disk& disk_;
  const LogSeal& seal_;
  std::vector<Path> paths_;
  std::vector<Path> sources_;
  std::vector<std::unique_ptr<File>> files_;
  sim::LogPlace end_;
  sim::LogPlace secured_;
};

/// False also if the file cannot be read.
bool is_known_to_hold(const Path& log, const sim::LogPlace& from, const sim::LogPlace& to);

}  // namespace spikemux::launch
