// DIR/model/changes.log: what a script has changed in a run. A spare beside it has all that is synced.
#pragma once

#include <fstream>

#include "launch/folder/files/manifest.hpp"
#include "simulator/changes/change_log.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::launch {

/// The last step that is saved or recorded. Throws InputError if the log has lost a change before it.
Step require_change_log(const Path& folder, const Manifest& manifest);
/// The same check for any step.
void require_changes_until(Step step, const Path& folder, const Manifest& manifest);
/// sim::digest_of_changes() of the run in `folder`.
std::optional<Digest> digest_of_changes_in(const Path& folder, Step step);

/// Unless the duration already reaches that step.
void lengthen(Manifest& manifest, Step last_step, double step_ms);
/// Writes the manifest, unless the folder's is at least as long.
void store_duration(const Path& folder, const Manifest& manifest);
/// A run whose script was killed goes on at least to where that wanted it.
void extend_to_end_of_log(const Path& folder, Manifest& manifest);

class ChangeFile {
 public:
  /// Makes the log, or mends it from its spare and drops an entry that was half written.
  ChangeFile(const Path& folder, const Manifest& manifest);

  const Path& path() const { return path_; }
  const sim::LogPlace& end() const { return end_; }
  /// It then outlives this process, but not yet the machine.
  void append(const sim::LogEntry& entry);
  /// Syncs the log and its spare.
  void secure();

 private:
  void write(ByteView bytes);

  Path path_;
  Path spare_;
  std::ofstream stream_;
  sim::LogPlace end_;
  std::uint64_t spare_bytes_ = 0;
  bool is_secure_ = false;
};

}  // namespace spikemux::launch
