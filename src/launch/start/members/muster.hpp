// Under MPI all ranks are there before any has read the model. Until each has entered its folder, they tell
// rank 0 that they live, and it answers: so a rank that only takes longer is waited for, and a paused one
// named.
#pragma once

#include <atomic>
#include <mutex>

#include "launch/folder/files/options.hpp"
#include "launch/start/members/deputy.hpp"
#include "launch/status/limited_wait.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

/// Throws Fault after the timeout for a silent rank, or the progress timeout for a busy one.
class Muster : Receiver {
 public:
  Muster(Transport& transport, const Settings& timeouts);

  /// Call it several times a second while this rank is busy. Safe from any thread.
  void turn();
  /// Returns when all ranks have called it.
  void wait_for_all(Deputy& deputy);

 private:
  void on_message(Rank from, ByteView message) override;
  void on_link(Rank /*peer*/) override {}
  void find_silent();
  void tell(Rank to, bool is_news);
  std::vector<Rank> busy_ranks() const;

  struct Peer {
    Duration silence{};
    bool is_ready = false;  ///< Rank 0 says so once all are.
    bool has_entered = false;
  };

  Transport& transport_;
  const Rank rank_ = transport_.rank();
  std::mutex mutex_;
  std::vector<Peer> peers_;  ///< By rank: all for rank 0, and rank 0 for the others.
  std::vector<Rank> silent_;
  std::vector<Rank> silent_for_first_;
  std::atomic<bool> has_entered_ = false;
  bool has_told_ready_ = false;
  bool is_over_ = false;
  TimePoint last_call_{};
  LimitedWait for_silent_;
  LimitedWait for_busy_;
};

}  // namespace spikemux::launch
