// Why run() waits for the witness, and a way out of a call that hangs. run() does not return while one is
// under way, so a dead file server would otherwise keep the process from ending.
#pragma once

#include <mutex>
#include <string>

#include "spikemux/witness.hpp"

namespace spikemux::launch {

/// Safe from any thread.
class WitnessWatch {
 public:
  struct Wait {
    std::string why;  ///< Empty if there is none.
    TimePoint began;
  };

  /// See RunObserver::on_witness_away.
  void note(const std::string& why);
  Wait wait() const;

  /// `witness`, whose long calls throw WitnessAway once run() no longer waits for them. It must not outlive
  /// this.
  std::unique_ptr<Witness> watch(std::unique_ptr<Witness> witness, std::string address) const;

 private:
  mutable std::mutex mutex_;
  Wait wait_;
};

}  // namespace spikemux::launch
