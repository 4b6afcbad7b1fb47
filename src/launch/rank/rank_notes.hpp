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
  std::atomic<bool> has_other_disks{false};  ///< Not all machines shared its folder then.
  std::atomic<Duration> waited{};            ///< 0 unless it names whom it waits for.
  std::atomic<bool> misses_others{false};    ///< Those are silent, and not only slow.
  std::atomic<Machine> unreachable{0};       ///< The machine of Liveness::unreachable, counted from 1.
  std::atomic<Duration> has_held_up{};       ///< See Liveness.
  std::atomic<bool> is_released{false};      ///< Its script has done with the run.
  std::atomic<bool> has_reported{false};     ///< The folder's report is of this generation.
  std::atomic<Stop> stop{Stop::none};        ///< Either side raises it.

  bool is_starved() const {
    return launch::is_starved(pid, std::chrono::steady_clock::now() - last_sign.load());
  }

  void ask_to_stop(Stop how) {
    for (Stop known = stop; known < how && !stop.compare_exchange_weak(known, how);) continue;
  }
};

inline Stop stop_for(int signal) { return signal == SIGUSR1 ? Stop::patient : Stop::urgent; }

template <class Value>
Value highest_in(std::span<const RankNotes> notes, std::atomic<Value> RankNotes::*which) {
  Value highest{};
  for (const RankNotes& one : notes) highest = std::max(highest, (one.*which).load());
  return highest;
}

}  // namespace spikemux::launch
