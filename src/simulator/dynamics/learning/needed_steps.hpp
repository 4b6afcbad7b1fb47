// The recent steps whose spikes a history of STDP targets must keep.
//
// A source's next spike goes through its targets' spikes from its last one to the horizon. These are the
// windows of all sources together, which are found without reading a synapse. NeededSpikes is more exact.
#pragma once

#include <map>
#include <vector>

#include "simulator/dynamics/learning/synapses.hpp"

namespace spikemux::sim {

class NeededSteps {
 public:
  /// The traces hold all spikes before `undelivered`. All steps up to `kept_until` count as needed.
  NeededSteps(Step undelivered, Step longest_delay, Step kept_until = 0)
      : undelivered_(undelivered),
        longest_delay_(longest_delay),
        kept_until_(kept_until),
        open_from_(undelivered) {}

  /// The sources of one type, with its stdp_horizon().
  void add(std::span<const SourceTrace> traces, Step horizon);
  void add(const NeededSteps& other);

  /// They ascend and lie apart. The first begins at 0, and the last has no end.
  std::vector<Interval> ranges() const;

 private:
  void add_window(Interval window);

  Step undelivered_;
  Step longest_delay_;
  Step kept_until_;
  Step open_from_;                    // the earliest last spike whose window has not ended
  std::map<Step, Interval> windows_;  // that have ended; those that start close together share an entry
};

}  // namespace spikemux::sim
