// Any steps, kept as ranges.
#pragma once

#include <map>

#include "checkpoint/files/record_blocks.hpp"

namespace spikemux::checkpoint {

class StepSet {
 public:
  void add(StepRange range);
  void remove(StepRange range);

  bool empty() const { return ranges_.empty(); }
  /// Ascending, and none touches the next.
  std::vector<StepRange> ranges() const;
  /// It has all steps from 1 up to this one.
  Step whole_through() const;

 private:
  std::map<Step, Step> ranges_;  // from each one's `last` to its `after`
};

}  // namespace spikemux::checkpoint
