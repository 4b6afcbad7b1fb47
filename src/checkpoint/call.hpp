// Keeps all processes in one and the same call of run(), and the calls apart.
#pragma once

#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

class Call {
 public:
  /// Collective if the communicator is in an epoch. The call's join will end that one, so this waits until
  /// all have left what they did in it.
  Call(Communicator& communicator, Disk& disk, const RunOptions& options);

  /// Collective. Begins an epoch that is later than `floor` and those in the folder. Throws if the options
  /// differ.
  Epoch join(Epoch floor);
  /// Collective. Throws unless all have these.
  void compare(Digest model, const Placement& placement, Step origin_step) const;
  /// Collective, once this process knows how the call ends for all. Afterwards all know it, so the
  /// application may end the epoch.
  void end() const;
  /// The same for a call that is about to throw this.
  void end_with(const StepPassed& passed) const;

 private:
  Epoch join_with_folder(Epoch floor);

  Communicator& communicator_;
  Disk& disk_;
  const RunOptions& options_;
  bool is_first_;  // of this process
};

}  // namespace spikemux::checkpoint
