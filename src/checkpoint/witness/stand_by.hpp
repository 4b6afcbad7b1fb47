// Renews a run's record while rank 0 is missing, so that a run which waits for it still shows as live.
#pragma once

#include <mutex>

#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Each other process has one. It calls the witness only while all lower ranks are missing, and swaps in the
/// very bytes that it has read. So it decides nothing, and its failures do not count.
class StandBy {
 public:
  StandBy(Communicator& communicator, const WitnessOptions& options)
      : communicator_(communicator), options_(options) {}
  StandBy(const StandBy&) = delete;
  StandBy& operator=(const StandBy&) = delete;
  /// Waits for a call that is under way.
  ~StandBy();

  /// From now on it renews the record at `name`, if that has this claim or one that was added before.
  void add_claim(const WitnessName& name, std::uint64_t claim);

 private:
  void serve();
  bool is_first_present() const;
  void renew();

  Communicator& communicator_;
  const WitnessOptions& options_;
  std::mutex mutex_;
  WitnessName name_;
  std::vector<std::uint64_t> claims_;
  std::unique_ptr<Signal> stop_;
  std::unique_ptr<Task> task_;
};

}  // namespace spikemux::checkpoint
