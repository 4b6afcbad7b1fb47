// What a leader knows of the cut links between living machines, from what all of them say.
//
// Ranks tell only of a link on which they wait, and a leader cannot tell a dead machine from one that it
// alone does not reach. So once there is a cut, the leader has all machines call its ends.
#pragma once

#include <map>

#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

using States = std::map<Machine, const MemberState*>;

class CutLinks {
 public:
  /// No machine below `lowest` is ever chosen as an end.
  explicit CutLinks(Machine lowest) : lowest_(lowest) {}

  /// `running` are the machines of the leader's generation that have ranks. It does not hear the `silent`.
  /// It hears the `spare`, which that generation lacks, and the next could take back.
  void on_tick(const States& running, const MachineSet& silent, const MachineSet& spare);

  /// The machines that do not reach a spare one. Those links count nowhere below.
  MachineSet cut_from(Machine spare) const;
  bool empty() const { return cut_for_.empty(); }
  unsigned count_at(Machine machine) const;
  /// Among the ends of the links that have been cut for longer than `time`, the one with the most cut links.
  /// Of equals it is the last, since the first has the record. Links of those that are `gone` are passed
  /// over.
  std::optional<Machine> worst_end(Duration time, const MachineSet& gone = {}) const;
  /// With the ends that would have to go after them, one by one, until no cut link is left.
  MachineSet with_further_ends(MachineSet gone) const;
  /// See MemberState::to_call.
  const MachineSet& to_call() const { return to_call_; }

 private:
  using Link = std::pair<Machine, Machine>;  // ascending

  Machine lowest_;
  std::map<Link, Duration> cut_for_;
  std::map<Machine, unsigned> counts_;
  std::map<Machine, MachineSet> cut_from_spare_;
  MachineSet to_call_;
};

}  // namespace spikemux::launch
