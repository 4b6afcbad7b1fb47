// The log of a run that a script has changed on its way. With the model, it gives every result of that run.
//
// Entries act in their order, each where the advance before it has ended. The state that is saved after a
// step includes all entries before the first advance that passes that step. docs/builders/formats.md has the
// bytes.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/reading.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim {

inline constexpr const char* change_log_name = "changes.log";

enum class EntryKind : std::uint32_t { advance = 1, edit, weights };

struct LogEntry {
  EntryKind kind;
  Bytes body;
};

/// The neurons go on to `last`, but only the spikes up to `passed` go through their synapses.
struct Advance {
  Step last = 0;
  Step passed = 0;

  /// A log's final entry, after which the run goes on like any other.
  static Advance release() { return {max_step, max_step}; }
  bool is_release() const { return passed == max_step; }

  static Advance from(ByteView body) { return ByteReader(body).get<Advance>(); }
  LogEntry entry() const { return {EntryKind::advance, {bytes_of(*this).begin(), bytes_of(*this).end()}}; }
};

/// What a log says up to some entry.
struct LogPlace {
  /// Both return the bytes that stand for it in the file.
  Bytes begin(Digest its_model);
  Bytes add(const LogEntry& entry);

  void put(ByteWriter& out) const;
  static LogPlace get(ByteReader& in);

  Digest model = 0;
  std::uint64_t entries = 0;
  std::uint64_t bytes = 0;
  Digest chain = 0;
  Advance goal;        ///< The latest.
  Step last_step = 0;  ///< Of the latest advance but for a release.
};

/// It stops where the file is cut off or damaged. A missing file is an empty log. It throws ReadFailure,
/// so an error never passes for the end.
class LogReader {
 public:
  /// If the file does not have the head and the checksum that lead up to `from`, it is like an empty one.
  explicit LogReader(const Path& file, const LogPlace& from = {});

  std::optional<LogEntry> next();
  const LogPlace& place() const { return place_; }

 private:
  bool read(std::uint64_t size, Bytes& into);

  std::optional<FileReader> file_;
  std::uint64_t left_ = 0;
  LogPlace place_;
};

/// Reads a log whose end is known, and takes each entry from a file that has it intact. It throws a Fault if
/// none does.
class KnownLog {
 public:
  /// It calls `on_loss` before it throws.
  KnownLog(std::vector<Path> files, const LogPlace& end, const LogPlace& from = {},
           std::function<void()> on_loss = {});

  std::optional<LogEntry> next();
  /// In place of next(): some more of what a copy of the log holds. Empty at the end.
  Bytes next_bytes();
  const LogPlace& place() const { return place_; }

 private:
  std::vector<Path> files_;  // the open one first
  LogPlace end_;
  LogPlace place_;
  Bytes head_;  // until it is given out
  std::optional<LogReader> reader_;
  std::function<void()> on_loss_;
};

LogPlace end_of_log(const Path& file, const LogPlace& from = {});
/// Of the changes that the state saved after `step` includes, with their times. Empty if the log ends before.
std::optional<Digest> digest_of_changes(const std::filesystem::path& file, Step step);
/// `before` is that of the entries that the `log` has passed.
std::optional<Digest> digest_of_changes(KnownLog log, Step step, Digest before);

std::filesystem::path spare_log_in(const std::filesystem::path& copy);

/// The log in a run's copy of its model, or its spare if more of that is intact.
struct FoundLog {
  FoundLog() = default;
  /// In a file that has the place `sealed`, it checks only what follows.
  explicit FoundLog(const Path& copy, const LogPlace& sealed = {});

  /// Throws DiskError if a file that could not be read may hold more than the `known_bytes`.
  void require_no_more_than(std::uint64_t known_bytes) const;

  std::vector<Path> files;  ///< The better one first.
  LogPlace end;

 private:
  std::uint64_t unread_size_ = 0;
  std::string failure_;
};

/// Throws DiskError unless that file has all that the folder knows.
Path best_log_in(const Path& copy);

}  // namespace spikemux::sim
