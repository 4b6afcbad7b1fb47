// For how long a member that has not started its ranks has had no news, and from whom.
#pragma once

#include <algorithm>
#include <utility>

#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

class StartClock {
 public:
  explicit StartClock(TimePoint now) : looked_(now) {}

  /// Call it before each turn of the Agreement.
  void look(const MemberState& own, const MachineSet& awaited, TimePoint now) {
    silence_ += std::min<Duration>(now - std::exchange(looked_, now), 2 * tick);
    const bool is_news = awaited.size() < std::exchange(awaited_, awaited).size();
    if (is_news || own.waits_outside || (own.terms ? awaited.empty() : own.missing_are_reading)) note_news();
    lost_ = without(lost_, without(lost_, awaited));
    if (lost_.empty()) lost_ = awaited;
  }
  void note_news() { silence_ = {}; }

  /// Without this member's own pauses.
  Duration silence() const { return silence_; }
  const MachineSet& awaited() const { return awaited_; }
  /// Those that have been awaited for longest. The others may only have given up on them sooner.
  const MachineSet& lost() const { return lost_; }

 private:
  TimePoint looked_;
  Duration silence_{};
  MachineSet awaited_;
  MachineSet lost_;
};

}  // namespace spikemux::launch
