// What a launcher makes of its ranks' notes.
#pragma once

#include "launch/rank/rank_notes.hpp"

namespace spikemux::launch {

class RankWatch {
 public:
  /// `machines` are those of the ranks' generation.
  RankWatch(std::span<const RankNotes> notes, MachineSet machines, TimePoint now)
      : notes_(notes), machines_(std::move(machines)), looked_(now), counts_from_(now) {}

  /// Call it several times a second. It tells all but `are_starved` and `had_other_disks`.
  RankHealth look(TimePoint now);

 private:
  bool do_all_work(TimePoint now);

  std::span<const RankNotes> notes_;
  MachineSet machines_;
  std::uint64_t intervals_ = 0;
  TimePoint held_up_until_;
  TimePoint looked_;
  TimePoint counts_from_;
  TimePoint missed_since_ = TimePoint::max();
};

}  // namespace spikemux::launch
