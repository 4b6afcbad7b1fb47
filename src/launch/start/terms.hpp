// What the Agreement carries without reading it: the state of each member's folder, and the terms of all.
#pragma once

#include "launch/agreement/member_state.hpp"
#include "launch/folder/manifest.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

struct FolderState {
  std::optional<Manifest> manifest;  ///< Empty unless the folder has an intact copy of the model.
  std::uint64_t launcher = 0;        ///< See Launchers.
  Epoch newest_epoch = 0;            ///< In the folder.

  Bytes encode() const;
  static FolderState of(const MemberState& state);
};

struct RunTerms {
  std::optional<Manifest> manifest;  ///< Without files. Empty if no member has one.
  Machine origin = 0;                ///< The member that the manifest came from.
  Launchers launchers = {};          ///< By machine.
  Epoch newest_epoch = 0;            ///< On any disk.

  /// Terms with the newest manifest that any of `states` holds.
  static RunTerms draft(const std::map<Machine, const MemberState*>& states, Machine machine_count);
  Terms encode() const;
  static RunTerms of(const Terms& terms);
};

}  // namespace spikemux::launch
