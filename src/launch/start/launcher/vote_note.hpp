// Hands a launcher's votes to the next launcher of its folder, through the machine's memory.
#pragma once

#include "launch/agreement/member_state.hpp"
#include "launch/folder/checks/machine_note.hpp"

namespace spikemux::launch {

class VoteNote {
 public:
  /// The caller must call drop_if_outdated() before it enters a history.
  static std::optional<Predecessor> read(const MachineNote& note, Machine machine_count);
  static void drop_if_outdated(const MachineNote& note, const std::optional<Predecessor>& predecessor,
                               const History& history);

  /// `state` has terms.
  VoteNote(MachineNote note, const MemberState& state);

  /// Call it before another machine hears of `history`. Neither call touches a disk.
  void keep(const History& history) const;
  /// For a rank that has loaded its state together with all others.
  void note_start(Epoch epoch) const;
  void remove() const { note_.remove_votes(); }

 private:
  MachineNote note_;
  std::uint64_t command_;
  std::uint64_t writer_;  // Two processes write the two parts, and both must be of one launcher.
};

}  // namespace spikemux::launch
