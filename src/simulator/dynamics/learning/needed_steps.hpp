// The steps whose spikes a history of STDP targets must keep.
//
// A source's next spike goes through its targets' spikes from its last one to the horizon. So a silent source
// holds on to that window alone, however long it stays silent.
#pragma once

#include <map>
#include <vector>

#include "simulator/dynamics/learning/synapses.hpp"

namespace spikemux::sim {

class NeededSteps {
 public:
  /// The traces hold all spikes before `undelivered`.
  NeededSteps(Step undelivered, Step longest_delay)
      : undelivered_(undelivered), longest_delay_(longest_delay), open_from_(undelivered) {}

  /// The sources of one type, with its stdp_horizon().
  void add(std::span<const SourceTrace> traces, Step horizon);
  void add(const NeededSteps& other);

  /// They ascend, lie apart, and the last has no end.
  std::vector<Interval> ranges() const;

 private:
  void add_window(Interval window);

  Step undelivered_;
  Step longest_delay_;
  Step open_from_;                    // the earliest last spike whose window has not ended
  std::map<Step, Interval> windows_;  // that have ended; those that start close together share an entry
};

}  // namespace spikemux::sim
