#include "checkpoint/files/step_set.hpp"

#include <algorithm>

namespace spikemux::checkpoint {

void StepSet::add(StepRange range) {
  if (range.empty()) return;
  for (auto each = ranges_.lower_bound(range.after); each != ranges_.end() && each->second <= range.last;
       each = ranges_.erase(each)) {
    range = {std::min(range.after, each->second), std::max(range.last, each->first)};
  }
  ranges_[range.last] = range.after;
}

void StepSet::remove(StepRange range) {
  if (range.empty()) return;
  for (auto each = ranges_.upper_bound(range.after); each != ranges_.end() && each->second < range.last;) {
    if (each->second < range.after) ranges_[range.after] = each->second;
    if (each->first > range.last) {
      each->second = range.last;
      return;
    }
    each = ranges_.erase(each);
  }
}

std::vector<StepRange> StepSet::ranges() const {
  std::vector<StepRange> all;
  for (const auto& [last, after] : ranges_) all.push_back({after, last});
  return all;
}

Step StepSet::whole_through() const {
  return !ranges_.empty() && ranges_.begin()->second == 0 ? ranges_.begin()->first : 0;
}

}  // namespace spikemux::checkpoint
