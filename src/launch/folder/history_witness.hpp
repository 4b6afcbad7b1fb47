// Remembers which history file a machine wrote last, and its last save, in /dev/shm. A snapshot of a disk
// keeps every inode and time, so only something that is on no disk can show that it was put back.
//
// Each user has notes of their own. One that anybody else could have written counts as missing.
#pragma once

#include <span>
#include <vector>

#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/run.hpp"

namespace spikemux::launch {

class HistoryWitness final : public SaveWitness {
 public:
  /// `place` names the run, and its folder or else the list of hosts and the machine's index.
  explicit HistoryWitness(Digest place);

  /// The files that may be the newest: two while one replaces the other. None after a reboot.
  std::vector<Digest> recall() const;
  /// Forgets everything if it cannot.
  void remember(std::span<const Digest> files) const;

  /// Whether another user who can write in `folder` has a note of this place that is at least as new.
  bool is_superseded(const Path& folder) const;

  /// The last step that the machine's folder has marked as saved. 0 if it knows of none.
  Step recall_save() const;
  void remember_save(Step step) const;

  /// The ranks' last save, which may be ahead of that mark.
  Save last_noted() override;
  void note(Save save) override;

 private:
  std::string stem_;  // of all users' notes
  Path file_;
};

}  // namespace spikemux::launch
