// The log of a run that a script has changed on its way. With the model, it gives every result of that run.
//
// Entries act in their order, each where the advance before it has ended. The state that is saved after a
// step includes all entries before the first advance that passes that step. docs/builders/formats.md has the
// bytes.
#pragma once

#include <filesystem>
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
  explicit LogReader(const std::filesystem::path& file);

  std::optional<LogEntry> next();
  const LogPlace& place() const { return place_; }

 private:
  bool read(std::uint64_t size, Bytes& into);

  std::optional<FileReader> file_;
  std::uint64_t left_ = 0;
  LogPlace place_;
};

LogPlace end_of_log(const std::filesystem::path& file);
/// Of the changes that the state saved after `step` includes, with their times. Empty if the log ends before.
std::optional<Digest> digest_of_changes(const std::filesystem::path& file, Step step);

std::filesystem::path spare_log_in(const std::filesystem::path& copy);
/// In a run's copy of its model: the log, or its spare if more of that is intact.
std::filesystem::path best_log_in(const std::filesystem::path& copy);

}  // namespace spikemux::sim
