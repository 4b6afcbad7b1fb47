// Renews a run's record whenever rank 0 may not be doing so, so that a run which waits or builds shows as
// live.
#pragma once

#include <mutex>

#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Each process has one. It calls the witness only while the run does not simulate, and swaps in what it has
/// read. So it decides nothing, and its failures do not count.
class StandBy {
 public:
  StandBy(Communicator& communicator, const WitnessOptions& options)
      : communicator_(communicator), options_(options) {}
  StandBy(const StandBy&) = delete;
  StandBy& operator=(const StandBy&) = delete;
  /// Waits for a call that is under way.
  ~StandBy();

  /// From now on it renews the record of these claims, if that has one of them. Rank 0 holds the newest
  /// in `epoch`, which is 0 for the claims of an earlier process or call.
  void keep(const MachineMemory::Claims& claims, Epoch epoch);

 private:
  void serve();
  bool is_on_duty(Epoch claimed_in) const;
  void renew(const MachineMemory::Claims& claims, bool has_begun_anew);

  Communicator& communicator_;
  const WitnessOptions& options_;
  std::mutex mutex_;
  MachineMemory::Claims claims_;
  Epoch claimed_in_ = 0;
  WitnessName name_;  // The task's own, and so is the next.
  std::unique_ptr<Witness> witness_;
  std::unique_ptr<Signal> stop_;
  std::unique_ptr<Task> task_;
};

}  // namespace spikemux::checkpoint
