// DIR/changes.summary-N: the model that the log has made up to some saved step, so that a recovery need
// not repeat the edits before it. They are never synced or copied, since the log can make up for any.
#pragma once

#include <array>

#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/own_names.hpp"

namespace spikemux::launch {

/// Where a replay of the log may begin, if it is to reach `step` or a later one.
struct LogShortcut {
  sim::LogPlace place;
  Digest changes = 0;   ///< As sim::digest_of_changes() counts them, up to there.
  sim::LogPlace after;  ///< The next entry, which is the advance that passes that step.
  Step step = 0;
};

class LogSummaries {
 public:
  /// It keeps the reference.
  LogSummaries(Disk& disk, Path folder) : disk_(disk), folder_(std::move(folder)) {}

  /// The latest for that step that belongs to this `log`.
  std::optional<LogShortcut> find(const ChangeFile& log, Step step) const;
  /// Empty if that one's file is damaged.
  Bytes read(const LogShortcut& shortcut) const;
  /// Only if the log has grown by several times the size of the last.
  void add_if_due(const ChangeFile& log, const LogShortcut& shortcut, const std::function<Bytes()>& content);
  /// One that has proved of no use.
  void remove(const LogShortcut& shortcut);

 private:
  using Shortcuts = std::array<std::optional<LogShortcut>, log_summary_names.size()>;

  /// By file. Those of another history count as none.
  Shortcuts stored(const ChangeFile& log) const;

  Disk& disk_;
  Path folder_;
};

}  // namespace spikemux::launch
