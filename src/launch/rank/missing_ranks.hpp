// For how long a stop has waited for one and the same rank, which is paused, dead or cut off. Ranks that only
// lack a core for a time must not cost the save.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <span>
#include <utility>

#include "spikemux/types.hpp"

namespace spikemux::launch {

class MissingRanks {
 public:
  /// Whether a silent rank is known to wait for a core.
  using IsStarved = std::function<bool(Rank)>;

  explicit MissingRanks(IsStarved is_starved) : is_starved_(std::move(is_starved)) {}

  /// Call it several times a second.
  Duration longest_absence(std::span<const Rank> silent, TimePoint now) {
    // This process has stood still itself, and may have slept through their answers.
    if (now - std::exchange(looked_, now) > std::chrono::seconds(1)) missing_since_.clear();
    const std::map<Rank, TimePoint> before = std::exchange(missing_since_, {});
    TimePoint earliest = now;
    for (const Rank rank : silent) {
      if (is_starved_(rank)) continue;
      const TimePoint since = missing_since_[rank] = before.contains(rank) ? before.at(rank) : now;
      earliest = std::min(earliest, since);
    }
    return now - earliest;
  }

 private:
  IsStarved is_starved_;
  std::map<Rank, TimePoint> missing_since_;
  TimePoint looked_;
};

}  // namespace spikemux::launch
