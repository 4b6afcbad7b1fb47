// What a member knows of the cut links between living machines, from what all of them say.
//
// Ranks tell only of a link on which they wait. The launchers add those on which they call in vain, which
// shows the end that has the fault. They make no calls for that, but for a suspect's few of its own.
#pragma once

#include <map>

#include "launch/agreement/roll.hpp"

namespace spikemux::launch {

class CutLinks {
 public:
  /// No machine below `lowest` is ever chosen as an end.
  explicit CutLinks(Machine lowest) : lowest_(lowest) {}

  /// Of the machines that are present, the `working` have ranks in this member's generation. The generation
  /// lacks those that are `left_out`, and the next could take them back.
  void on_tick(const Roll& roll, const MachineSet& working, const MachineSet& left_out);

  /// The machines that do not reach one that is left out. Those links count nowhere below.
  MachineSet cut_from(Machine left_out) const;
  /// Whether no rank waits on a cut link. The others then harm nobody, and have no worst end.
  bool empty() const { return !holds_ranks_up_; }
  /// Among the ends of the links that have been cut for longer than `time`, the one with the most cut links.
  /// Of equals it is the last, since the first has the record. Links of those that are `gone` are passed
  /// over.
  std::optional<Machine> worst_end(Duration time, const MachineSet& gone = {}) const;
  /// With the ends that would have to go after them, one by one, until no cut link is left.
  MachineSet with_further_ends(MachineSet gone) const;
  /// The other ends of the cut links at `machine`.
  MachineSet far_ends_of(Machine machine) const;

 private:
  using Link = std::pair<Machine, Machine>;  // ascending

  Machine lowest_;
  std::map<Link, Duration> cut_for_;
  std::map<Machine, MachineSet> cut_from_left_out_;
  bool holds_ranks_up_ = false;
};

}  // namespace spikemux::launch
