// What a rank and its launcher tell each other during one generation. It lies in shared memory, so it
// outlives the rank, needs no disk, and cannot be mistaken for another machine's.
#pragma once

#include <algorithm>
#include <atomic>
#include <csignal>

#include "launch/agreement/member_state.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

struct alignas(64) RankNotes {
  std::atomic<TimePoint> last_sign{};  ///< Ten a second.
  std::atomic<int> pid{0};
  std::atomic<std::uint64_t> intervals{0};
  std::atomic<Step> done_step{0};
  std::atomic<Step> saved_step{0};
  std::atomic<Epoch> joined{0};   ///< The newest epoch in which it has joined all others.
  std::atomic<Epoch> started{0};  ///< In which it has loaded its state too, so that nothing was refused.
  std::atomic<Epoch> noted{~Epoch{0}};  ///< That the launcher has put on its disk, if it is to.
  std::atomic<bool> is_held_up{false};
  std::atomic<Duration> has_held_up{};       ///< See Liveness.
  std::atomic<bool> has_reported{false};     ///< The folder's report is of this generation.
  std::atomic<bool> had_other_disks{false};  ///< The launcher's own; see Agreement::RankHealth.
  std::atomic<Stop> stop{Stop::none};        ///< Either side raises it.

  bool is_starved() const {
    return launch::is_starved(pid, std::chrono::steady_clock::now() - last_sign.load());
  }

  void ask_to_stop(Stop how) {
    for (Stop known = stop; known < how && !stop.compare_exchange_weak(known, how);) continue;
  }
};

inline Stop stop_for(int signal) { return signal == SIGUSR1 ? Stop::patient : Stop::urgent; }

/// The most urgent that any of `notes` has.
inline Stop stop_in(std::span<const RankNotes> notes) {
  Stop stop = Stop::none;
  for (const RankNotes& one : notes) stop = std::max(stop, one.stop.load());
  return stop;
}

/// The newest that any of `notes` has.
inline Epoch epoch_in(std::span<const RankNotes> notes, std::atomic<Epoch> RankNotes::*which) {
  Epoch epoch = 0;
  for (const RankNotes& one : notes) epoch = std::max(epoch, (one.*which).load());
  return epoch;
}

inline bool any_in(std::span<const RankNotes> notes, std::atomic<bool> RankNotes::*flag) {
  return std::ranges::any_of(notes, [&](const RankNotes& one) { return (one.*flag).load(); });
}

}  // namespace spikemux::launch
