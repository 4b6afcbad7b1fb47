// Empty files among the checkpoints, which say what is wrong with a kept step. A step without one is sound.
//
// They lie outside the step's folder, which the user may be removing, or which may be another user's.
#pragma once

#include <map>

#include "spikemux/kept_checkpoints.hpp"

namespace spikemux::checkpoint {

/// The notes of one folder, as they were when it was made and as it has changed them.
class KeptNotes {
 public:
  KeptNotes(Disk& disk, const Path& run_folder);

  KeptCondition of(Step step) const;
  std::vector<Step> steps() const;
  /// Durable on return.
  void set(Step step, KeptCondition condition);

 private:
  Disk& disk_;
  Path folder_;
  std::multimap<Step, KeptCondition> notes_;
};

/// The steps that have a folder, whatever it holds. Ascending.
std::vector<Step> steps_with_kept_folders(Disk& disk, const Path& run_folder);

}  // namespace spikemux::checkpoint
